# A leader that resumes from an old memory image reuses log indexes

Open. A model suspected it while writing the model of [old disks](../old-disks.md), and another reproduced it in the simulator of `multiraft`. No virtual machine was restored:
the test sends the lost append in the leader's name, and hides the acknowledgements from it.

**Effect.** The followers hold entry x at index i. The leader has neither, and is still in its term. They confirm its reads, which lack x. It then appends y at i.
They compare only the term and the history ID, so they acknowledge y and keep x. The client of x and the client of y both have an acknowledgement.

**Cause.** Each defense against a rollback starts with an event: a start, a new incarnation, 1 s without a batch, or a fenced start number. This process has seen none.
After such a second, the check finds the rollback only if the store's sync count is still below a recorded one, and the count is frozen only from the next batch on.

**No rule in the leader can fix it.** Its state is exactly the one that it had when the image was taken, in which it may append. So the followers must notice.

| Option, compared on paper | Verdict |
|---|---|
| A follower drops batches whose sync count is below one that it has heard | The leader's own writes raise the count. In the test, it has lost one write. |
| A new connection counts as an interruption, since an image cannot continue its old ones | The leader appends before it reconnects. A later election then takes x and y for one entry, since they have one term and one history ID. |
| A follower compares the data of entries that it already has | Appends are pipelined, so the one with y can be lost, and the next matches by its term. |
| Each append carries a hash of all preceding entries. Each read confirmation and claim carries the follower's last index and hash | Complete for a leader. It changes the log, the snapshots, the batches and the clients' claims, and needs a repair of the leader's log. It is not built. |

**Test.** `TestKnownIssueLeaderFromMemoryImageReusesIndex`.

**Review.** A model that had not written this agrees that the leader cannot notice the rollback, and that the first three options are incomplete. The bug is not unfixable: the last option was neither tried nor refuted.
