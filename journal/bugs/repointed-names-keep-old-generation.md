# Replacements with the old host names pass the check for running servers

Found by the tester of the metadata fixes, a model.

**Symptom.** All metadata servers are cut off together, and their host names resolve to empty replacements only outside the partition. The operator skips step 1 of the procedure, and
does not stop them. `recover` succeeds without `--lost-servers-are-stopped`. The old servers go on returning stale versions and acknowledging puts.

**Cause.** [The check](isolated-servers-renew-each-other.md) takes any answer at an old address as proof that the old servers' polls reach a server of the recovery.
An address can lead to different servers on the two sides of a partition.

**Why it stayed in v0.4.0.** `recover` gets the same answers here as in an ordinary restore onto emptied servers, so no check in it can refuse only this case. These options were examined, and none was built:

| Option | Cost |
|---|---|
| Count only a server with the store ID that the map lists | Every restore of all metadata servers at their old addresses is refused without the flag. That is the documented procedure, and `TestRecoverFromOldBackup`. The flag only repeats step 1, so a runbook would always pass it. |
| Refuse only for host names | The same, wherever the inventory has names. It misses an IP address that moves. |
| Drop the renewal by peers | It closes the bug and keeps the restore. But no call succeeds while most storage servers are silent, even with all metadata servers up, which widens [another open bug](lease-refuses-reads.md). |

**Fix.** The third option, with a [witness group](../witness-group.md) that makes its cost small. `recover` now always waits for the lease, since an answer at every address proves nothing.

**Tests.** `TestMetadataServersThatReachOnlyEachOtherLoseTheLease` and `TestRecoveryOutlastsLeaseOfMetadataServersThatAreCutOffTogether` replace the scenario on real processes.
