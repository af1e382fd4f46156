# A backup succeeded with a history that the cluster had lost

- **Found by** reading the code. It was reproduced in the simulated cluster only.
- **Symptom.** A shard lost commits between its first copy and the second read of its log. A one-shot `backup` succeeded, and its
  restore lacked a put of the surviving history.
- **Cause.** `refreshCopy` ignored every reason for a new snapshot, including `errLostCommits`.
- **Fix.** After that error it copies the group again, as the first step does.
- **Safety.** The old copy is archived before it is replaced, and a repeated archiving finds the same archive. A failed snapshot fails the backup.
- **Cost.** One more snapshot of such a shard.
- **Test.** `TestBackupReplacesCopyAfterRollbackDuringRun`.
