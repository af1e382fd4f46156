# A cancelled watch added a slot to the scan queues

**Found by** a reviewer (a model), in the code of v0.6.0 before its release. It was not reproduced on real processes.

**Symptom.** A metadata server's [scan queues](../../docs/internals/scan-queues.md) could gain slots until its restart, and so use the processors of Raft and commits.

**Cause.** A job that is cancelled while it waits for its next slice holds no slot. A watch discards the error of a shard whose leadership has moved, including that one.
It went on to its next shard, whose `yield` released the slot again. The two conditions coincide, since a watcher cancels its request when a shard moves.

**Fix.** After its first error, `yield` only returns that error. It costs one comparison.

**Test.** `TestYieldAfterItsErrorReleasesNoSlot` found 2 free slots of 1 without the fix.
