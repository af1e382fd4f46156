# The check of the runs kept a manifest above another run's files

- **Found by** the tester of the latest fixes, a model. [The exception for retained files](run-check-renames-intact-run.md) introduced it, so no release has it.
- **Symptom.** In a bucket with a retention, a run was deleted through S3 and another was published at its prefix. After the manifest's shard was restored from
  an earlier backup, `recover` reported nothing. The older manifest was served, and 18 of its 24 keys had the newer run's bytes.
- **Cause.** The check accepted any retained file whose direct successor lacked `is_run_removal`. Its argument assumed that only a fenced deleter deletes a manifest.
- **Fix.** A retained file counts only if every newer entry of its key is a delete marker without `is_run_removal`. `recover` prints a manifest that it keeps for that reason.
- **Safety argument.** The new condition implies the old one, so the check only renames more, and a rename loses no content. Under the exception, each key
  has the listed size and checksum or is absent with its published version retained. That depends neither on who deleted the manifest nor on a clock.
- **Cost.** A manifest is also renamed if a user has overwritten one of its files, although the published version is retained.
- **Tests.** `TestRecoveryRevivesNoManifestAboveAnotherRun` fails without the fix.

## A restore revived the manifest of a deleted run

If nothing had written the deleted keys again, the manifest returned with files absent. Its run downloaded until they expired, and S3 reads of them got 404.
The rows equal those of a run from which a user has deleted only these files. Telling the two apart needs the time up to which the copy of the manifest's shard is complete.

- **Fix.** The map records the time of a restored copy. A retained file counts only if it was deleted by the time of the copy that holds the manifest.
- **Safety argument.** The copy has every write that was acknowledged before its time. If a file's delete precedes that, the manifest was current without
  the file before the loss too. Otherwise the manifest is renamed, which loses no content. Both times are cluster times, and an error in them only
  chooses between a rename and a manifest whose run downloads.
- **Cost.** A manifest is also renamed if a user has deleted only a file after the backup, and that delete has survived.
- **Test.** `TestRestoreRevivesNoManifestOfRunThatWasDeletedKeyByKey` fails without the fix.

## A lagging survivor revived it too

A survivor that lags has no such time. These designs kept the exception, and none was built:

| Design | Obstacle |
|---|---|
| Take the time of the survivor's last write | The rows hold only the time of the last tick. An idle shard looks outdated, so intact runs are renamed again. |
| Make no exception for a manifest on a recovered shard | It [renames manifests](run-check-renames-intact-run.md) after a recovery that has lost nothing. |
| Require that some file is present on a shard that was not recovered | It misses an interrupted deletion, and renames a small run from which a user has deleted one file. |

- **Fix.** The exception is gone after three repairs: a file that is deleted counts as absent, retained or not. The check reads no history and no clock.
- **Safety argument.** The check only renames more. A manifest that stays has all its files current, or is one of the two kinds of copies.
- **Cost.** Any recovery renames the manifest of a run from which a user has deleted a file. The bucket retains both, so `undelete --recursive` restores the run.
- **Tests.** `TestLaggingSurvivorRevivesNoManifestOfDeletedRun` fails without the fix. `TestUndeleteRestoresRunThatTheCheckRenamedForARetainedFile` covers the remedy.
