# The recovery procedure left a manifest without its files

- **Found by** the tester of backup and recovery, a model.
- **Symptom.** A backup restored a run whose fragments had been reclaimed. The operator removed what `fsck` named, and `watch --runs` then reported the run without its file.
- **Cause.** The check of the runs compares rows, which were complete. `fsck` named the unreadable file, but not the inline manifest.
- **Fix.** Between that check and the confirmation, `fsck --list-unreadable` also names each manifest that lists an unreadable file.
  `recover` cannot rename it, because the search for moved fragments may still make the file readable.
- **Safety argument.** The command only reads.
- **Cost.** It keeps the unreadable keys in memory, and looks up one manifest per directory above them.
- **What remains.** The manifest is served, with an unreadable file, until the operator removes the run or publishes it again.
- **Test.** `TestFsckNamesManifestsOfFilesThatRecoveryLeftUnreadable` fails without the fix.

## The confirmation accepted such a manifest

- **Found by** a tester of recovery, a model, as a lead. It was reproduced on real processes.
- **Symptom.** The operator removed only the unreadable file. `fsck` then named nothing, `confirm-recovery` succeeded, and the manifest stayed.
- **Cause.** The confirmation counted only stripes.
- **Fix.** Without `--force`, it repeats the check of the runs, and refuses while a manifest from before the recovery lacks a file. Later manifests are
  exempt, since an S3 tool may copy one before its files.
- **Safety argument.** The check only reads. It renames nothing, because the operator may have chosen `--skip-run-check`.
- **Cost.** A second listing of every bucket. A deliberate delete of a run's file before the confirmation needs `--force`.
- **Limit.** A file that is deleted but retained counts as present. If it is unreadable, its stripes cause the refusal.
- **Test.** The end of `TestFsckNamesManifestsOfFilesThatRecoveryLeftUnreadable` fails without the fix.
