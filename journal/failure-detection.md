# Failure detection and replica balancing

## Silence is weak evidence

Heartbeats stay in the control leader's memory, so an idle cluster's epoch does not change. Three cases make silence misleading:

| Case | Rule |
|---|---|
| A new leader has heard nothing yet | Silence counts from its election. It leaves `is_down` and lost states alone until a heartbeat arrives, so a failover flaps nothing. The price: each failover restarts `repair_delay`. |
| The leader's process was paused | A gap of over 2 s between planning steps starts a new grace period. The planner therefore never waits for its own commit, or a slow log would look like a pause and disable detection. |
| The leader reaches its Raft peers but no storage server | Nothing becomes lost while over half of the storage servers are silent. |

The first version lacked the third rule. In a simulated partition, all 4 disks were lost after `repair_delay`, although clients could reach every server, and a lost disk receives no new fragment.

## Status must not lag

Scripts restart a server and wait for `under_replicated_shard_count` to be 0 before they stop the next one. Computed from the periodic heartbeats, the count is up to a second old: right after a kill it was 0 of 5 groups in `TestKilledOrEmptiedServerShowsInTheNextStatus`. `GET_STATUS` now asks each metadata server for a heartbeat and compares its store ID, which gives 5 of 5. It costs one call per metadata server, and up to 1 s while one is silent but not yet marked down. The Prometheus gauges still use the periodic heartbeats.

Every replica move used to count, so adding a server could raise the alert and block an upgrade's check, although each group had all its voters. A move for balance
now counts only if a server is down, or if neither its source nor its target is a caught-up voter; `/readyz` of the target ignores it too. Counting any three healthy voters
would be wrong: in the joint configuration, source and target are in different majorities. A drain still counts, since the operator stops that server next.

## Moving a replica

Marking the old replica as leaving in the epoch that adds the new one is right for a broken replica. For a move that only improves balance it is a trap: if the new server dies, the change cannot end, and the old server cannot be chosen again because it still hosts the leaving replica. Taking the mark back would reuse a Raft ID that may already have been removed. So such a move first adds a fourth member, and marks one as leaving when all four are healthy. That was later reversed; see `raft-membership.md`.

A leaving replica is dropped only when the leader reports a configuration of the group's present epoch without it. Absence alone is not enough: a leader with an older map may be about to add it.

With at most 8 unfinished moves, growing from 3 to 6 servers with 257 groups moved 384 replicas in 145 planning steps of the test model, and left replica counts within one of each other. No replica needed to move twice: 384 is the minimum.

## A wrong test model

The property test reported a group losing its quorum. Its model of Raft promoted the learner and then removed leaving voters one by one in list order, which can remove a live voter before a dead one. `multiraft` replaces the voters in one joint change. The model now does the same, but without `multiraft`'s own quorum check, so the planner alone must still keep a majority.
