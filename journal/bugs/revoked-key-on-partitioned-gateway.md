# `key revoke` succeeded while nodes still accepted the key

**Found by** the tester of known issues, a model (`revoked_key_on_partitioned_gateway`, `revoked_key_on_partitioned_storage`). Behind a partition from the
control group, the key read, overwrote and deleted 60 s after the command had exited with 0.

**Cause.** Nodes check keys against their cached maps, and the command waited for none of them. A node also saved its map only every 10 s,
so a crash could make it forget a revocation.

**Fix.** A node saves a map with a revocation at once. Its heartbeats carry `enforced_epoch`: the lower of the epoch that it has saved and
the epoch for which it has closed connections. The command polls the status until every node that is not removed reports the revocation's epoch.
Otherwise it exits with 5 and names the others.

**Safety.** A node's map and its saved map only advance, so a confirmation stays true however old it is. Silence never confirms. A node that
registers after the last poll saves a later map before its registration ends.

**What remains.** The key still works on the named nodes until they are reconnected or stopped. A node cannot tell a partition from an outage of
the control group, during which it must serve. Leases on keys were rejected for that reason. The command cannot wait for a process that the map does not list.

**Cost.** The command takes about a second. It exits with 5 while any node is down or older than v0.4.0, and when it revokes its own key.
Each node writes its map once more per revocation. Heartbeats and the status have one more field.

**Tests.** `TestKeyRevokeFailsUntilEveryNodeConfirms`, `TestRevocationNamesPartitionedNodes`, `TestConfirmedRevocationSurvivesPowerLossBehindPartition`,
`TestRevocationWaitsUntilNodeHasSavedIt`, `TestRevocationDoesNotWaitForDrainedNode`.
