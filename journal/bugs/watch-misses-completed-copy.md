# watch --runs never reported a run whose manifest was copied before its files

- **Found by** the tester of the fixes to the command line, a model.
- **Symptom:** An S3 copy stored only the manifest, and `publish` completed the run. No line was printed.
- **Cause:** The watch took missing files for a final answer, and `publish` commits no new version of an existing manifest.
- **Fix:** An undecided candidate stays in the cursor, and is checked again; see [why it is safe](../../docs/internals/watch.md#why-it-is-safe).
  That covers every error of a check too, so an unreadable manifest no longer stalls the watch, and a checksum mismatch no longer ends it.
  A new version from `publish` was rejected: it needs a write grant, and misses a copy that an S3 tool completes.
- **Cost:** The cursor field `pending_manifests`, and repeated lookups for each, without end for a saved manifest; not measured.
- **Test:** `TestWatchOfRunsReportsACopyOnceItsFilesAreStored`, `TestUnreadableManifestDelaysNoOtherRun`.
