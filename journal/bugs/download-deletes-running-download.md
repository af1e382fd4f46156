# A download deleted the staging directory of a running download

- **Found by** the tester of runs, a model.
- **Symptom:** `download A work/reads` ran beside `download B work`. Both exited with 0, and the first lacked up to 3,072 of its
  4,000 files.
- **Cause:** A successful download removed staging directories without their locks, and in an existing destination also those of
  other destinations. The victim renamed what was left without a check.
- **Fix:** It removes only its own destination's directories, each under its lock, and renames each before the first removal. A
  writer whose lock is invisible, as on another NFS client, then fails at its own rename. Every download also checks that its
  files and links exist before it renames them, which detects a removal by hand or by an earlier release up to that check.
- **Cost:** One `lstat` for each file. A staging directory of v0.2.0, whose name does not show its destination, is no longer
  removed. `TestDownloadAfterAKilledDownload` therefore uses a current name.
- **Test:** `TestSuccessKeepsTheStagingDirectoryOfARunningWriter`, `TestSuccessKeepsTheStagingDirectoryOfAnotherDestination`,
  `TestRemovedStagedFileFailsTheWrite`.
