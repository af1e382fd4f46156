# watch --runs reported a saved copy of another run's manifest

- **Found by** the tester of the fixes to the command line, a model.
- **Symptom:** It reported `provenance/manifest.json`, whose download failed.
- **Cause:** The immutable flag sufficed, which `publish` sets on every file. So did one stored file of a listed name and size.
- **Fix:** All files must be stored, unless their versions show that the manifest was written for this prefix. Otherwise it is
  [pending](watch-misses-completed-copy.md).
- **Cost:** One lookup for a published run, and one per file for a copy. A run that has lost all of its first 100 files, or a copy
  that has lost any, is reported only once they are restored. An immutable saved manifest is still reported if a file
  beside it has the listed content and, by chance, the listed version.
- **Test:** `TestWatchOfRunsReportsACopyOnceItsFilesAreStored`.
