# A reused term hides lost commits

Found by the model that fixed [the backup's part of it](backup-misses-reused-term.md), in the simulated cluster only. Two fixes were withdrawn before the present one.

**Symptom.** A [rollback](short-rollback-loses-commits.md) undoes an election, and the group uses that term again. The replica with the lost commits, the *holder*,
returns and suspends nothing. The shard lacks an acknowledged put of either history, or joins both.

**Cause.** Raft and the check for lost commits take equal terms at an index as proof of equal logs.

**Fix.** From revision 3 on, every message carries the sender's [history ID](../../docs/internals/formats/raft.md#history-ids), which each replica now also computes for its unapplied entries.
A message or snapshot that contradicts the receiver's log never reaches Raft. The leader then commits an empty entry, and tells the other replica that it is the holder.
That one suspends the group, as for other lost commits. A configuration change now also follows an ID, and a follower confirms no read for a second leader of its term.

## Safety argument

*No false conflict.* The ID at an index is a function of the log up to it, and the applier and the event loop share that function. IDs are compared only at an index that both replicas
have committed, or where both have an entry of one term. Without a rollback, Raft guarantees equal logs there. The only other conflict is an ID in the receiver's own term as leader, beyond its log.
An evicted ID is compared with nothing. An append is not sent if its preceding entry was replaced after Raft created it. A fence records no IDs, so a passive replica neither sends nor checks claims,
and a new generation copies one source. No claim is sent before revision 3, which excludes v0.3.0. Every other new effect is a lost message, a missing read confirmation or an entry that no state machine sees.

*No join.* A follower takes entries only if the IDs agree before them, and at each one that it would keep for its equal term. Below its commit index Raft acknowledges without a comparison,
so the leader counts that only if its own log has the claimed entry and ID. The comparison uses the saved log, so a second sender's append is dropped until the first one's is saved.
A snapshot is compared at the receiver's commit index, and where the receiver's log would continue it.

*No vote.* A request and its response both carry claims, so the replica with the higher commit index compares the committed histories before the vote counts.

*One holder.* A leader names a holder only after a quorum has accepted an entry that it proposed after the conflict. A paused leader of the other history cannot commit one.

## Cost and limits

Each message grows by 6 to about 35 bytes. The 257 idle groups of `TestLatencyAndIdleTraffic` send 50,744 bytes per second, so its limit rose from 40 to 52 KiB.
Those groups have no ID yet; one adds about 9 bytes per message. A start reads the unapplied entries that are not commands once more.

- A conflicting entry of a reused term suspends the group even if it was never acknowledged, since Raft could not overwrite it.
- A lost restart of the cluster also suspends the control group. Only the holder's log then names it, and only the later writes can be kept.

Histories that both precede revision 3 have no IDs. Three more limits have their own sections.

**Tests.** `TestLostCommitsOfReusedTermSuspendGroup`, `TestConflictingHistoriesFormNoQuorum`, `TestLostCommitsOfReusedTermAreReportedAndRecovered` and `TestLostCommitsOfReusedTermCanBeGivenUp`
fail without the fix. `TestHistoryIDsCoverUncommittedEntriesAfterRestart` and `TestSecondLeaderOfTermGetsNoReadConfirmation` call the checks directly.

## A damaged replica

A salvage dropped the history record with the other rows. The replica then took a snapshot of the later history, and applied its own log on top.

**Fix.** The salvage keeps that record and the applied index, if both are readable and the replica is a member. The replica extends them over its log, and checks a snapshot like any other replica.

**Safety argument.** Both rows come from one database state, so the IDs are those of a restart without damage. They are not used if the log is empty or begins after that index.
The only new effect is a refused snapshot. The replica sends no claim, and discards nothing, because the sender may be the holder.

**Cost.** After a conflict the replica stays damaged until its server is emptied. It has no rows to recover from, so it does not suspend the group.

**Test.** `TestDamagedReplicaRefusesSnapshotOfOtherHistory` fails without the fix.

**Still open.** If the damage includes those rows, the histories still join: `TestKnownIssueDamagedReplicaJoinsHistories`. A refusal there would also block restores without any rollback.

## An evicted ID

An evicted ID is compared with nothing. The term starts in a snapshot still suspend the group if the lost term was the longer one, which a first draft of the test took for a divergence.
Otherwise the snapshot replaces the lost commits: `TestKnownIssueEvictedHistoryIDHidesLostCommits`. No fix was built. It needs an unbounded record of IDs, such as one in each term start,
or a refusal of every replica that has missed 256 elections.

## A paused leader

A replica in an earlier term confirms the reads of a paused leader of the lost history, until the conflict deposes it: `TestKnownIssuePausedLeaderReadsLostHistory`.
A first draft showed only the suspension, because a message in flight told the others the lost term.
The leader's heartbeat can also stop the rolled-back server with `tocommit is out of range`, since its claim begins after that log.

**Failed attempt.** A replica confirmed reads only for the leader that it follows. The read still succeeded in 20 of 20 runs: a shorter log does not contradict the heartbeat's claim,
so the replica follows that leader. A fix needs a claim in each confirmation.

## Review of the three limits

A model that had not written this has read them. Each follows a loss that [no rule can prevent](../witness-limits.md#old-copies-beyond-the-bound) for any number of old copies, and only concerns its detection.
None is shown to be unfixable. The refusal of a damaged replica, the unbounded record and the claim in each confirmation were not tried. A second model agrees.

## Withdrawn attempts

Both prototypes move each new candidate to a higher term, with a made-up `MsgTimeoutNow`. Raft permits skipped terms, and no format changes.
Every campaign must skip, since a replica that never restarted can win the lost term with the vote of one that was rolled back.

Each cell counts 20 simulations with one shard. A wrong answer is a missing put or a joined history.

| Scenario | Unchanged | The term is at least the Unix time in seconds | About 1 to 1,024 terms are skipped at random |
|---|---|---|---|
| Rollback: wrong answers | 20 | 0 | 0 |
| Rollback: the holder suspends the shard | 0 | 20 | 6 |
| Rollback: another replica of the control group is marked as the holder | 0 | 0 | **4** |
| Rollback after two recoveries: wrong answers | 10 | **9** | 0 |
| No rollback; an election with the clock 1 h ahead, then two recoveries: an acknowledged put is lost | 0 | **20** | 0 |

**The clock loses data without any rollback.** `recover` prefers the log with the highest term, and relies on a generation's first term exceeding all earlier ones.
That term is the Unix time, or 2^20 above the previous generation's. A fast clock passed it, so the second recovery chose a replica of the old generation.
Conversely, a repeated recovery puts the terms 12 days ahead of the clock, and nothing is skipped meanwhile.

**Random terms do not order the histories.** The check assumes that the history after the rollback has the higher terms. In 14 runs no replica of the shard was marked, and it only stalled.
A wrongly marked replica stores the mark, and keeps its group suspended after the holder has stopped. Two more defects follow from the arithmetic, and were not run:
about one rollback in 1,024 still reuses a group's term, and about 2,000 elections can use up a generation's 2^20 terms, with the same loss as under a fast clock.
Any other range trades one for the other.
