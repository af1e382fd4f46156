# Placing leaders and replicas by load

Under `peak` one shard takes about 14% of the requests, and its leader also kept an equal share of the other shards.
The rules are in `docs/internals/formats/control.md`.

## Leaders

A planner that used its live measurements would follow noise, and a new control leader, which has none, would undo the placement.
So the map holds the rates, the placement is a function of the map, and the rates change only for a clear gain. Light groups move first,
so the hot one normally stays. Forwarded lookups count toward their shard; otherwise routes and placement would react to each other.

In the planner's model, with 256 shards and three assignments of keys, the busiest server that leads several shards has this multiple of the mean:

| Servers | By count | By load | Groups changed |
|---|---|---|---|
| 8 | 1.77, 1.63, 1.76 | 1.12, 1.11, 1.21 | 73 to 100 |
| 32 | 4.42, 4.42, 4.80 | 1.34, 1.02, 1.05 | 79 to 87 |

At 32 servers the hottest shard alone is 3.8 times the mean. Placement cannot lower that; forwarded lookups do.

With 8 real servers and no forwarding (the method of `raft-packets.md`), the busiest had 1.55 to 1.58 times the mean packets in six runs.
About 20 s into the load it had 1.16, 1.42, 1.14 and 1.13. The second run started late, so its sample probably preceded the move.
About 33 of 65 groups changed in one epoch, in the three runs that logged it, and no operation failed.

## Replicas

Leaders move only within a group's servers, and packets grow with a server's peers. One mechanism serves both: two followers
exchange servers. It changes no count and no leader, so it cannot oscillate against the other rules. It copies data, so it waits for
2 minutes of load. Genesis was left alone, since servers of two releases must compute the same one. In the model, with 32 servers:

| Cluster | Most peers of a server, before | After | Replicas moved |
|---|---|---|---|
| genesis without racks | 4 | 4 to 5 | 0 |
| one server replaced | 25 | 9 to 10 | 46 to 62 |
| grown from 3 servers | 19 | 9 | 224 to 264 |
| genesis in 3 racks | 20 | 10 to 11 | 324 to 388 |

In one of those 12 cases, leaders alone left a server at 2.15 times the mean; exchanges brought it to 1.22.

The first cost was only the sum of the links' square roots. It left an added server with 22 peers, because each exchange passed as many
links to another server as it removed. A quadratic penalty for each server's excess peers gives 14 there.

## Slow servers

A server paused for 280 ms in every 300 stays within the 400 ms timeout, so it kept leading. Each server now reports its log write time
plus the round trip to its nearest peer: if even that one is long, the cause is local. One figure thus covers pauses, a slow disk and a slow link.
The threshold is relative to the median, because every machine of a congested cluster has delays of 100 ms.

With `SIGSTOP` on the control leader of three servers, the p99 was about 285 ms for 17 to 18 s, and then the slowest operation took 5 to 12 ms (two runs).

In that version the control leader alone counted 8 delayed heartbeats. A paused control leader loses and regains its group, which divided the count
among leaders: 2 of 40 simulations took over 20 s. Each server now reports the median of its last 9 samples, and the leader counts 4.
That left 2 of 150. A slow server sees its peers flap, so it now hands over without waiting 3 s for a stable successor.
Then none of 420 did.

## Group counts

After a power loss and a restart under load, one of three servers led 168 of 257 groups. Its load was right: light groups move first, so it had received
all of them. But it would get two thirds of the requests as soon as other keys were hot. The placement's cost now includes the squared group counts.

| Weight of the counts | Groups of the returned server, three assignments | Busiest of 32 servers, times the mean |
|---|---|---|
| 0 | 162 to 165 | 1.34 |
| 1/16 (kept) | 115 to 116 | 1.39 |
| 1/8 | 102 to 105 | 1.45 |
| 1/4 | 94 to 96 | 1.43 |

## Few peers from genesis

The exchanges of replicas were [later removed](metadata-mechanisms.md). Instead, genesis breaks ties in favor of servers that already share a group.
The reason above for leaving genesis alone was wrong: only the coordinator computes it.
Mean Raft peers of a server, in the planner's model:

| Servers per rack | Replicas | Before | Ties only (kept) | A new link costs as much as a replica |
|---|---|---|---|---|
| 11, 11, 10 | 3 | 21 | 7 | 4 |
| 9, 8, 7 | 3 | 13 | 8 | 6 |
| 11, 11, 10 | 5 | 15 | 13 | 16 |
| 9, 8, 7 | 5 | 14 | 16 | 15 |
| 7, 7, 6, 6, 6 | 5 | 22 | 17 | 13 |

The last rule left unequal replica counts, which the planner would then move. Five replicas gain little, and a server that is added later still gets 20 or more peers.
