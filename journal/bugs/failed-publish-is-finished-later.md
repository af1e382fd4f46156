# A publish that had failed for certain was finished by the next one

Found by `TestSimulatedCluster`, before the release of [commit records](../commit-records.md): no order of the publishes and removals explained their replies.

**Cause.** An outage after the record gave `ErrUnavailable`, which means that the call never commits. The next publisher with that access key then finished the commit.

**Fix.** Once a call has sent its record, it fails with `ErrOutcomeUnknown`. The exception is a refusal after which it has aborted its run upload.

**Test.** `TestFailedPublishThatALaterOneFinishesHasAnUnknownOutcome`.

A reviewer (a model) has read the fix, and found no defect.
