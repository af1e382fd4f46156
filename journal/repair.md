# Finding and ordering repairs

The scans and audit rates below were later replaced by [an index and digests](disk-index.md).

## Problem

A shard of the fleet has about 40 million stripes, and one lost server of 240 touches 11/240 of them: 1.8 million.
The most endangered must come first, in bounded memory, without slowing commits. The options below were compared by
these counts, not built.

| Option | Cost |
|---|---|
| An index by disk | k+m more writes and deletes on every commit, to speed up a rare event |
| A bounded priority queue, refilled by scans | With 16,000 entries, 110 scans of the shard |
| A summary scan, then one scan per number of spare fragments | At most m+2 scans, and no queue |

## Decision

The third. Backpressure from the rebuild slots paces each scan. A more urgent finding restarts the round, so
stripes that have just become more endangered do not wait for the rest. The order holds within a shard; the repairs of
a server's shards share the slots first come, first served.

Missing fragments follow the same idea. The leader remembers *disks* that lack something, not fragments, and a round
asks those disks again. An audit or a report that finds up to eight damaged stripes repairs them without a round.

- **A finding is compared with the shard afterwards.** A fragment may be rightly deleted between the scan and the
  check. Without this, `fsck` under load reports degraded stripes that do not exist.
- **A scan is followed by a confirmation of leadership.** A removed replica's key range is empty, which would look
  like a drained disk.
- **Targets are picked one fragment at a time.** Picking all at once fails as a whole when only one server is free, or
  when one fragment can go only to the replacement disk on its own machine.
- **A lost disk is not fenced**, since it may return. A late commit can still name it, so rounds repeat every
  `repair_delay` while any disk is unhealthy, but at most for 1% of a processor per shard.

## Counting beside the repairs

At first the count was the first step of a round. A drain is one round of hours, so servers that failed during it changed
no count until `repair_delay` had passed: `status` said "0 degraded, 0 unreadable" over 588 unreadable objects.

| Option (reasoned, not measured) | Verdict |
|---|---|
| Restart the round at each change of a disk's health | A scan of the fleet's shard takes minutes, so a flapping server or a rolling restart would prevent every repair. |
| **Count in a goroutine of its own, which schedules the rounds** | A count always ends and always yields a round. It cancels the active round only if it found more urgent stripes. |

A report names the set of unreachable disks that it was counted with, as a hash, and the reader compares that with the map.
Comparing epochs would not work: free-space updates change disk records every 10 s.

Drains used to share the priority of the repairs with as many spare fragments, and the slots of every other shard. They now come
last in a round, and a drain or a rebalance starts no move while any shard of the same metadata server has a repair in progress.

## Rebalancing

The map's sizes are approximate and late, so moving data until they are level would overshoot. They only start a
rebalance, when a disk is 15% from the mean utilization. Each shard then levels its own exact bytes per disk, and
moves a fragment only if that brings both disks closer to their shares. Keys are hashed, so level shards make a level
cluster.

The 15% alone kept the rebalancer running in a cluster of 240 nearly empty disks: it logged 1,187 shard visits with moves in 7 minutes,
each with two scans. A start now also needs 5% of a disk's capacity, or a disk that has under a quarter of its share, as an added one does.

The next run of that cluster still moved fragments throughout. A simulation showed two causes.

1. One disk started a rebalance of all, which ended only when every disk was within 15%. Among many nearly empty disks under overwrites, that never happens.
   The state is now kept per disk, and each move has such a disk as its source or target.
2. At the start of a load the map lists some disks as empty, so they looked added. With only the first fix, that moved 183 fragments in one of three
   runs on 48 servers, and 831 in one run on 240. A disk's share is now taken of what was stored one cycle earlier, which is all that may move anyway.

`go test ./internal/metadata/repair -v -run AddedServerDoesNotKeep -servers N` adds a server, and then overwrites a quarter of the keys in each of 12 cycles.

| Servers | The added disk's share | Fragments moved before | With both fixes |
|---|---|---|---|
| 48, 12 runs | 29 | 1,169 to 1,301 | 28 to 29 |
| 240, 3 runs | 25 | 5,436 to 5,688 | 26 |

## Rates

Per metadata server, chosen and not tuned: 5,000 fragments a second for the continuous audit, 50,000 after an election
or a disk's restart, and together with the other metadata servers eight rebuilds in flight per storage server. For
10 billion objects of 11 fragments on 12 metadata servers, that is a continuous cycle of 21 days, and two days for the
audit after every leader has changed. Audit progress is not replicated, so a new leader starts again.

## Measurements

Real processes from `cpstore dev --repair-delay 5s` on one shared 32-core machine (load average 77 to 113), 4+2 coding,
12 shards. One storage server was killed. The time runs from `status` showing the lost disk to it showing no degraded
stripe; `fsck` agreed each time.

| Storage servers | Objects | `--repair-rate` | Rebuilt | Time |
|---|---|---|---|---|
| 8 | 800 of 1 MiB | 2 MiB/s | 156 MB, 153 MB | 9.3 s, 10.1 s |
| 16 | 1,600 of 1 MiB | 2 MiB/s | 157 MB, 150 MB | 4.4 s, 4.4 s |
| 8 | 16,000 of 64 KiB | 64 MiB/s | 8,278 fragments | 1.9 s (one run) |

The low rate keeps the shared disk from being the limit, so the first two rows show that the work spreads over all
survivors. `tail-latency.md` has the client latency, and a later limit on small fragments.

## Bug: a leader with a slow clock could not repair

Found by reading. Repair attempts took their issue time from the leader's wall clock. With that clock more than
`write_id_retention` behind, each attempt was below the horizon and the shard refused it. The issue time is now at
least the horizon plus the retention period. `TestRepairProceedsUnderWrongLeaderClock` fails without that.
