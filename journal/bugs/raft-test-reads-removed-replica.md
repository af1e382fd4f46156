# `TestRandomFaults` read a removed replica

It failed once in CI, on an overloaded machine: a confirmed read returned count 0 instead of at least 199.

**Cause.** The test removes replicas, including leaders, and `RemoveGroup` does not wait for the callback of a confirmed read. The failed schedule
cannot be replayed, but a removal between the confirmation and the callback gives the same message. The metadata server is not affected:
`shardRead` refuses a read unless the leadership outlasts it. The test's reader lacked that check.

**Fix.** The test's reader discards a read only if it is empty and the replica has been removed since the call. Its faults, seeds and limits are unchanged.

**Review.** A second model delayed the callbacks by 150 ms: 24 of 48 subtests failed with that message before the change, and none after it. It showed that the new
reader misses one mutant, in which a removal confirms a pending read. Its `TestUnconfirmedReadFailsAfterRemoval` detects that one in 50 of 50 runs.

**Test.** `TestReaderDetectsRemovalAfterConfirmation`.
