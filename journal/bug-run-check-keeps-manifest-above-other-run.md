# The check of the runs kept a manifest above another run's files

- **Found by** the tester of the latest fixes, a model. [The exception for retained files](bug-run-check-renames-intact-run.md) introduced it, so no release has it.
- **Symptom.** In a bucket with a retention, a run was deleted through S3 and another was published at its prefix. After the manifest's shard was restored from
  an earlier backup, `recover` reported nothing. The older manifest was served, and 18 of its 24 keys had the newer run's bytes.
- **Cause.** The check accepted any retained file whose direct successor lacked `is_run_removal`. Its argument assumed that only a fenced deleter deletes a manifest.
- **Fix.** A retained file counts only if every newer entry of its key is a delete marker without `is_run_removal`. `recover` prints a manifest that it keeps for that reason.
- **Safety argument.** The new condition implies the old one, so the check only renames more, and a rename loses no content. Under the exception, each key
  has the listed size and checksum or is absent with its published version retained. That depends neither on who deleted the manifest nor on a clock.
- **Cost.** A manifest is also renamed if a user has overwritten one of its files, although the published version is retained.
- **Tests.** `TestRecoveryRevivesNoManifestAboveAnotherRun` fails without the fix.

## Still open

If nothing has written the deleted keys again, the manifest returns with files absent. Its run downloads until they expire, and S3 reads of them get 404.
`procedures/restore_revives_manifest_of_deleted_run` shows this. The rows equal those of a run from which a user has deleted only these files.

Telling the two apart needs the time up to which the copy of the manifest's shard is complete. Neither of these designs was built:

| Design | Obstacle |
|---|---|
| Take the time of the copy's last write | An idle shard looks outdated, so intact runs are renamed again. It compares the clocks of two leaders. |
| Record the backup's time in the map | A survivor that lags has no such time. |
