# A reused term hides lost commits

Found by the model that fixed [the backup's part of it](bug-backup-misses-reused-term.md), in the simulated cluster only. **Open. Two fixes were tried and withdrawn.**

**Symptom.** A [rollback](bug-short-rollback-loses-commits.md) undoes an election, and the group uses that term again. The replica with the lost commits, the *holder*,
returns and suspends nothing. The shard lacks an acknowledged put of either history, or joins both.

**Cause.** Raft and the check for lost commits take equal terms at an index as proof of equal logs.

## Attempts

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

## Not tried

- **Random skips of about 2^20, with generations 2^40 terms apart.** `Recovery` needs a field for its first term, which must also be high enough if the map
  comes from a backup of an earlier revision.
- **History IDs in appends and votes.** They must cover unapplied entries, or an append joins the histories before either side can compare them.

Both also need a rule for the holder that does not use the order of terms, such as the replica that a quorum contradicts, and a suspension that names nobody until then.

**Test.** `TestKnownIssueLostCommitsOfReusedTermSuspendNoShard` shows the bug. Both prototypes ended its symptom in 20 of 20 runs, so it alone cannot accept a fix.
