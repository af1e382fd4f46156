# A backup's own leftover files kept it from resuming

- **Found by** the tester of backup and recovery, a model.
- **Symptom.** On a full disk, every start failed at `backup.json.tmp`, although unfinished snapshots held 32 MiB.
- **Cause.** A start rewrote the manifest, to make it durable, before it removed the files that the manifest does not list.
- **Fix.** It syncs the directory instead. That suffices, because a manifest's content is synced before its rename.
- **Cost.** None.
- **Test.** `TestBackupResumesOnADiskThatItsUnlistedFilesHaveFilled`.
