# `recover` gave up a survivor that restarted, which then deleted its replicas

- **Found by** the backup tester, a model.
- **Symptom.** The survivor crashed 2 s into the command and returned 40 s later. The command restored an older backup and exited with 0, and 100 of 100 later puts were lost for good.
- **Cause.** Each step planned from its own survey alone. And a server deleted its passive replica for any new one, even if it was later than the backup.
- **Fix.** A run remembers each store that has reported a replica, and fails after 30 s without one of them.
- **Safety.** The rule only refuses.
- **Related.** A server that is down for the whole run counts as lost. It now [saves its later replicas](returning-server-deletes-later-commits.md) when it returns.
- **Reverted attempt.** Such a server kept its replicas, and joined the groups only after `confirm-recovery`. The recovery tester, a model, found that every write after the backup triggers that.
  The check before the confirmation then never passed. With two such servers each shard had one voter, whose loss destroyed 32 of 32 new puts.
  That is worse than a loss that the operator has accepted.
- **Tests.** `TestRunningRecoveryDoesNotGiveUpASurvivorThatStops`, `TestServersThatReturnAfterARestoreVoteBeforeTheConfirmation`.
