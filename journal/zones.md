# Zones, and the choice of witnesses

**Problem.** With one of three rooms off, 77% of gets failed and 24 shards had no leader: nothing above the rack was spread. [The manual](../docs/zones.md) has the rules and the safety argument.

## The rule for stripes

A limit per zone cannot refuse commits as the rack's does, because puts must continue while a zone is down. So something must remember the stripes that exceed it. These options were weighed, and only the last was built.

| Option | Why not |
|---|---|
| Scan a shard after each outage and election | A scan takes about 1 µs per stripe, so 43 s for a shard of 43 million. A client that alone is cut off from a zone causes no event in the map. |
| Record the earliest time of such a commit | One old stripe that cannot move keeps the whole range open, and the count is unknown until a scan. |
| Treat the zone's disks as lost | The index by disk finds stripes that have a fragment there, and these have none. |
| A mark for each stripe, set by the entry that places its fragments | Chosen. The count is exact at every commit, and a shard without marks pays nothing. |

With a coding that does not fit, such as 8+3 in three zones, every stripe would have a mark. `zone_epoch` is therefore 0 unless the coding fits. Lost disks count for that, or an outage would end the rule when it is needed.

The picker's limit is m, raised until the usable zones hold the stripe: 5 for 6+3 in two zones. With a fixed limit, the last three fragments of each put during an outage would each search all disks.
The lowest possible limit was rejected too: with five zones it is 2, which gives a tiny zone a fragment of every stripe.

A hedge after 10 ms that left its zone would make a healthy cluster unable to survive that zone's loss. So it waits 0.3 s more, unless the client has just waited for that zone.
On a machine at a load average above 200, where p99 was over 1 s without any fault, a few stripes were concentrated at every poll for a minute. The status said so, which is the intended failure.

## The witnesses

`chooseWitnesses` had four corrections, each of which ordered liveness and failure domains differently. The plan was to choose from the labels alone, and to exchange a member only within its domain.
That would undo one of those corrections: with 2 of 8 members in a domain that is down and a quorum of 5, the group survives one further failure, and a new stripe m = 2.

Both goals fit in a larger group. With n members, n/2 − 1 may be down. Two domains of n/2 − 1 and two members in the one that is down leave n/2 − 3 further failures, which is m for n = 2m + 6.
So the rule is now a ranking of groups. For each size and level, the limits per domain are nested, and a greedy choice is optimal. A property test compares the result with every subset of up to 13 servers.
A choice among 1,000 servers takes 2 ms on a loaded machine. With one server down, that is the whole cost, apart from the transfer that replaces a member.

It ends the outage in which a rack failed just after another had returned or during its maintenance, if the two that stayed up have m + 2 machines each. With two domains no quorum can survive the loss of either.

## What failed

- The first measurement used objects of 64 KiB, which are 2+3 stripes. They fit in two zones, so no stripe was concentrated and the run showed nothing about puts. `manyservers` now has `--object-size`.
- The first spreader searched all disks for each stripe of an earlier coding that no zones can hold, in every pass. It now compares the coding with the zones first.
- At first every put waited those 0.3 s until the map had the zone as down. With 45 servers that took at most 1.1 s, because a client soon knows each silent server. With 999 on an idle machine, the longest operation took 5.1, 5.0 and 6.1 s,
  and 44, 124 and 214 of 28,000 were refused as overloaded: the client's admission window takes a latency above 150 ms for congestion. A client now remembers the silent zone until it answers (`TestLargeSilentZoneFailsNoPut`).
- That fix ended the refusals, and p99 fell from 2.2, 2.1 and 2.4 s to 0.46, 1.56 and 0.41 s, in shorter runs on a host that was contended in the last two. The longest operation still took 5.2, 4.4 and 4.0 s.
  That is about the time until the map has the zone as down, so some operation still waits for the map. It is not known whether it is a get or a put. A stripe's limit of k+m hedges and the hedge budget are the first suspects.
  The figures for a killed zone, and those with 45 servers, are from before the fix. A run with 450 servers on 8 loaded cores failed two thirds of its operations; it was already slow without a fault, and was not analysed.

## Review

A model that had not written the code read it with the manual's argument, and tested it on processes. The argument for the marks holds: every entry that changes a stripe's disks has a verdict and passes the fence.
The marks are rows of the shard, and a restore of all groups kept its 33. A recovery of the control group could lose a map that had ended the rule, and so skip the next scan; it now renews `zone_epoch`. That was found by reading, and has only a unit test.
Under random faults and changes of the settings, the tester caused the loss that `status` called survivable 92 times, and every object stayed readable. An upgrade from v0.4.0 spread its stripes, as did a third zone; maintenance and drains behaved as described.
Directed tests found `status` wrong for [a rack in two zones](bugs/rack-in-two-zones.md), and a client that [never returned to a distant zone](bugs/distant-zone-stays-silent.md). Both are fixed.
It found no defect in the choice of witnesses. It did not check full disks, disk classes, partial partitions, or any cluster above 22 nodes.
