# A leader that restarted every two minutes never compacted a pack

Found by a tester (a model). The dead space of its shards stayed, although their quorum was never lost.

**Cause.** Each term slept for about half a read lease before its first pass.

**Fix.** The first pass starts with the term. The times of the deaths are in the shard, so it finds whatever is due.

**Cost.** One scan of the sparse packs for each election.

**Test.** `TestPackIsCompactedDespiteRestartsOfItsLeader`.

A reviewer (a model) has read the fix and repeated its reproduction, and found no defect.
