# Two runs of `recover` left the cluster down for good

The tester of backup and recovery, a model, let a run continue from an old survey after another had activated the control group. Both maps
had the same replica ID, so the group went on from the lower epoch, and every node ignored its changes.

[The journal of the other concurrent run](concurrent-recover-deletes-shards.md) has the cause, the fix and its cost.

**Tests.** `TestOutdatedSurveyRecoversNothing` and `TestConcurrentAndInterruptedRecoveriesUnderLoad`.
