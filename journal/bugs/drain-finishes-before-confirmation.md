# A drain finished before a recovery was confirmed

The tester of backup and recovery, a model, restored an old backup while three storage servers were draining, and then the current one.
15 of 420 objects were unreadable for good.

**Cause.** The old copy referenced none of the newer fragments, so its shards reported the disks as drained. The removal reached the
nodes' cached maps, from which the second restore starts, and a removed disk never serves again.

**Fix.** The control group removes no disk while any recovery is unconfirmed. `status --wait` does not wait for drains meanwhile, because the
procedure has it pass before the confirmation.

**Cost.** A drained or replaced disk stays listed, as "waiting for the recovery to be confirmed", until `confirm-recovery`.

**Test.** `TestDrainFinishesOnlyAfterTheConfirmation`.
