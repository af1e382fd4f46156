# A change of the replica count did not survive the loss of a zone

Found by the tester of zones and settings, a model. With metadata servers in three zones, it killed one zone within a second of `settings --replica-count`. In 3 of 8 tries, up to 4 of 13 groups had no leader until the zone returned.

**Cause.** Each plan added or removed one member, so a group between three and five had four voters. Two of them share a zone, and the other two are no majority.
While two replicas were leaving, `status` also counted five voters.

**Fix.** One plan adds or removes both, so the group makes one joint change. None of the same 8 tries then lost a leader. `status` takes the lower tolerance of the voters before and after a change.

**Cost.** A group receives two snapshots at once. It still stays at four voters while only four metadata servers are available.

**Tests.** `TestReplicaCountChangeKeepsAMajorityWithoutAnyRack`, `TestLeavingReplicasDoNotRaiseTheTolerance`.
