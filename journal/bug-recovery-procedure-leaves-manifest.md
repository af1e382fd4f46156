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
