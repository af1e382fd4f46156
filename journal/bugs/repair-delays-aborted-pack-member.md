# A repair kept the space of a packed file that never committed

Found by a tester (a model). While a lost server was repaired, which takes hours, no pack was rewritten, against the 15 minutes of P6.

**Cause.** All rewrites waited for a slot that every repair precedes. An aborted file's pack also waited behind the earlier packs of its pass, and behind a re-coding for the slots of rewrites.

**Fix.** These packs have their own pass and their own slots, a quarter as many as rebuilds have. A pass that has failed is repeated after a backoff from 10 s, instead of half a read lease.

**Safety.** Only the schedule changes. Two passes can rewrite one pack at once; the shard accepts a new stripe only in place of the expected one, so the second is collected like an aborted put.

**Cost.** Each shard reads its rows of sparse packs twice in half a read lease instead of once. Such a rewrite shares `repair_rate` with the repair, one fragment at a time.

**Test.** `TestAbortedFileOfPackIsReclaimedDuringRepair`. It replaces `TestPackWithAbortedSpanIsDueAtOnce`, whose predicate no longer sees these packs.

A reviewer (a model) has read the fix, and found that [an outage still delays such a pack](aborted-pack-member-needs-stripe-of-machines.md).
