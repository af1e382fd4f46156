# A server that had missed a restore deleted the last copy of later writes

- **Found by** the backup tester, a model.
- **Symptom.** On real processes, 60 of 60 puts after the backup were gone for good once the server with their only copy had returned.
- **Cause.** A store holds one replica of a group, so the server removed the old one to join the new generation.
- **Fix.** It fences the replica, saves its rows in the format of a backup, logs that, and then joins. A backup directory uses such subdirectories.
  The operator can so repeat the restore until the confirmation, which holds all fragments. That brought back 60 of 60.
- **Rejected.** Keeping the replica passive [left shards with one voter](recover-gives-up-restarting-survivor.md). Without a run: a quarantine also removes
  the replicas of healthy groups, and no command reads it or a checkpoint.
- **Safety.** The fence is that of any survivor, with the recovery's term starts, so the replica neither votes nor serves. The removal follows the durable manifest,
  and a restart repeats the save. Nothing reads the copy unless an operator supplies it. A restore from it starts another generation.
- **Cost.** The server joins each shard after that copy, whose space the operator frees. Without space beyond the reserve, it joins only after the confirmation.
- **Limits.** Only the log reports the copy. A server that returns after the confirmation saves nothing, since the fragments are then reclaimed.
- **A second case.** A later term in a shorter log went unnoticed at first. The server now compares it with [the source's term](ignored-backup-of-later-term.md),
  which only saves more replicas. `TestServerSavesLaterCommitsOfAShorterLog` shows that.
- **The first procedure destroyed shards,** as the recovery tester, a model, found: it emptied all servers, though only some shards were saved, and lost 50 of 60 objects.
  It now starts with a new backup of every group, and deletes nothing. A saved copy replaces a later term only in the generation whose epoch it names.
  It also no longer takes the backup's time, which renamed a good manifest. `TestRestoreOfSavedCommitsKeepsOtherShards` covers both.
- **A full disk** [blocked the fence](full-disk-blocks-join-after-restore.md).
- **Tests.** `TestServerThatMissedARestoreSavesItsLaterCommits`, `TestServerThatMissedTwoRecoveriesSavesItsLaterCommits`, `TestServerKeepsLaterCommitsUntilItHasSavedThem`.
  The former expected failure required a plain second `recover` to prefer the old history. That would discard the new generation's acknowledged writes unasked.
