# `recover` did not ask for a backup that its survivor had missed

- **Found by** the author of [the check](recover-ignores-newer-backup.md) as a limit, and by the tester of [kept replicas](replaced-replica-deleted-as-last-copy.md)
  as a regression. Both are models.
- **Symptom.** The only survivor had been down since before the first backup. `recover` without `--backup` continued from it, and lost 60 puts that the backup had.
- **Cause.** Only the shards' rows recorded a backup, so the record was lost with the writes that it should protect.
- **Fix.** The control leader sets `has_backup` in the map before it first answers a backup, whichever release that runs, and saves the map on half of the
  storage servers. The planner sets it for a backup from before revision 3. `recover` accepts the record from the map or from any replica, and now also
  for a shard without a survivor, which `--allow-empty-shards` emptied. At revision 2 it cannot know, and refuses a survivor that the map lists as down.
- **Safety argument.** The survey includes a majority of the storage servers, so one of them has the saved map or a later one. No change clears the field,
  and a recovery of the control group keeps its record. The field only causes a refusal.
- **Rejected.** To require a flag for every recovery breaks the runbooks of clusters without a backup. To require it for a replaced source misses a lagging one.
- **A failed attempt.** A wait of 5 s for silent storage servers outlasted the generation lease, so the backup in `TestBackupArchivesLostCommits` failed. It is now 1 s.
- **Limit.** A backup does not fail if most storage servers are silent, since no backup is worse than an unrecorded one. They get the map when they return.
  If the metadata majority is lost before that, the record may reach no server of the survey.
- **Limit at revision 2.** A tester of recovery, a model, found that a survivor that stopped seconds before the loss is not yet listed as down, and is accepted.
  Nothing distinguishes that cluster from one without a backup, so only the rejected flag for every recovery would cover it.
- **Cost.** One epoch per cluster, and a delay of the first backup by one save of the map. An undetected rollback of that epoch suspends the control group,
  like that of any other, so the tests of a rollback during a backup now take an earlier one into another directory.
- **Tests.** `TestRecoveryRefusesToOmitBackupThatItsSurvivorHasMissed` and `TestRecoveryRefusesToEmptyShardThatHasBackup` fail without the fix.
  `TestReportedBackupIsRecordedFromRevision3` and `TestOmittedBackupIsRefusedIfTheMapCannotRecordIt` cover the upgrade.
- **Replaced in v0.5.0.** Both limits lose writes, so `recover` now always needs `--backup` or `--ignore-backup`, and the tracking is deleted. Runbooks without a backup gain one flag.
  `TestRecoveryRequiresAChoiceAboutTheBackup` replaces the two tests of the upgrade.
