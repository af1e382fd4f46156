# A revoked key and a removed rule returned after a restore

The tester of clocks and procedures, a model, revoked a key, removed a lifecycle rule, killed all nodes, and restored an earlier backup. Both were back.

**Cause.** A restore takes the latest cached map, but the nodes saved it up to 15 s after the acknowledgement.

**Fix.** A [revocation](revoked-key-on-partitioned-gateway.md) waits until the nodes have saved it. A bucket update is acknowledged only once half of the
storage servers have saved the map.

**Safety argument.** A recovery surveys a majority of the storage servers, which intersects any half, and starts from the latest map. A server whose
map has a later recovery of the control group does not count, since that map may lack the change. A storage server that loses its data directory loses its copy.

**Cost.** Each bucket update waits for a file write on those servers. While most are down, it takes effect but reports an unknown outcome.

**Tests.** `TestRemovedLifecycleRuleSurvivesPowerLossAndRestore`, `TestBucketUpdateIsNotAcknowledgedWhileMostStorageServersAreDown`.
