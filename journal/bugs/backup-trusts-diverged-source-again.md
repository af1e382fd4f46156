# The backup trusted a diverged replica again

- **Found by** a model that read the code. It was reproduced in the simulated cluster only.
- **Symptom.** A backup read its snapshot from a diverged leader. Before the next backup, that replica installed a Raft snapshot, or stayed down while the others
  restarted. The backup kept the wrong rows, and its restore lacked an object.
- **Cause.** Only the replica's own latest report put it in the minority. A snapshot clears that flag, and the leader holds the report in memory.
- **Fix.** Each installed snapshot gives the replica a random installation ID, which it sends with its checksums and which the manifest records. The backup reads a new
  snapshot if its source has another ID, or has been silent for a minute.
- **Safety.** The ID is ingested with the rows and exported through the same iterator, so it always describes them. It lies outside the state machine's keys, which alone
  are compared. A needless snapshot is still a committed state. A leader that has just started trusts a silent source for its first minute; a later request replaces the copy.
- **Cost.** One more snapshot of a group whose source installs a Raft snapshot or is down for a minute.
- **Test.** Two new cases of `TestBackupReplacesSnapshotOfDivergedLeader`.
