# The manual's failover left a permanent conflict

Reported by a tester, a model. A run was committed at A but not yet mirrored, and was published again at B, as the manual says. Every later mirror, in both directions, exited with 4, also with `--overwrite`.

**Cause.** The two immutable manifests differ in the version numbers of their files.

**Fix.** Another writer's immutable manifest counts as mirrored if only those numbers differ.

**Cost.** Each comparison reads both manifests of such a run.

**Test.** `TestRunPublishedAtBothSitesIsNoConflict` fails without the fix.
