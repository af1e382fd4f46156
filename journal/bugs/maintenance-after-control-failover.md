# `maintenance start` ignored a lost server after a control failover

Found by the tester of the operator's tools, a model.

**Symptom.** The command was accepted by a new control leader while a server was being rebuilt, and 105 of 600 objects became unreadable.

**Cause.** Missing reports counted as 0 degraded stripes, so the lost disks were taken for unreferenced.

**Fix.** A lost disk is left out only if every shard has a current count of 0; the check of a drain uses the same list. The command polls the servers first, counts one that does not answer as unavailable, and fails as unavailable while a shard has not reported.

**Cost.** The command takes up to 1 s longer, and needs `--force` while a shard has no leader.

**Tests.** `TestMaintenanceCountsLostServerAfterControlFailover`, `TestMaintenanceCountsServerThatHasJustDied`.
