# After lost commits, the backup joined two histories

A model that tested operations found it. A follower copies commits that a rollback then loses, and next reads the log once the new history has passed its index.
`backup` and `--verify` succeed, but a restore lacks 98 of 220 objects and has 100 keys that the cluster did not have. A simulation confirmed a related lead:
a snapshot from a diverged leader stayed in the backup after that replica was replaced.

**Cause.** The backup extended a copy if the recovery epoch matched and the log had the next index. It recorded neither which entry the copy ends with, nor whose rows it holds.

**Fix.** The manifest records both. The backup reads a new snapshot if the leader has another entry at the copy's index, if the copy has no fingerprint, or if the
source replica is in the minority or has left the group. Before it replaces a copy that the log contradicts, it links the whole backup into `lost-commits-N`.

**Safety argument.** The fingerprint is read at exactly the copy's index, by the request that returned the last entry or started the snapshot. By Raft's log matching, an equal
term at an equal index implies equal prefixes. A rollback can forget a vote and so reuse a term, hence the checksum of the entry's data. `term` keeps its meaning, so `recover` is unchanged.
A needless snapshot is still a committed state. The archive's manifest is durable before the snapshot starts, and a suspended group has no leader to serve one.
A contradicted copy is never extended, so the first archive holds the lost commits of every group.

**Cost.** Two more entry reads per log request. One snapshot of each group after an upgrade from v0.3.0, during which the copy does not advance, and one whenever the source replica moves.

**Still open.** A backup or a leader of v0.3.0 checks nothing. The copy is replaced once both are upgraded.
Later fixes cover [a reused term or a truncated log](backup-misses-reused-term.md), and [a source that leaves the minority](backup-trusts-diverged-source-again.md).

**Tests.** `TestBackupHoldsOneHistoryAfterLostCommits`, `TestBackupArchivesLostCommits` and `TestBackupReplacesSnapshotOfDivergedLeader` fail without the fix.
`TestCopyWithoutMatchingFingerprintIsReplaced` edits the manifest to stand for a reused term and for a copy of v0.3.0.
