# Backing up the metadata

## Problem

Fragments do not contain their keys, so the loss of the metadata loses every object. The only copy that an operator
could take was that of stopped servers' directories.

## What a backup is

| Option | Outcome |
|---|---|
| A Raft learner for each group | Not built. It needs a node's credentials and a membership change in every group, and leaves a live database that is hard to verify or copy. |
| A Pebble checkpoint on each server | Not built. It holds every row three times, lands on the disks that it should outlive, and cannot follow. |
| Apply the log to a database on the backup machine | Not built. It needs no second snapshot, but one machine would apply what 16 servers share. |
| Pull each group's rows and then its committed entries, and store both uninterpreted | Chosen. The rows use the iterator and the encoding of Raft snapshots, and the entries that of appends. A new table needs no change here. |

The event loop only copies the locations of up to 4,096 entries. The request's goroutine reads and verifies them. A
segment may be reused meanwhile; the checksums and its missing name show that, and the backup then takes a snapshot.

A large shard's snapshot can take longer than the minute that the backup may lag, and longer than the servers keep
their log. So the old copy and the unfinished one both follow the log until the new one replaces the old.

## Fragments that only the backup refers to

At the default `read_lease` of 5 minutes, a replaced version outlives the backup's lag anyway. At 1 s it does not, and
the restored object is unreadable. A fixed delay of 2 minutes while a backup runs would cover that, but would also delay
each drain by as much. So the follower reports the shard time of its copy, and only later garbage waits.

Safety: the report's shard time is read before the copy's index, so garbage that a later entry queues has a slot at or
above it. The rule only delays a deletion, depends only on replicated state, and ends 2 minutes of shard time after the
last report. Aborted writes do not pass through the garbage table.

A wrong guess: the deadline could stay in a restored shard. The lost entries had already deleted the garbage that it
held, so `status` reported 53 unreadable stripes for 2 minutes, and the drill took 185 s. A recovery now clears the
deadline, and the drill takes 60 to 76 s.

## When to replace a copy

A copy was first replaced when its log equalled its snapshot. But a recovery of 1 million objects took 2.0 and 3.0 s
from snapshots alone, and 8.8 and 33 s with 0.5 and 0.8 million further commits in the logs. The limit is now half of the
snapshot, which halves the longest replay, and writes three bytes for each byte of log instead of two.

## Figures

All are exploratory: the 32 cores were shared, at a load average of 50 to 240. They precede the lower limit on the log.

`metadataload --keys 1000000 --cases 'backup|follower'`, with 256 shards on tmpfs:

| Step | Seconds, each run | Peak memory |
|---|---|---|
| backup of 215 MiB | 0.7, 1.3, 1.6 | 61 MiB |
| `--verify` | 0.2, 0.2, 0.4 | 48 MiB |
| `recover` onto three empty servers | 2.0, 3.0 | 58 MiB; a server 201 MiB |
| the same, until every group has three replicas | 7.2, 7.7 | |
| a follower's largest age, at 9,000 to 27,000 commits/s | 7.2, 7.2, 8.6 | 60 MiB |

`scripts/bench-local.sh /dev/shm --workload peak --keep` on 8 of those cores, with `BACKUP=1` in the second run. The
follower's run was the fastest, so these runs show only that its cost is below a noise of 25%.

| Follower | Operations/s | Put p99 | Get p99 |
|---|---|---|---|
| no | 11,535 | 52 ms | 45 ms |
| yes | 14,234 | 41 ms | 37 ms |
| no | 11,278 | 52 ms | 45 ms |

Later runs of `peak` on 32 cores, with and without a backup, showed [no difference beyond the noise](../docs/reference/performance.md#small-objects), which was about 20%.
