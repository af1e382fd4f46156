# The manual's failover left a permanent conflict

Reported by a tester, a model. A run was committed at A but not yet mirrored, and was published again at B, as the manual says. Every later mirror, in both directions, exited with 4, also with `--overwrite`.
A run that was removed and published again unchanged was a conflict too. If the source then lost one of its files, `--delete-after` deleted the only whole copy.

**Cause.** The two immutable manifests differ in the version numbers of their files.

**Fix.** An immutable manifest counts as mirrored if only those numbers differ.

**Cost.** Each comparison reads both manifests of such a run.

**Test.** `TestRunPublishedAtBothSitesIsNoConflict` and `TestRunPublishedAgainUnchangedStaysAtTarget` fail without the fix.
