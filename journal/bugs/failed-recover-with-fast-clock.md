# A failed `recover` with a fast clock destroyed the recovered cluster

The tester of clocks and procedures, a model, cut off a run on a machine that was 10 minutes ahead, and repeated it elsewhere.
When the partition healed, the first map won. The metadata servers quarantined their stores, and 40 of 40 objects were unreadable.

**Cause.** Only the coordinators' wall clocks ordered the two maps. [Ballots](concurrent-recover-deletes-shards.md) order them now.
The coordinator's clock has no effect. The median of the witnesses' clocks remains a lower bound of the epoch, for the case that every server has lost its map.

**Test.** `TestAbandonedMapDoesNotReplaceALaterRecovery`.
