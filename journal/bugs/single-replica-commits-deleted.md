# With one replica, a returning server's later commits were deleted

**Cause.** A server saved the commits that a recovery had omitted only once the shard had a second replica, as evidence that the recovery could no longer choose it as the source.
With `replica_count = 1` that never happens, so `confirm-recovery` deleted the only copy.

**Fix.** It saves them once the new generation answers a linearizable read, which is the fact that the second replica stood for.

**Test.** `TestOmittedCommitsOfSingleReplicaAreSaved`.
