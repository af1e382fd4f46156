# The loss of one of two racks stopped every call

A known issue of v0.5.0, which took it for impossible to fix. A model that compared the manual with the promises reopened it, since v0.4.0 served.

**Symptom.** With 2+2, `max_fragments_per_rack = 2` and two racks of four storage servers, the loss of the rack with the metadata minority failed 60 of 60 reads.

**Cause.** No quorum survives the loss of *either* of two racks, so the witnesses were spread evenly, and survived neither. With four or more metadata servers,
the groups also had their majorities in different racks.

**Fix.** One rack or zone is [primary](../../docs/internals/witnesses.md#two-racks-or-zones). It gets a quorum of the witnesses and the majority of every group.
`init` and `status` name it, and a drain or a setting that ends the survival of the other one needs `--force`.

Where the metadata majority survives the loss of either rack, the group has a [half quorum](../../docs/internals/witnesses.md#the-half-quorum) instead, and so survives it too.
The first proof of impossibility had missed that: an old disk needs a restart, so servers that keep running may use either rack.

**Safety.** The primary domain changes only the choice of members and replicas.

A half quorum has n/2 members, and its majority quorum n/2 + 2. No argument needs two basic quorums to intersect, as groups of 2m members already show:

| A basic quorum | Meets the majority quorum of |
|---|---|
| records a count, or confirms a sole voter's read | the fence of that store, and each seal |
| saves term starts or a map | the survey of `recover`, and each seal |
| renews the lease, admits a delete or answers a starting server | each ballot, and each seal |

Each pair shares two members, so one may be an old copy, as before. The flag is part of the group, and changes only through a joint group. A drain omits no dead member of such a group,
since the rest would then share only one. `witness_change.pml` has the three new transitions, and a counterexample for n/2 + 1.
A `recover` of v0.5.0 would use n/2 + 1, which is unsafe if a witness is an old copy, so upgraded servers refuse its survey.
It still runs if no upgraded server with a map answers.

**Cost.**

- No request is added, for any number of clients and shards. The balancer and the choice of witnesses each pass over the servers once more.
- With m + 2 storage machines in the primary rack, the group has 2m + 2 members, and tolerates m failures instead of m + 1.
- With equally many metadata servers in both racks and three replicas, those of the primary rack have twice as many replicas. Leaders stay even.
- With a half quorum and a rack down, a restarted metadata server is not ready, and the members cannot change. `recover` needs all but m of 2m + 4 members, one more than before.
- If the primary rack is destroyed, the state of a whole quorum is lost. A survivor that restarts before the emptied witnesses are complete then needs `accept_emptied_witnesses`.

**Rejected.** Deriving the primary domain from the present replicas would let an outage move it. It depends only on the labels of the servers in service.

**Tests.** `TestReadsSurviveTheLossOfTheSecondaryDomain`, `TestOldDisksInThePrimaryDomainLoseNoCommit`, `TestRecoveryAfterThePrimaryDomainIsDestroyed`,
`TestReadsSurviveTheLossOfEitherOfTwoStorageDomains`, `TestReadsSurviveTheGradualLossOfEitherOfTwoRacks`, `TestHalfQuorumAndOneOldWitnessPassNoOldDisk`, `TestRecoveryNeedsBothRacksOfAHalfQuorum`,
`TestQuorumsFollowThePrimaryDomainAfterADrain`, `TestInitNamesWhatStopsTheCluster`. On processes, 0 of 60 reads failed with 3 and with 6 metadata servers in the two racks, and with 3 in three racks.

[The cases that remain](../witness-limits.md) each have a proof.

**Review.** A reviewer (a model) has checked every use of a basic quorum, and found none that needs two of them to intersect. On processes, partitions under load, an old metadata
server beside an old witness, and an upgrade from v0.5.0 gave no stale read and lost no put. With six metadata servers in two racks, the upgrade raised the primary rack from 19 to 26 of 39 replicas. Two defects were fixed:

- The `recover` of v0.5.0 completed with five of eight witnesses. See `TestHalfQuorumRefusesTheSurveyOfRevision4`.
- A zone with only metadata servers counted toward the zones that a stripe needs. So 4+2 in two storage zones got a half quorum, which tolerates fewer failures, although its stripes
  survive neither zone's loss. See `TestMetadataZoneDoesNotMakeAStripeSurviveAZone`.

Another model has read both fixes, and found no defect. It restored the four layouts that `-short` had skipped.
