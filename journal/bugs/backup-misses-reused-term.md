# After a reused term, the backup kept the lost history

A model found it by reading [the fix for spliced histories](backup-splices-histories.md). It was reproduced in the simulated cluster only.

**Symptoms.**
- A rollback forgets an election, so the term is used again. If the log is then truncated at exactly the copy's index, as that of an idle control group can be,
  only the terms are compared. `backup` succeeded, and its map had a bucket of the lost history instead of the cluster's.
- If the log was truncated beyond the copy's index, as is usual between one-shot backups, the last copy of the lost commits was deleted without an archive.
- So it was if the rollback came while the group waited for its snapshot.

**Cause.** Nothing that outlasts the log identified a history. The checksum of an entry does while the log has it, because shard commands carry the leader's time.

**Fix.** From revision 3 on, a leader appends a random ID before its first proposal, and the replicas keep the resulting [history IDs](../../docs/internals/formats/raft.md#history-ids).
The backup compares the one at its copy's index, also after a truncation, and once more before a snapshot replaces the copy.
A checksum chained over all entries was rejected: replicas that are upgraded at different times have no common start for it, and it says nothing about a truncated index.

**Safety argument.** Raft treats the entry as data, and no state machine sees it. It is appended before the queued proposals, so those remain the last entries of their `Ready`.
Only one leader ever draws a given ID, so logs that hold it agree up to the end of that leader's entries. The next term's first entry changes the ID, and no command
precedes its own leader's ID. So equal IDs at an index imply equal commands up to it. The record depends only on the log, and is written in the entry's batch and copied
by snapshots, so a failover does not change it. A mismatch causes only an archive and a snapshot.

**Cost.** One entry per term, a record of up to about 7 KiB per replica, and one log request per snapshot. If that request fails, the snapshot is read again.
A copy that is 256 elections old cannot be compared, and is archived needlessly.

**Still open.** Before revision 3 there are no history IDs. [A later fix](reused-term-joins-histories.md) makes Raft compare them too.

**Tests.** `TestBackupHoldsOneHistoryAfterReusedTerm`, `TestBackupArchivesLostCommitsAfterLogTruncation` and `TestBackupArchivesCommitsThatAreLostWhileItsSnapshotWaits` fail without the fix.
