# Zones, and the choice of witnesses

**Problem.** With one of three rooms off, 77% of gets failed and 24 shards had no leader: nothing above the rack was spread. [The manual](../docs/operations/zones.md) has the rules and the safety argument.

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

A hedge after 10 ms that left its zone would make a healthy cluster unable to survive that zone's loss. So it waits 0.3 s more, unless the client [knows the zone as silent](#a-silent-zone).
On a machine at a load average above 200, where p99 was over 1 s without any fault, a few stripes were concentrated at every poll for a minute. The status said so, which is the intended failure.

## The witnesses

`chooseWitnesses` had four corrections, each of which ordered liveness and failure domains differently. The plan was to choose from the labels alone, and to exchange a member only within its domain.
That would undo one of those corrections: with 2 of 8 members in a domain that is down and a quorum of 5, the group survives one further failure, and a new stripe m = 2.

Both goals fit in a larger group. With n members, n/2 − 1 may be down. Two domains of n/2 − 1 and two members in the one that is down leave n/2 − 3 further failures, which is m for n = 2m + 6.
So the rule is now a ranking of groups. For each size and level, the limits per domain are nested, and a greedy choice is optimal. A property test compares the result with every subset of up to 13 servers.
A choice among 1,000 servers takes 2 ms on a loaded machine. With one server down, that is the whole cost, apart from the transfer that replaces a member.

It ends the outage in which a rack failed just after another had returned or during its maintenance, if the two that stayed up have m + 2 machines each. With two domains no quorum can survive the loss of either, so [one is primary](bugs/two-racks-lose-witness-quorum.md).

## What failed

- The first measurement used objects of 64 KiB, which are 2+3 stripes. They fit in two zones, so no stripe was concentrated and the run showed nothing about puts. `manyservers` now has `--object-size`.
- The first spreader searched all disks for each stripe of an earlier coding that no zones can hold, in every pass. It now compares the coding with the zones first.
- At first every put waited those 0.3 s until the map had the zone as down. With 45 servers that took at most 1.1 s, because a client soon knows each silent server. With 999 on an idle machine, the longest operation took 5.1, 5.0 and 6.1 s,
  and 44, 124 and 214 of 28,000 were refused as overloaded: the client's admission window takes a latency above 150 ms for congestion. A client now remembers the silent zone until it answers (`TestLargeSilentZoneFailsNoPut`).
- That fix ended the refusals, and p99 fell from 2.2, 2.1 and 2.4 s to 0.46, 1.56 and 0.41 s, in shorter runs on a host that was contended in the last two. The longest operation still took 5.2, 4.4 and 4.0 s.
  The [next section](#a-silent-zone) has the causes.

## A silent zone

The longest operation took about as long as the map needed to mark the zone down. The suspects were the limit of k+m hedges, dials, and the witnesses and leaders in that zone. All three were wrong: a failover took 0.45 s in each simulation.
A simulation that paused 100 or 200 storage servers at one instant showed no delay above 0.53 s. It lacked two things.

**A real outage has a start.** With the pauses spread over 0.1 s, traces showed single puts that stayed in `write_fragments` for 2.2 s. The zone had stored one of their fragments, and that answer exempted it for the rest of the put.
It was the only zone below its limit, so each hedge returned to it. An answer now discounts only the writes that had started by then (`TestPutLeavesAZoneThatFailsAfterItsFirstAnswer`). The same holds for a rack.

**Real servers differ in latency.** Every get hedged two or three fragments, and every put three. A hedge is refunded only when its operation ends, so operations queued for the budget, and the admission windows shrank.
The memory of a silent zone served only puts, and spared them only the wait, not the hedges. It had been fixed once already, so `zoneMonitor` replaces it: one state for reads and writes, which any answer ends.

Longest operation in three runs of simulated time, in seconds, with the first fix in both. 300 storage servers, 6+3, two clients with 125 operations a second each, and an exponentially distributed delay to each server:

| Mean delay; longest dial | Each operation hedges | The client avoids the zone |
|---|---|---|
| 5 ms; 30 ms | 1.5; 1.2; 1.6 | 0.52; 0.49; 0.53 |
| 30 ms; 100 ms | 4.8; 4.4; 5.5 | 1.1; 1.5; 1.0 |

- Reads avoid the zone after 0.1 s, which is below the admission windows' 0.15 s, and after the first probe. A wrong verdict costs them only a decoding.
- It would cost a put a concentrated stripe, so puts also need one that has waited 0.3 s for that zone alone.
- Probes are requests of their own. As a probe, a put takes 0.3 s, and a get is hedged and cancelled before a distant zone can answer.
- Exempting such hedges from the budget was not built, for [the earlier reason](hedging.md#third-design-one-budget-without-a-bypass), and since each operation would still take two rounds.

With 999 processes on an idle machine, one run without either fix confirmed the first cause: a put from the outage's first second spent 3.99 s in `write_fragments`. [The manual](../docs/operations/zones.md#measurements) has three runs with both.
They were not measured apart there. The cluster was healthy 18 s after the zone's return, against 8 s in that run, which had no earlier phase. That difference was not analysed.

**Safety.** The monitor only orders the sources of a read, and restricts the first tries of a pick. A read still asks every fragment before it fails, and the last try of a pick avoids nothing. The leader validates and marks each stripe as before.

**Cost at 1,000 servers with one down.** Its late request starts a silence, which the next answer from its zone ends. A client without one for 50 ms sends one probe. With a silent zone, each active client sends two a second.

**450 servers on 8 cores** cannot carry 1,000 operations a second: without a fault, p99 was 2.1 s, and the longest operation waited for admission. With a paused zone, before the monitor, 65% were refused as overloaded.
With 270 servers and 250 operations a second on those cores, the longest took 1.4 s. Both are single runs on a loaded machine.

## Review

A model that had not written the code read it with the manual's argument, and tested it on processes. The argument for the marks holds: every entry that changes a stripe's disks has a verdict and passes the fence.
The marks are rows of the shard, and a restore of all groups kept its 33. A recovery of the control group could lose a map that had ended the rule, and so skip the next scan; it now renews `zone_epoch`. That was found by reading, and has only a unit test.
Under random faults and changes of the settings, the tester caused the loss that `status` called survivable 92 times, and every object stayed readable. An upgrade from v0.4.0 spread its stripes, as did a third zone; maintenance and drains behaved as described.
Directed tests found `status` wrong for [a rack in two zones](bugs/rack-in-two-zones.md), and a client that [never returned to a distant zone](bugs/distant-zone-stays-silent.md). Both are fixed.
It found no defect in the choice of witnesses. It did not check full disks, disk classes, partial partitions, or any cluster above 22 nodes.

A second model reviewed those fixes by reading, and found no defect in the three for zones. A renewed `zone_epoch` only adds a scan, and the test for a rack in two zones only turns a `yes` into a `no`.
The probe of a silent zone decides only how long a put waits, since the leader marks each concentrated stripe. [Its two finds](online-settings.md#review) concern the settings.

A third model read the zone monitor, and found no defect: it only orders sources and restricts first picks, and its probes end 2 s after their last use. It ran no test of its own.
