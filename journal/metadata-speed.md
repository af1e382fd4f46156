# The metadata server's CPU

## Problem

Under `peak`, the three metadata servers alone used 150 to 250 µs per operation, which is the budget of the whole system.
A profile had a third of it in the memtable's skip list, a quarter in Pebble's `Get`, and about 40% in system calls,
wake-ups and Raft. The profile is mostly cache misses: one `Get` took about 20 µs on a busy machine and 4 µs in a loop.

## Each change's gain

An idle 32-core EPYC VM, tmpfs, 64 shards, `GOMAXPROCS=4` per server, `cpstore bench --workload peak --rate 50000`, CPU
time of the three metadata processes over 4 s. The variants alternated, three times. Runs in brackets fell behind the
offered rate, which makes batches larger and cheaper, so they do not compare.

| Variant | µs per operation | Put p50, ms |
|---|---|---|
| Before (`3ff0d5f`) | (104), 148, 149 | 4.9, 4.8 |
| Row cache, lagging followers, fastest quorum (`0781523`) | 129, (118), 132 | 4.5, 4.1 |
| The same without lagging followers | 142, 141, 142 | 4.8, 5.3, 5.1 |
| The same without the fastest quorum | 133, 133, 136 | 4.5, 4.5, 3.9 |
| The same with an 8 MiB memtable | 137, (112), 137 | 3.9, 4.0 |

- **Lagging followers: 11 µs.** A shard's leader raises the commit index in its appends once per 32 entries or 200 ms, and
  sends no extra heartbeat to announce it. Followers apply runs of entries, with one `Ready` and one applied-state row each.
  A new leader has that much more to apply. The control group, elections and configuration changes are exempt.
- **The fastest quorum: 3 µs.** A confirmation round goes only to the peers that answered first since the last tick. The
  quorum check is unchanged. If such a peer stalls, reads wait 3 to 6 ms, once, until the round goes to all voters.
- **The row cache: about 4 µs, by subtraction**, together with ticks that skip empty queues.

Wrong guess: that the cache would remove the quarter in `Get`. Half of the puts create a key, and that read misses in any
cache. Reads of hot keys were cheap already. The likely third reason is that a `Get` loads the skip list nodes which the
following insertion visits. The cache matters more with many keys, where a read otherwise reaches the tables.

## Why the row cache is coherent

It is direct-mapped, per shard, and holds encoded version and attempt rows. Every write replaces its key's slot, stamped with
the log index, so there is no eviction to race with. A query uses a slot only if that index is published. It fills a slot
only by compare-and-swap against the published entry that it saw before it read the database. `Load` starts a new cache,
and the existing check of leadership after each read covers a replica that is being replaced. A cached attempt can only
prove "keep"; "dead" always comes from a database snapshot.

In the model test the leader has 1, 4 or 1,024 slots, and must agree with a follower that reloads before each entry.

## Delete queues

With 240 disks, a queue row holds one or two fragments, and each row cost one scan to read and three to acknowledge. In a
profile on 240 storage servers, reading the queues alone was 6% of a metadata server. A queue's only row is now kept in
memory. This gain was not measured separately.

## Ten million keys

`test/metadataload`, 256 shards, the same VM, on disk, closed loop, one run each. The servers and the generator share the
32 cores, which are saturated.

| Database | Loading, commits/s | Zipf 1.1, commits/s + lookups/s | Uniform | 1,000-key page, p99 |
|---|---|---|---|---|
| 64 MiB memtable, all levels compressed | 98,000 | 64,000 + 168,000 | 34,000 + 63,000 | 41 ms |
| 256 MiB memtable, no compression | 132,000 | 57,000 + 187,000 | 39,000 + 92,000 | 30 ms |

The first run waited more for the VM's host, so the difference is an upper bound. The kept setting has the large memtable,
compresses only the last level, and compacts L0 half as often. In three runs it gave 61,000 to 77,000 commits/s with 153,000 to
186,000 lookups/s on Zipf keys, which is no measurable gain, and 41,000 to 43,000 with 81,000 to 84,000 on uniform keys. The
page's p99 was 20 to 21 ms. The target of 80,000 with 300,000 is missed.

With Zipf keys a server spent 29% in apply, 20% in flushes and compactions, 11% in lookups that missed the row cache, and
6% in the event loop. So the event loop is not the limit, and it was not sharded. The limit is Pebble. Each shard's
short-lived outcome rows lie next to its long-lived version rows, so compactions rewrite both. Separate databases, or the
table tag before the group ID, would avoid that; either changes the snapshot format, and neither was built.

## Bug: a slow snapshot repeated forever

Raft chose a snapshot's index when it asked for it, and the snapshot then waited for one of four slots. The log was kept
for 4 GiB from that index, so when a whole server was rebuilt under load, most snapshots were out of date before they
started. `TestSlowSnapshotsAreSentOnce` reproduced it. Raft is now told that no snapshot is available until a slot is free,
and the log may grow by twice the bytes sent. A transfer therefore completes if it is half as fast as the server's log.

## Tried without gain, or not tried

- Transparent huge pages for the heap: 102 against 109 µs in one pair of runs on a loaded machine, which is within its noise.
- Not tried: a minimum interval between confirmation rounds. It would trade latency for CPU only while there is CPU to spare.
- Not tried: bloom filters in the last level, which need an iterator per read, and catch-up reads off the event loop.
