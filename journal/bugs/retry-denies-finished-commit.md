# A retry committed the manifest, and then exited with 6

Found by a tester (a model), before the release of [commit records](../commit-records.md). A repeated `publish` finished a record, and an outage began while it compared its directory with that run.

**Cause.** Only a call that had sent a record itself converted its errors to an unknown outcome.

**Fix.** So does one that has begun to commit another call's record. A refusal of its own directory keeps the exit code 4.

**Signals.** The command line replaced that unknown outcome by the exit code 130 unless a write was in flight. That denied a commit which the cluster then finished, so it now exits with 5.

**Test.** `TestRetryThatHasFinishedARecordDoesNotDenyThat` interrupts the retry before each request in turn. `TestInterruptedPublishDeniesNoCommitThatTheClusterFinishes` covers the signal. I saw both fail without their fixes.

**Review.** A model that had not written the fix has read it, and found that the unknown outcome could [name a write](resolve-denies-finished-commit.md).
