# Publishing a run again left its unreadable files unreadable

- **Found by** the tester of backup and recovery, a model.
- **Symptom.** A restore brought back a run that had been removed and reclaimed. `publish` of the same directory succeeded with 0 files transferred.
- **Cause.** It compared only the metadata of existing objects.
- **Fix.** It reads each existing object whose content is older than its shard's generation, by log index, and replaces an unreadable one on its version.
  Without a write grant it fails and names the file. If the control group gives no current map, it reads every existing object.
- **Cost.** One request for the map in a `publish` that finds existing files, and a download of those that predate a recovery.
- **Rejected.** Reading one block of each stripe proves one fragment, and a reclamation may have stopped after any number of them.
- **Test.** `TestPublishRewritesFileThatARecoveryLeftUnreadable`.
