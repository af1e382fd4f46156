# `resolve` reported an abort, and the cluster then published the run

Found by a reviewer (a model), before the release of [commit records](../commit-records.md). A signal or an outage met a write of `publish` after its record. The command exited with 5, and printed a `resolve` command for that write.
If the write had not arrived, that denies it, but the cluster finishes the commit with other write IDs.

**Cause.** The call passed on the unknown outcome of one write as that of the run.

**Fix.** After its record, every unknown outcome of a call has no write ID, and advises a repetition.

**Test.** `TestPublishThatTheClusterMayFinishReportsNoWriteID`, which I saw fail without the fix. `TestPublishUntilKeepsAnUnknownOutcomeOfItsCommit` keeps its checks, and now runs at revision 4, which has no records.

**Review.** A model that had not written the fix has read it and its path through the command line, and found no defect.
