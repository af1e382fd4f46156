# Emptied witnesses let an old metadata disk pass its check

Reproduced by a tester (a model). A put committed while one metadata server was down. One of its two holders returned with an old disk, the other stayed down, and five of eight witnesses started empty. A get returned the replaced version.

**Cause.** An emptied witness answered a fence with a count of 0, and counted like one that has its state.

**Fix.** The fence of a store that has had a start number fails as unknown in two cases, and the store stays unverified:

- The silent witnesses, and those that have lost their state and had no transfer since, are a quorum.
- The map records a loss of the witnesses' state, and they lack the store's start number. A transfer completes emptied witnesses after it has recorded that, and the record lasts until every replica has caught up.

**Safety.** The change only adds refusals. A count is on a quorum, so in the first case's absence a witness that still has it answers. Once every replica has caught up, no commit rests on a lost count.
An unverified store still counts in unanimous decisions, so a cluster whose metadata servers all return resumes by itself.

**Why an operator must decide the rest.** With a holder down and the counts lost, an intact disk and an old copy lead to the same messages. So no rule can serve the first and refuse the second.
`accept_emptied_witnesses` is the operator's statement that the directory is no copy. Before, starting an empty witness made that statement silently.

**Cost.** One flag in the answers to a fence, and no request. If a quorum of witnesses has lost its state, a restarted metadata server whose groups lack a voter, or have only one, needs that setting.

**Limits.** A copy from before a store's first verification passes, as does any copy among witnesses of v0.5.0.

**Tests.** `TestEmptiedWitnessesPassNoOldDisk`, `TestOperatorAcceptsEmptiedWitnesses`.

**Review.** A model that had not written the change agreed with the argument, and found that [an older bug](emptied-witness-stays-incomplete.md) now caused an outage.
Where a quorum is m witnesses, as with 1+1 on two machines, emptying those while the only metadata server is stopped needs the setting too.
