# A paused mirror wrote a deleted key again after a recovery of its target

Suspected by a reviewer, and shown by a tester (both models). One process was paused during a transfer. Another copied and deleted the key, the target was restored from a backup, and the first committed the key.

**Cause.** The recovery had lost the removal, so the removal mark of the first process still passed.

**Fix.** The leader voids a mark whose map precedes a recovery. [The design](../mirror.md#absent-keys-in-a-cluster) has the safety argument and the cost.

**Test.** `TestPausedProcessCreatesNoDeletedKeyAfterRecoveryOfTarget`.

**Review.** A model that had not written the change resumed the process after the confirmation and another removal at the target. The key stayed absent.
