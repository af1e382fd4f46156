# A leader without the generation lease kept its shards

Found by a tester, a model.

**Symptom.** One metadata server was cut off from a second one and from five of eight storage servers. It lost its generation lease and refused every
request, but kept its leaderships through the third. The other two had leases and a majority.

**Cause.** Raft knew nothing of the lease.

**Fix.** From revision 4, a host that has lacked its lease for 0.5 s says so in each batch. It transfers each leadership to a healthy voter that has one, and
campaigns after the other voters. A leader that can serve transfers nothing to it, although the map may prefer it.

**Rejected.** The existing refusal of leadership, for a hung disk, also stops campaigns. All servers can lack the lease together, as at a start, and the control group
then needs a leader for the commands that end the outage. So this is a preference. A mark in the map would need the control group, which the same fault can affect.

**Safety.** Only the choice of a transfer's target and the order of campaigns change. Raft's rules and the lease's check on each request do not.

**Cost.** One read of the lease per tick and one bit per batch, at any size.

**Tests.** `TestServerWithoutGenerationLeaseLeadsNoShard`, `TestLeadershipsMoveToTheOnlyLeaseHolderAndStay`, `TestLeaseHolderCampaignsFirst`,
`TestGroupWithoutLeaseHolderKeepsAndElectsLeaders`.
