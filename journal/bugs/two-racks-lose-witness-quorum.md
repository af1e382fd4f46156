# The loss of one of two racks stopped every call

A known issue of v0.5.0, which took it for impossible to fix. A model that compared the manual with the promises reopened it, since v0.4.0 served.

**Symptom.** With 2+2, `max_fragments_per_rack = 2` and two racks of four storage servers, the loss of the rack with the metadata minority failed 60 of 60 reads.

**Cause.** No quorum survives the loss of *either* of two racks, so the witnesses were spread evenly, and survived neither. With four or more metadata servers,
the groups also had their majorities in different racks.

**Fix.** One rack or zone is [primary](../../docs/internals/witnesses.md#two-racks-or-zones). It gets a quorum of the witnesses and the majority of every group.
`init` and `status` name it, and a drain or a setting that ends the survival of the other one needs `--force`.

**Safety.** Only the choice of members and replicas has changed. The sizes, the quorums and the joint changes are as before, so the models are too.

**Cost.**

- No request is added, for any number of clients and shards. The balancer and the choice of witnesses each pass over the servers once more.
- With m + 2 storage machines in the primary rack, the group has 2m + 2 members, and tolerates m failures instead of m + 1.
- With equally many metadata servers in both racks and three replicas, those of the primary rack have twice as many replicas. Leaders stay even.
- If the primary rack is destroyed, the state of a whole quorum is lost. A survivor that restarts before the emptied witnesses are complete then needs `accept_emptied_witnesses`.

**Rejected.** Deriving the primary domain from the present replicas would let an outage move it. It depends only on the labels of the servers in service.

**Tests.** `TestReadsSurviveTheLossOfTheSecondaryDomain`, `TestOldDisksInThePrimaryDomainLoseNoCommit`, `TestRecoveryAfterThePrimaryDomainIsDestroyed`,
`TestQuorumsFollowThePrimaryDomainAfterADrain`, `TestInitNamesWhatStopsTheCluster`. On processes, 0 of 60 reads failed with 3 and with 6 metadata servers.

[The cases that remain](../witness-limits.md) each have a proof.
