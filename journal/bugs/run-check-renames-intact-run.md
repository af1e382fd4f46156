# The check of the runs renamed manifests that had lost nothing

- **Found by** the tester of backup and recovery, a model.
- **Symptom.** After a recovery that lost nothing, an S3 copy at `latest/manifest.json` was gone, a run with a deleted but retained file no longer downloaded,
  and a write-once `manifest.json` accepted other content. A manifest with a key of nearly 1,024 bytes failed every `recover`.
- **Cause.** [The check](restored-manifest-lacks-files.md) took every absent file for lost, deleted without a tombstone, and always lengthened the key.
- **Fix.**
  - The delete leaves its tombstone. `publish` finds the renamed copy, and commits those bytes under an intent.
  - A file counts as present if its published version is retained, was retired after the manifest became current, and only delete markers without `is_run_removal` follow it.
  - A manifest that is not immutable and has none of its files is reported and kept.
  - A long key gets a name that is no longer than `manifest.json`.
- **Safety argument.** A recovery separates a file from its manifest in three ways. If it lost the file's put, the published version is not retained. If it lost the file's
  undelete, that version was retired before the manifest's undelete. Otherwise it lost the manifest's delete or overwrite. That shows if a fenced deleter has removed the file,
  which its marker records, or if the key was written again. After unfenced deletes alone it [does not show](run-check-keeps-manifest-above-other-run.md).
  A wrong clock can only rename a manifest, or keep an undeleted one whose run downloads. No write bypasses a tombstone any more.
- **Rejected.** To count every retained file revives the manifest of a removed run, whose files then expire. To compare the manifest's versions with the lost
  range of the log misjudges copies, whose versions belong to other shards.
- **Cost.** A run that S3 tools or v0.2.0 wrote keeps its manifest if it has lost all its files. A file that a user deleted and that is not retained leaves no trace,
  so its manifest is still renamed. A write-once prefix whose manifest was renamed accepts only the same run.
- **Tests.** `TestRunCheckKeepsRunWhoseDeletedFileIsRetained`, `TestRunCheckKeepsManifestThatWasCopiedWithoutFiles`, `TestRunCheckRenamesManifestWithTheLongestKey` and
  `TestRecoveryServesNoManifestWithoutItsFiles` fail without the fix. `TestRecoveryRevivesNoManifestOfRemovedRun` and
  `TestRunCheckAcceptsNoVersionThatWasDeletedBeforeTheManifestsCommit` fail if every retained file counts.
