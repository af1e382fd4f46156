# An index by disk, and audits by digest

## Problem

[Repair](repair.md) found its work by scanning. With 40 million stripes per shard that is minutes before a first rebuild, 21 days for an
audit, 38 hours of auditing after the leaders change, and 8.6 days for the collector's pass. `docs/operations/repair.md` has the results.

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

## Shorter index entries

A batch wrote 2,880 rows in one entry. By calculation a smaller batch helps little: 512 stripes still touch 2,470 disks. So a batch now takes 8 entries,
each for an eighth of the disks, and each reads the attempts again. With 100,000 8+3 stripes, in one run each, an entry went from 12.8 to 3.1 ms,
and the total from 6.3 to 12.3 µs per stripe.

## Foreground latency during a repair

Small rebuilds cost processor time and log entries, not bytes. The table gives the get p99 during a repair as a multiple of that before it, by the minimum
charge per fragment. The runs alternated, in the setup of `docs/operations/repair.md`, at a load average of up to 210, so single runs are noisy.

| Charge | Rebuilds a second | 2,000 ops/s | 3,000 ops/s |
|---|---|---|---|
| 128 KiB | 2,600 to 3,500 | 4.7, 3.1, 4.1 | 4.6, 4.7, and a run with a p99 of 383 ms before the repair |
| **512 KiB while the server has clients** | 890 | 1.3, 1.4, 3.1 | 1.6, 3.7, 1.6 |
| 1 MiB likewise | 400 to 450 | | 1.2, 0.8, 7.6 |

At 512 KiB, 240 loaded servers may rebuild 30,000 small fragments a second, so a disk of 40 million takes at least 22 min, and a server 4.4 h.
A share of time, as on hard disks, was rejected by calculation: a rebuild that waits 30 ms for its sources uses no processor meanwhile.

## Found in review

- One shard that was down or not yet indexed filled a disk's backlog of digests and stopped its audit for all shards.
- Each round sent the whole backlog again, and the collector's aborts waited for it: 3.5 min for 500 pages at a round trip of 0.4 s.
- The pass over recent fragments followed new writes, so it could not end above 410 fragments a second.
- Below revision 1, the audit of a reopened disk was repeated without end, since only the log recorded its completion.
- The rebalancer refilled flash that demotion emptied, if other files used part of it.

## Rebalancing

A rebalance scanned each shard twice per cycle: once for its exact bytes on each disk, and once for the moves. The index has no sizes.

| Source of the amounts | Verdict |
|---|---|
| Counting each disk's entries | Still proportional to the shard, and wrong if sizes vary |
| Byte counters per disk in the shard | 11 more updates per commit, and a migration |
| **The map's sizes, divided by the shard count** | No reads. The sizes are within 2% or 256 KiB |

- A shard's share of a disk's excess can be smaller than a fragment, so the remainder passes to the server's next shard.
- A source counts a moved fragment for one more read lease. Lengthening the whole cycle for that delayed the first move to an added
  server, so only a shard that has moved something waits.

That design (commit "Rebalance from the map's sizes and the index by disk") was removed again. With about 15 fragments on a disk, 5 of 12 simulated
runs still moved fragments after 14 minutes, probably because approximate sizes let the moves overshoot. A rebalance scans each shard twice per cycle.

## Open

- Demoting an 8+3 stripe writes 44 change rows, and a server compacts about 25,000 a second at most. Demotion that stays above
  about 570 stripes a second per metadata server therefore outruns the compaction, by calculation, and slows its own scans.
