# Membership changes

## Problem

A review of `9c4cb00` found three faults in replica moves. The fault tests had moved replicas, but never dropped a chosen
message, and every server that they stopped came back.

| Fault | Cause |
|---|---|
| Two leaders, and lost writes | The lagging commit index let one append carry the joint and the leave-joint entry without committing the first. Its receiver campaigned two configurations behind. |
| No leader for good: the learner has the longest log | It does not know of its promotion, so it does not campaign, and it refuses its vote to the shorter logs. |
| No leader for good: the removed replica has the longest log | It knows of its removal, so it does not campaign. The others do not, and need its vote. |

All three follow from one design choice of etcd raft: a configuration takes effect when it is applied, not when it is
appended. So the commit index is part of the quorum rule. The wrong guess behind the first fault was that a lower commit
index is always safe, as it is in the Raft paper, and that one heartbeat after each change was enough.

## Options

| Option | Verdict |
|---|---|
| Single-step changes | Not built. They need the same bound on the commit index. They keep the second fault: after {1,2,3} becomes {1,2,3,4} and 1 is lost, 2 needs the votes of 3 and 4, and 4 may have the longest log and not know of its promotion. They pass through four voters, which stop when the old and the new replica share a rack or a server that fails. And clusters that are already joint would need the old code too. |
| Activate a configuration when it is appended | Not built. It removes the cause, but needs a fork of the library, and old and new replicas would count different quorums during an upgrade. |
| A new message in which leaderless replicas exchange commit indexes | Not built. It needs revision 1, which a control group without a leader cannot reach. |
| Joint consensus, with the commit position in election messages (kept) | It uses two fields that the library ignores, so it works beside old replicas and frees a group that is already stuck. |

Why a leader is always elected: take the latest configuration that a survivor knows to be committed, and its surviving voter
with the most recent log. That voter holds the entry, so it is at most one configuration behind. If the survivor that knows
is a voter, it campaigns, and its request tells the other. If it was removed, the other campaigns, and the response tells it.

An append now always commits the last configuration change. A receiver also infers it, since a log with two changes proves
that the first is committed. That covers logs written by v0.1.0, and its leaders during an upgrade.

## Tests

`TestMoveFinishesFromEveryState` writes combinations of log length and commit index straight into the stores, one group
for each, and starts them without the lost replicas. By default it samples 150 for each move and set of lost replicas.
With `-move-states 1000000` it draws until 100,000 draws bring nothing new. That gave 236,575 states for one replica, and for
three with a server lost; all finished their move.

It found a fourth case. The leaving replica can be elected with the leave-joint entry in its log. It commits the entry and
steps down without a message, and its followers, whose peer is alive, wait for the library's timeout of 2 to 4 s. It now
sends `MsgTimeoutNow` to the voter with the longest log.

In one run of `TestMoveSurvivesCrashAtEveryStep`, all groups had a leader at most 755 ms after the crash. That is above
the usual failover time, because one campaign is spent on learning the commit index.

## The stall when the leader's replica moves

The leader transferred the leadership as soon as it had applied the joint entry. The successor had not, so the library
ignored `MsgTimeoutNow`, and the leader refused proposals until the transfer timed out after 500 ms. The successor now holds the
message until it has applied the change. `TestMovingTheLeaderDoesNotStallWrites` bounds each write at 25 network delays.

## Moves for balance

They added a fourth voter, and removed another once the control group had seen it healthy, so that a move could be
abandoned. With three racks the new and the old replica share one, so for a second or two its loss would have stopped the shard.

The first attempt gave the source a second, revocable mark in the map. Run for thousands of cases, the planner's random
test then found two stuck groups. One did not involve the mark: a lost server returned, its successor failed, and no other
server could take the replica, because a leaving replica could never be a member again. Raft needs no such rule, since the
replica keeps its log and vote while the map lists it. Without the rule the second mark is needless too: a move for balance
is now an exchange like a repair, and a leaving replica is reinstated if its successor fails.

With one replica, a move needs both servers for a moment. No protocol between two servers can tolerate the loss of either.
