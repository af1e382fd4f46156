# `TestRandomFaults` read a removed replica

It failed once in CI, on an overloaded machine: a confirmed read returned count 0 instead of at least 199.

**Cause.** The test removes replicas, including leaders, and `RemoveGroup` does not wait for the callback of a confirmed read. The failed schedule
cannot be replayed, but a removal between the confirmation and the callback gives the same message. The metadata server is not affected:
`shardRead` refuses a read unless the leadership outlasts it. The test's reader lacked that check.

**Fix.** The test's reader discards a read only if it is empty and the replica has been removed since the call. Its faults, seeds and limits are unchanged.

**Test.** `TestReaderDetectsRemovalAfterConfirmation`.
