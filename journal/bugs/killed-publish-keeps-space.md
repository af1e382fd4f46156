# A killed `publish` with a create grant kept its space for a day

Found by a tester (a model). 260 MiB remained after 18 times `stage_timeout`.

**Cause.** Such a publisher stages its files in a run upload, whose only timeout was `multipart_timeout`.

**Fix.** Without `--until`, a run upload ends after `stage_timeout` of idleness, unless its commit has begun. [Commit records](../commit-records.md) has the design, and the cost for resuming.

**Test.** `TestPublishThatIsKilledBeforeItsCommitReturnsItsSpace`, `TestRunUploadHasStageTimeoutWhileEveryCommandAsksForIt`. `TestSlowPublishKeepsItsMembers` covers the renewals.

A reviewer (a model) has read this, and found no fault.
