# The health check passed while puts were refused

Found by the tester of the upgrade from v0.3.0, a model.

**Symptom.** With too many [provisional disks](returned-disks-hide-puts.md) for a stripe, `status --wait` passed and no alert fired. The refusal referred to
replaced disks in `status`, which omitted them once they were rebuilt.

**Cause.** The status placed a trial stripe without the shards' limit on such disks.

**Fix.** The fragments above the limit count as missing failure domains. The verdict names the cause, and the replaced disks stay listed meanwhile.

**Cost.** In a small cluster, the check after the replacement of a disk on the (m + 1)th server waits for `repair_delay`, or for `drain disk`.
Tests that swap that many disks required a passing check between swaps. They now tolerate this one problem.

**Tests.** `TestPutIsRefusedWhileRemountWouldHideIt`.
