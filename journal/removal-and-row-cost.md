# The round trips of a removal, and the metadata servers' CPU for a run

## Problem

On 16 metadata servers, a burst of 640 runs publishes 1.2 million files, and another removes as many. The applier took 19 to 46% of the servers'
CPU time in the fleet's profiles, with [sibling groups](sibling-groups.md). `rm --recursive` of a run three directories deep took 15 sequential round trips.

## A removal's fences

The removal fenced the directories above its manifests, deleted those, and then fenced all directories again. Both passes went one depth at a time.

- **One pass.** `Deleter` removes every manifest above a page before it releases a file. So a prefix of one page needs no pass for its manifests.
- **One round.** The fences go from the innermost directory outwards because a nested manifest may be a file of an enclosing run, and must be observed before that run's fence.
  That matters only to a deleter that deletes a manifest which a fence has shown, as expiry does. `rm` deletes only the versions and renewal indexes of its
  first listing, which precedes every fence. The three cases of [the argument](../docs/internals/formats/manifest.md#commit-and-removal) need no other order between fences.

The second pass also aborted the intent of a publisher that began after the manifest's delete. That publisher now continues. It writes or renews each file,
so the removal's deletes of those fail, and `rm` reports the kept objects as it did for a slightly later publisher.

A connected client takes 5 round trips at any depth: the map, the listing, the fences, the manifest and the files. A new process took 9 with 16 servers and 256 shards, for 300
files and for 20,000; six of those were connections, the map and the listing. Each directory still has a fence, since any of them may get a manifest.
For 3,000 clients, the shard of the bucket's `manifest.json` gets one fence for each removal instead of two.

Sibling groups do not shorten the pages of the removal's listing much: 20,000 files took one page, and 100,000 and 200,000 took two.

## Each change's gain

No change alters a result or a written byte, so none needs a revision, and replicas with and without them agree.

| Change | Measure | Before | After |
|---|---|---|---|
| A tick skips a queue whose first row is not due | CPU seconds of ticks in the 20 s after a burst, two runs | 6.1; 4.9 | 2.3; 1.9 |
| Staging a pack reads its members through a cursor | File reads for 100 new keys, without a block cache | over 200 | under 50 |
| So do the tombstones of a write-once bucket, in commits and batched lookups | The same | over 200 | under 50 |
| A new run upload reads no member | File reads for a first pack of 3 keys | 20 | 14 |
| The members of a batch share their messages | Allocations and bytes for a committed member | 22; 2,350 | 13; 1,510 |
| | For a deleted one | 29; 3,240 | 18; 2,240 |
| Audit records are encoded without reflection | µs for a record, three runs | 3.3; 3.4; 3.3 | 1.3; 1.2; 1.3 |
| A listing's iterator moves on from an empty shard | µs for an empty prefix in 16 shards with 10 sublevels, three runs | 726; 686; 822 | 385; 541; 451 |
| | CPU seconds of the listings of 80 removals, two runs | 1.5; 2.0 | 1.1; 1.5 |
| A batched lookup checks a grant once for each prefix | Not measured by itself. The checks were 0.8% of the fleet's profiles | | |

The time that the shared messages save was within the noise of their benchmarks. On the fleet, the reads of members had been 3.5% of the servers' CPU time, and those of tombstones 1.5%.

All together, with `cpstore dev`, 3 metadata servers, 256 shards and `read_lease = "20s"`, on tmpfs. A burst is 80 runs with 150,000 files, 20 at a time, half of them with a create grant.
Both builds ran at once, on a machine with a load average of 60 to 230 on 32 cores. The figures are CPU seconds of the three servers, before and after.

| Bucket, and objects before the first burst | Publish | Download | Remove | Publish again | The next 20 s | Sum |
|---|---|---|---|---|---|---|
| Sibling groups, 900,000 | 24.6; 25.9 | 3.9; 2.9 | 15.0; 11.8 | 21.9; 16.4 | 18.6; 11.6 | 84; 69 |
| Sibling groups, 300,000 | 23.0; 19.1 | 4.3; 3.8 | 14.4; 11.8 | 29.1; 20.2 | 19.5; 16.3 | 90; 71 |
| A hash of each key, 300,000 | 48.7; 39.3 | 7.1; 5.2 | 38.2; 22.6 | 52.3; 66.7 | 12.2; 10.3 | 159; 144 |
| The same again | 42.0; 35.3 | 6.1; 4.5 | 24.1; 20.2 | 48.6; 37.3 | 15.5; 14.7 | 136; 112 |

Two phases were worse. The first had twice the compactions of its counterpart. The second began earlier and lasted 41 s instead of 31, so it had more of the reclamation and of the
state comparisons; that explains only a part of it, and it did not recur.

## Safety

- **The head of a queue.** `queueHead` is a lower bound of the unprocessed rows. Every write of a row lowers it, only a scan raises it, and `Load` resets it.
  A tick skips only a scan that would have stopped at its first row. `TestSharedReadsEqualPointReads` compares the written bytes with those of a shard that skips nothing.
- **Cursors.** They have the invariant of [the cursor of versions](batch-row-cost.md#shared-reads), and cover different tables. No range of those tables is deleted by a batch.
  The ID of a run upload is the index of the entry that created it, so no earlier member has the present entry's index.
- **Shared messages.** They are overwritten for each member, after `setRow` has encoded them or `NewMemberResult` has taken their fields. Nothing else keeps a pointer to them.
- **A moved iterator.** It shows the database at its creation. That follows the confirmation of all shards of the request, which waits until each has applied its acknowledged writes.
  Each shard's seal is still checked, and its leadership again after the scan. The iterator keeps its first error across moves.

A reviewer (a model) has read these arguments and that of the fences, and found no error. Replicas of v0.5.0 and of this build agreed under publishes and removals.

## What remains, and what was not built

A removal's profile is flat: decoding and the rules 29%, the memtable 13%, listings 13%, flushes 7%. The fleet's client machines were busier than its metadata servers, whose commits took 19 ms on average in a publish burst.

| Idea | Why not |
|---|---|
| Closing the iterator of an empty shard at once, for Pebble's pool | 633 to 802 µs, against 686 to 822 |
| A filter of directories for each table or shard | A listing still seeks in every shard, about 30 µs each. A filter could save at most 8% of a removal's CPU time, and a false negative would hide keys |
| One outcome, garbage or removal row for a whole batch | It changes the stored format and every reader of those rows, for a part of the 20% in the memtable and in flushes |
| Omitting the tick that precedes a command in an idle shard | A shard ticks at most once in 0.8 s, however many runs there are. So those entries are no cost of a run on a busy cluster |
| Fewer sublevels in L0 | Seeks and point reads were 20% of the mixed burst, and compactions 6%. It would undo [the gain for large stores](metadata-levels.md), and was not measured |
