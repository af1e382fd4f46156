# Publish stored the remains of an unfinished download below the top level

- **Found by** the tester of runs, a model.
- **Symptom:** 1 MiB of a 200 MiB file became an immutable object.
- **Cause:** Only the first element of a path was checked.
- **Fix:** `publish` refuses a staging directory, the marker and the temporary file of `get` at any depth. `download` and `verify`
  still accept a stored run that has them below the top level.
- **Cost:** Such a directory needs `--exclude`.
- **Test:** `TestPublishRefusesUnfinishedDownloadsAtAnyDepth`.
