# An index by disk, and audits by digest

## Problem

[Repair](repair.md) found its work by scanning. With 40 million stripes per shard that is minutes before a first rebuild, 21 days for an
audit, 38 hours of auditing after the leaders change, and 8.6 days for the collector's pass. `docs/repair.md` has the results.

## The index

Options were compared by calculation; only the last of each table was built.

| Layout | Verdict |
|---|---|
| A row per fragment, written by the commit | 11 more writes and deletes per put, and about 330 bytes per stripe |
| Indexed by each tick, updating rows in place | A tick's 125 stripes touch 1,100 disks, so nearly one random read per fragment |
| Batches, keyed by batch and then disk | Appends only, but one disk's scan or digest takes a seek per batch |
| **Batches of 2,048 behind a watermark, keyed by disk; an entry is a time and a hash** | 7.7 bytes per fragment. The time finds the attempt with one seek. |

| Deleting an indexed stripe | Verdict |
|---|---|
| Edit its 11 runs | 11,000 cold reads in one tick |
| One row in a table of changed attempts | Every reader would scan the changes of all disks |
| **One blind row per entry, merged later** | Reclamation costs 3 to 6 times as much, so a tick charges those rows to its budget |

- The commit is unchanged but for one comparison: 300,000 took 7.6 to 7.9 s of user time before, and 7.7 to 8.1 s after, in three alternating runs.
  `peak` at 3,000 ops/s cost the metadata servers 405 to 543 µs per operation without indexing and digests, and 372 to 470 µs with them.
- Batches of 1,024 cost more per stripe (8 to 12 µs against 5 to 7 at best), since rows then hold 2 to 4 entries. A batch of 2,048 holds up apply for 10 to 15 ms on the loaded machine.
- Reading each stripe of a lost server would still touch nearly every block of the shard (1 stripe in 22). So a count works on entries alone, and reads
  only the milliseconds in which two unavailable fragments meet.
- A disk knows a moved fragment by its repair attempt's time, but the merge needs the original's time. Such a fragment has one entry under each.
- Entries form a multiset. As a set, two fragments with the same millisecond and hash would lose an entry when one is deleted.
- Reads and compactions never split a millisecond. A client that gives many stripes one issue time makes them longer, but not wrong.

## Digests

| Option | Verdict |
|---|---|
| The shard asks the disk | The disk's index is ordered by time, not by shard, so 256 shards would each scan it |
| Digests that the disk maintains incrementally | Work on the write path, and a digest could outlive its rows |
| **The disk scans its index once and sends every shard a digest** | One pass finds both losses and leaks, and its cursor is unaffected by elections |

Young fragments are left out: each of 2,880 disks would make each shard scan its unindexed stripes, and deletes in flight would make most
digests differ. A rollback loses exactly those, so a reopened disk has them checked one by one.

Dropping the continuous audit broke two tests, which had relied on it to find a young fragment that `fsck --verify-data` had marked. A disk now
repeats its reports of corrupt fragments.

## The tail in bursts 3 s apart

Reproduced in simulation with 171 fragments of 3 MiB at 1 MiB/s. The first guess, queues at the targets, was only half of it.

| Seconds, three runs | 30 servers | 240 servers |
|---|---|---|
| before | 17.1, 17.1, 20.1 | 6.3, 8.3, 9.3 |
| busy targets decline | 15.3, 16.0, 17.1 | 5.3, 6.0, 8.4 |
| metadata servers poll control replicas for the map | 17.1, 20.1, 20.1 | 11.1, 14.1, 14.1 |
| both | 15.1, 15.5, 17.1 | 0.4, 0.4, 0.4 |

1. Each metadata server long-polled a random other one for the map. Of 30, three have it first hand, so most waited on each other until the poll's
   3 s timeout, some several times. That delayed every map change, not only repairs.
2. Each metadata server knows only its own rebuilds. Those that chose the same target left it one per 3 s, while other servers were idle.

## Open

The foreground p99 during a repair could not be judged on the shared machine. With 13 processes on 8 shared cores and 2,900 small rebuilds a second, the quietest
run's get p99 per second went from about 10 ms to 23-53 ms before these changes, and to 33-70 ms after. At a `repair_rate` of 8 MiB/s it was 9-16 ms.
The other two runs of each had spikes above 100 ms, some before the repair.
