# The cost of a row in a batch

## Problem

On 4 metadata servers of 6 cores with 256 shards, 17 clients each published 100,000 files in 9.3 s, and removed them in 40 s
(18 s in a repeat, where some clients ended after 3 s). Commits waited 175 to 1,048 ms while 30 to 40% of the cores were idle.
The profiles of the removal, 349 CPU seconds in all, and the code showed four causes:

| Share | Cause |
|---|---|
| 30% | Each member read its version with `Get`, which opens an iterator on each of up to 16 sublevels of L0 and each level. |
| 14% | A tick read the pack's row for each member, and copied its live ranges twice. |
| 6% | A client draws the write IDs of 256 batches, and then sends a few at a time. After 4 s an ID is too old for `recentIDs`, and each member makes two more reads. So a client that is late becomes later. |
| Idle cores | The event loop gave tasks to the first applier with fewer than 64 *entries*. Followers learn of commits in bursts, so one applier could get 64 batches of 390 members: 1.7 s of work in one Pebble batch, whose results all waited for its end. A group stayed with that applier for as long as it had tasks. |

The last two may explain why some clients ended much later than others. That was not measured by itself.

## Shared reads

- `rowCursor` serves a batch's reads of versions from one iterator.
- One seek shows that a late write ID has no outcome. `recentIDs` then tracks that ID until the end of the entry.
- An entry reads a pack's row once, and removes each span from the live ranges in place.
- The cursor steps once before it seeks, and a batch of 8 or more members puts no version in the row cache.

*Safety.* No result and no written byte changes, so replicas with and without these paths agree.

- The iterator shows the batch and the database as they were at its creation. Only this applier writes the shard's rows.
  Each point write passes `updateCaches`, which removes its key and all lower ones from the cursor's range, and versions are
  never deleted by range. So the cursor answers only for rows that are unchanged. Any other read takes the previous path.
  An error of the iterator fails the entry, like that of a `Get`.
- Every outcome of a UUIDv7 is written by `recordOutcome`, which calls `addID`. The seek has shown that the ID had no row, so
  the tracked hashes cover all its rows. A collision of hashes only causes a read.
- `findPack` depends only on attempts and pack locations, and a write to either table empties `releasedPacks`.
- A batch still replaces the cache slot of each row that it writes, by a value with its log index and no row, as for an oversized row.
  The slots share that value, but no query fills one before the entry is published, and a later entry has another value.

`TestSharedReadsEqualPointReads` compares the results and the written bytes with those of point reads, under late and repeated
commands. Each of the three rules has a mutant.

*Limit.* The iterator may step over all tombstones between the first and the last key of a batch, as the seek of a pack already did.

## One queue for all appliers

Groups with committed entries wait in one FIFO queue, from which an applier takes them as it proceeds. A batch ends after 2 ms.
Further appliers are woken by the bytes of the backlog as well as by its entries, and when a batch is older than 2 ms.
The queue is local to a server, so it costs the same at any cluster size.

*Safety.* A group has one owner from `takeTasks` until `finishBatch`, which follows the commit of the Pebble batch, `Publish` and the
report to the event loop. Its tasks leave the queue in order. So a group's entries are applied in order, by one goroutine at a time, and
each on the writes of all earlier ones. The mutex orders successive owners. An applier that fails stops the host before it releases its
groups, and every applier checks for that after each `takeTasks`. So no entry is applied after a lost one. A batch that a stop interrupts
is discarded whole with its applied indexes, and replayed from the log. Both rules have a mutant.

A burst of 64 entries of 27 kB, one for each group, that take 10 ms each on 8 appliers, in simulated time, three runs:

| | First result | Median | Last |
|---|---|---|---|
| Assigned by the event loop | 102 to 322 ms | 322 ms | 322 ms |
| One queue | 12 ms | 52 ms | 82 ms |

## Gains

All runs were on a machine with a load average of 150 to 600 on 32 cores, so only large ratios count.

`BenchmarkDeleteBatch` and `BenchmarkReclaimPack`, with 12 sublevels in L0. Microseconds for each member, minimum and median of 15 runs, all builds at once:

| Step | Delete | Late delete | Reclamation |
|---|---|---|---|
| Before | 49, 79 | 63, 127 | 14, 17 |
| Cursor, and one seek for the outcomes | 26, 43 | 27, 49 | 17, 23 (not affected; this shows the noise) |
| One read of a pack's row | | | 8, 13 |
| Ranges removed in place | | | 3, 6 |

The smaller changes are within that noise, so these are their shares of the CPU profile of apply and commit, over three runs:

| Change | Share before and after | Kept |
|---|---|---|
| A step before the seek | Deletes: 17% to 12% | Yes |
| No cached rows for a batch | Pack commits: 12% to 5%. Deletes: 3% to 1.5% | Yes |
| Keys of 128 bytes, and no allocation for the digest | 7% to 6% for deletes, and 2.4% to 4.6% for pack commits | No |
| Sorting the Pebble batch before its commit | The memtable falls from 32% to 24% for deletes and from 20% to 6% for packs, but the sort takes 9% | No |

Six clients with 100,000 files of 64 bytes each, against `cpstore dev` with 3 metadata servers, 256 shards, no inlining and a read lease
of 10 s, on tmpfs. Both builds ran at once, three times. The newer one also has 45 minutes of unrelated commits.

| | Before | After |
|---|---|---|
| Metadata CPU seconds, `publish` | 68, 78, 71 | 60, 68, 56 |
| Metadata CPU seconds, `rm --recursive` and the next 15 s | 247, 292, 256 | 101, 115, 114 |
| Seconds until the last removal ended | 63, 55, 54 | 32, 29, 30 |
| Removals that failed with a timeout | 1, 0, 6 | 0, 0, 0 |

## The limit, and what remains

In the profile of the publish, the memtable and the flush cost 1.6 µs for each row that a replica wrote. A put writes two rows and a delete
four: the version's tombstone, the garbage, the removal and the outcome. So 1.7 million files on 24 cores need at least 0.7 s and 1.4 s,
with three replicas and no compaction. The new build is probably still several times above that; it was not measured on those machines.

The profile of a removal is now flat: the rules with their decoding and allocations 44%, the memtable 10%, the audit log 9%, state
comparisons 7%, garbage collection 6%, flushes 5% and listings 5%. A large further gain needs fewer rows, such as one outcome and one garbage row
for a whole batch, which changes the stored format.

Not built: a priority for the leader's entries over those of followers, or for commits over ticks. It saves no CPU time, a follower's backlog
delays a failover and sets `IsCatchingUp`, and a full tick of reclamation now takes about 5 ms.
Not measured: the effect of the queue on the latency of small entries. `BenchmarkOpenLoop` was overloaded with both builds.
