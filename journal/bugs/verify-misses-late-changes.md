# Verify succeeded for a directory that had changed during the call

- **Found by** the tester of runs, a model.
- **Symptom:** A file that was added, or changed after its comparison, gave exit code 0. The manual's example then deletes the
  directory. It was a lead, seen once.
- **Cause:** The directory was scanned only at the start.
- **Fix:** If all else matches, `verify` scans it again, and compares the files whose attributes have changed.
- **Cost:** A second scan. [Mapped files](verify-misses-mapped-change.md) needed a later fix.
- **Test:** `TestVerifyReportsChangesOfTheDirectoryDuringTheCall`.
