# How strict the recovery tests are

A model that read the history listed two commits that had weakened or removed tests of `recover`. Another model checked each test, and
broke the product on purpose to see whether it fails. No defect of the product showed.

## The interrupted restore

d52f087 changed `TestInterruptedRestoreIsRepeatable` to empty two metadata servers instead of three, so that they form no new cluster. It now runs both.

It had also become blind. It lengthened each run's timeout by an eighth, and one run skipped from the control group's import to the end. With the
wait for the generation lease, no run stopped in an import at all. A planner that takes a partial import for a survivor passed.

A run now stops after a number of rounds of requests, which grows by one and starts again once the control group serves. In each of 20 repetitions,
6 or 7 runs stopped in the import of a shard, and the test requires one. The broken planner fails both cases.
`TestRecoverySurvivesPowerLossOfTheSurvivor` uses the same interruptions.

## The tests that 77e49a3 removed

That commit replaced the offline recovery.

| Removed test | Now |
|---|---|
| `TestRecoveryDrainsRemovedDisksThatAnOlderShardMayReference` | It checked a field of the map, and disks are no longer drained again. `TestRecoveryAdoptsNoCorruptFragment` requires the repair of such a stripe, after the confirmation and a change of leader. It fails if removed disks are not suspects. |
| `TestRecoverFromCopyBeforeUpgrade` | It had no successor. `TestRecoverFromBackupBeforeUpgrade` now restores a backup of v0.3.0, after v0.3.0 has moved the fragments. |
| `TestRecoverFromOldCopy` | `TestRecoverFromOldBackup` has the same steps, and also resolves the lost write. |
| `TestRecoverFromLostMajority` | `TestOtherShardsFailNoOperationDuringRecovery` also requires no loss and three voters afterwards. |
| `TestRecoveryTakesTheNewestReplicaOfEachShard` | `TestRecoveryTakesTheLaterOfTwoSurvivors`. The refusal of a shard without a copy is in `recovery_test.go`. |
| `TestSecondRecoveryWithClockBehindIsQuarantined` | `TestSecondRecoveryWithClockBehindRepeatsNoVersion`: the recovery must now succeed. |
| `TestBucketIDsInTheShardsAreNotReusedAfterRecovery` | `TestShardsThatAreNewerThanTheRecoveredMapKeepTheirObjects`, `TestRecoveryReusesNoIDOfTheLostControlState` |
| `TestNameGetsNewIDIfARecoveredShardLacksItsSeal` | A shard now repeats the deletion instead: `TestOldShardCopyRepeatsTheDeletionOfABucket`. |

## Recovery under load

`TestConcurrentAndInterruptedRecoveriesUnderLoad` loses three majorities for each of six seeds, with an open upload and with concurrent and killed runs.
Its load used to begin after the loss. Eight writers now run through the backup and the loss, and half of them retry a put until after the recovery. Each put's result,
object and resolved outcome must agree. No version may repeat, and only a put that was acknowledged after the best copy may be missing.

| Injected defect | Seeds that fail, of 6 |
|---|---|
| The backup is preferred to a later survivor. | 4 |
| The fence applies no unapplied entry. | 3 |
| A lost write resolves as aborted. | 3 |

A seed fixes the faults but not the scheduling. One takes about 13 s, and 95 s with the race detector, which therefore runs two. All of 150 seeds passed.
