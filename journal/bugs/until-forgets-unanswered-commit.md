# `Publish` with `Until` reported a refusal after it had committed

Found by a model that reviewed the fault workload, before the release of `Until`. The manifest's commit took effect, but its reply was lost. The call tried again, and was cancelled during the outage.
It returned `ErrUnavailable`, which promises that nothing was committed. If the directory changed meanwhile, it returned `ErrPreconditionFailed` or `ErrFileChanged`.
The command line resolves its abandoned writes before it exits, so the wrong error reached Go programs.

**Cause.** The call returned the error of its last try. The fault workload had been written to accept that: it counted `ErrUnavailable` with `Until` as an unknown outcome.

**Fix.** The call remembers an unanswered write of the manifest, and resolves it before the next try. Unless that shows that it had no effect, any later failure is an `ErrOutcomeUnknown` with its write ID, [unless the call has a commit record](resolve-denies-finished-commit.md).
The workload now treats `ErrUnavailable` as a refusal for every publish.

**Rejected.** Remembering every unknown outcome: one lost reply for a file would hide the cause of a failure hours later.

**Tests.** `TestPublishUntilKeepsAnUnknownOutcomeOfItsCommit`, `TestPublishUntilReportsARefusalAfterACommitThatNeverArrived`.

**Review.** A model that had not written the fix found it correct for outages, cancellations and recoveries. It found one gap: the call remembered one write. If the access key is refused for the `Resolve`
but accepted for the try that follows at once, and that commit is unanswered too, a later abort of the first write clears the record.
The call now keeps every such write. That interleaving has no test.
Another model read that change, and found it correct: a write leaves the list only once it can no longer commit. It ran nothing.
