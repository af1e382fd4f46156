# A short rollback loses commits that one replica still has

Found by the tester of the known limits, a model. **Open while that replica is down, and for its last commits. Otherwise fixed.**

**Symptom.** Server C is down. A and B commit, and crash. B returns with a slightly old disk, and elects a leader with C. Acknowledged commits
vanished, also after A had returned. `status` said only "under-replicated", and a snapshot or an operator then destroyed A's replica.

**Cause.** No answering node witnessed B's last syncs. And Raft never compares entries at or below a follower's commit index.

## What cannot be fixed

Take a second run, in which A and B crash at the moment of B's old disk. B, C and the storage servers have the same state in both runs. In the second,
no commit is missing and only a minority is down, so the group must serve. It therefore serves in the first too. There are two ways out, and both were rejected:

- B waits for A, or for an operator. A group of three would then not survive a power loss that destroys one server.
- Each commit that a replica lacks first becomes durable on a quorum of the other nodes. That is a second consensus round over the fleet in the commit path.

So `short_rollback_loses_commits` in `test/known` still fails. It also expects the lost commits back without an operator, which would discard what B and C have acknowledged since.

## Fix

A returning replica [finds the contradiction and suspends its group](../../docs/internals/formats/raft.md#lost-commits). `status` names it, and `recover` continues from it.
While a replica is down, the others record their commit index at the next tick, since a shard's last commit would otherwise leave no evidence.

## Safety argument

1. A conflict is recorded only between two positions that their replicas both know as committed. Raft excludes that unless a replica has forgotten state, so no
   correct group is suspended. Generations exchange no messages, and an activation deletes the source's term records.
2. Otherwise the change only drops messages, refuses snapshots and makes leaders step down, which Raft tolerates.
3. The first entry of the first term after the rollback is at or below A's commit index, and has a higher term than A's entry there. A leader's probe
   reaches that entry before A acknowledges anything, and a snapshot lists it.
4. A commit index is recorded in the same frame as its entries or in a later one.
5. An append or snapshot of an earlier term records no conflict. Otherwise A, as a resumed leader, would mark B, and `recover` would discard A.

A second model read this against the code. It traced the terms at and below the commit index through restarts, snapshots, salvages, imports, fences and activations,
and found no false suspension. Below revision 3 nothing new is stored or sent. It found one defect: the [term starts](aborted-write-appears.md) that B had saved made the
fence skip A's last acknowledged entries. A recovery from A now ignores them, and `TestLostCommitsAreReportedAndRecovered` fails otherwise.

## Limits

- B and C answer while A is down, and until its first message after the conflict reaches them.
- A cannot tell its last commits from uncommitted entries if it crashed within 50 ms of them, or 550 ms as a follower. If all lost commits of a shard are
  that recent, they are overwritten unreported. The known scenario kills A at once: in three runs, 0, 2 and 11 of 24 keys had the older version afterwards, and the others were refused.
  A's disk is then the same as if B had crashed before it synced those entries, so A cannot refuse. The remedy would be to acknowledge a write only once every
  voter has its entry, or a quorum has synced its commit index. That adds a round and a sync to each commit while a replica is down or slow, and was not built.
- `recover` [refuses](lost-commit-recovery-mixes-buckets.md) to continue from A if the control group has lost commits.
- The suspension lasts only while A runs. If A stops, B and C answer again after 3 s, which is also how an operator chooses their history.
- A's replica is deleted unexamined if the group has replaced it meanwhile.
- If the rollback also forgot an election, both histories can have the same terms. Only the state comparison then reports it.
  If A's terms are higher, B and C can be named in its place.

## Cost

One message type, two kinds of row, and one field each in the heartbeat and the survey, from revision 3 on. Up to one more log sync per 50 ms while a replica is down.
A suspended group is unavailable until an operator acts.

Tests: `TestReplicaWithLostCommitsSuspendsItsGroup`, `TestDeposedLeaderMarksNoOtherReplicaAsHolder`, `TestLostCommitsAreReportedAndRecovered`, `TestLostCommitsCanBeGivenUp`.

**Ended** by [unanimous or witnessed responses](../old-disks.md). `TestShortRollbackLosesNoCommit` replaces the scenario.
