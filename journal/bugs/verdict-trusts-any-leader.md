# The verdict was healthy while calls failed, and an outage while they succeeded

Found by a tester, which was a model.

**Healthy in an outage.** With hung disks on all metadata servers, every put failed. With one replica whose server reached no witness, every call to its shards failed. `status --wait` passed in both cases.
The verdict took any shard with a leader to serve. A hang reached it only through a commit of the control group, which hung too, and no heartbeat carried the generation lease.

A heartbeat now says whether the store is verified and the lease is held, and the status passes these on with the hang. `findShardOutage` decides for each shard whether its leader and a majority can serve.
It also covers two cases with a replica that is down: another one is unverified, or too few witnesses can save. Servers of v0.5.0 send no such flags, and count as before.

**An outage after a failed link.** The control leader polled a metadata server only directly, and took a failure for that server's silence, although its heartbeats came through a tunnel.
If the direct poll fails or takes 0.2 s, and the heartbeats still arrive, the leader now polls through tunnels as well. Reusing the latest heartbeat was rejected: it would hide a server that was killed a moment ago from a maintenance.

Tests: `TestVerdictIsOutageWhileMostMetadataDisksHang`, `TestVerdictIsOutageWhileASoleVoterLacksItsLease`, `TestUnwritableWitnessesCountTowardNoQuorum`, `TestFailedLinkOfTheControlLeaderIsNoOutage`.
Scripts: `healthy_while_metadata_disks_hang`, `healthy_while_sole_voter_lacks_lease`, `link_failure_reports_outage`.

A reviewer, which was a model, has read this fix and found one gap. `status --wait` passed while too few witnesses could save their state, so the next step of a rolling restart stopped all puts.
It now fails then, unless a disk is full before the confirmation of a recovery. `TestUnwritableWitnessesCountTowardNoQuorum` covers it.

A second reviewer (a model) has read that change. It found no defect.
