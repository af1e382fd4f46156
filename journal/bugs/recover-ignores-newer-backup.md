# `recover` without `--backup` lost writes that the backup had

- **Found by** the backup tester, a model.
- **Symptom.** The survivor had missed 100 puts. The manual called `--backup` optional, a repetition with it reported success, and after the confirmation the follower replaced its copy.
- **Cause.** The command did not know that a backup exists, and nothing compared a copy with the source of a finished recovery.
- **Fix.** A replica reports whether its rows record a backup, and the command then needs `--backup` or `--ignore-backup`.
  If a copy is later than a recovery's `surveyed_index`, a repetition with it fails until the confirmation, and the backup archives it afterwards.
- **Safety.** The changes only refuse, or keep files. The check repeats after the fence, which applies a record that was only in the log.
- **Regression,** found by the recovery tester, a model. The repetition compared only the indexes, and so advised to empty the servers for a damaged copy, which left that shard without any.
  It now verifies every shard's copy first. A damaged one does not count as later, and excludes that advice. `TestRepeatedRecoveryAdvisesNoRestoreOfADamagedBackup` shows both.
- **Limit.** A survivor that has been down since before the first backup has no record of it, so [the map records it too](survivor-misses-first-backup.md).
- **Cost.** A runbook that omits an existing backup must change.
- **Tests.** `TestRecoveryRefusesToOmitTheBackup`, `TestBackupThatARecoveryIgnoredIsReportedAndArchived`.
