# `status --wait` ignored a drain while a recovery was unconfirmed

The tester of replacing, draining and upgrading, a model, drained three servers after `recover`, and stopped them once `status --wait`
had succeeded. They were still copying: 100 to 128 of 600 objects were unreadable.

**Cause.** The [fix that holds drains until the confirmation](drain-finishes-before-confirmation.md) made the check ignore every drain
meanwhile. No release had this bug.

**Fix.** The check ignores only a drain whose fragments every shard has counted as copied. A metadata server's drain is awaited in full.

**Cost.** The check before `confirm-recovery` takes as long as the copying. `drain cancel` ends that wait.

**Test.** `TestHealthCheckWaitsForDrainBeforeTheConfirmation`.
