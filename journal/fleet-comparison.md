# The fleet's tail: three releases on the same machines

## Questions

One machine cannot answer these, because all its processes stall together and its round trip is 50 µs. The eighth cluster is the smallest with the peak's load on each server.

1. Is the p99 of [v0.3.0 on the full cluster](full-fleet.md), four to five times the floor's, a regression since v0.2.0, or a property of those hosts?
2. What does it cost that a commit [waits for all voters](old-disks.md), where machines stall independently?
3. Do [claims](leadership-claims.md) lower the get p99 at the peak's rate?
4. With a metadata machine down, is the p99 at most twice the normal one, with no failed operation and no stall above 1 s?

## Method

One eighth cluster for 46 minutes, at 23,750 ops/s; runs of 30 s after 25 s of warm-up. No machine was excluded. The *floor beside* is `netfloor` at 1,000 ops/s during the run.
v0.2.0 has one access key, and the others one for each client. "Early" is `ed65dd2b` or a slightly later commit; "late" also has the write subsets, the handover from a degraded server
and the queue below. No run had an error or a violation. The median machine of a role had 2 to 32% of steal time, and single machines 70% for a whole run.

Alternation could not compare p99 values here: the floor alone, at the full rate, had 124, 120, 180, 512 and 110 ms for puts, and 97, 98, 168, 274 and 97 for gets.
So variants also ran **in pairs**: both at once on the same machines, each with half the rate and half the clients. Their timelines then agree second by second.

## The tail follows the hosts' steal time

| Put; get, ms | p50 | p99 | p99 of the floor beside | Median generator's p99 | Its floor |
|---|---|---|---|---|---|
| v0.2.0 | 30; 15 | 105; 76 | 61; 60 | 96; 70 | 60; 55 |
| | 28; 14 | 99; 75 | 71; 62 | 78; 55 | 59; 50 |
| | 25; 12 | 104; 77 | 71; 60 | 74; 49 | 59; 42 |
| v0.4.0 | 22; 12 | 71; 52 | 68; 59 | 59; 37 | 63; 53 |
| | 23; 13 | 144; 110 | 76; 73 | 142; 106 | 70; 67 |
| | 23; 12 | 74; 58 | 59; 56 | 56; 40 | 48; 39 |
| Early | 27; 8 | 84; 49 | 55; 45 | 65; 23 | 51; 34 |
| | 28; 8 | 153; 115 | 93; 84 | 68; 32 | 52; 47 |
| | 44; 13 | 204; 90 | 102; 105 | 196; 72 | 99; 98 |

Those three alternated. [Scale](../docs/reference/scale.md#thirty-servers) has three runs of the late build, when the hosts were busier. v0.4.0 is no worse than v0.2.0, so no regression explains the full cluster.

These are the medians of each second's p99, over 11 runs without a fault, pairs included. The first table omits seconds in which a metadata machine had 20% of steal time or more.

| The worst generator's steal time | Seconds | Put; get p99, ms | Of the median generator |
|---|---|---|---|
| under 30% | 20 | 59; 24 | 49; 17 |
| 30 to 45% | 44 | 79; 45 | 52; 17 |
| 45 to 60% | 45 | 178; 136 | 50; 17 |
| more | 37 | 569; 528 | 48; 18 |

| The worst metadata machine's | Seconds | Median generator's put; get p99, ms |
|---|---|---|
| under 15% | 109 | 48; 16 |
| 15 to 30% | 109 | 62; 23 |
| 30 to 45% | 97 | 95; 39 |
| more | 15 | 135; 68 |

**cpstore needs more of a machine than the floor does, so less steal time saturates it.** With the tunnels, a generator is 40% busy against 30%, a metadata machine 55% against 28%,
and a storage machine 43% against 24%. One starved generator sets the merged p99, and one starved metadata machine that of every generator. Storage machines with 60% of steal time hardly appear in
the slowest traces, since clients avoid them.

The traces of the full cluster recurred once. With one metadata machine down and another at 50 to 70% of steal time, every generator had a p99 near 800 and 330 ms, divided among admission,
the server and transit. On the full cluster, eight of 32 metadata machines had over 10%, and its floor ran four minutes later. That fits, but only a run of that size with the floor beside it can prove it.

## Pairs

| First; second | Put p50, ms | Put p99 | Get p50 | Get p99 | Median generator's get p99 |
|---|---|---|---|---|---|
| v0.4.0; late | 24; 29 | 204; 221 | 13; 8 | 182; 178 | 46; 34 |
| | 27; 33 | 121; 131 | 14; 9 | 93; 93 | 47; 31 |
| | 23; 27 | 178; 208 | 12; 8 | 145; 153 | 40; 25 |
| A quorum commits alone (unsafe); early | 26; 32 | 116; 127 | 9; 9 | 70; 70 | 36; 36 |
| | 31; 37 | 424; 440 | 11; 11 | 375; 381 | 50; 50 |
| No claims; early | 24; 23 | 143; 137 | 9; 6 | 111; 109 | 42; 23 |
| | 25; 25 | 79; 77 | 11; 7 | 54; 41 | 44; 24 |
| No client admission; early; 100 s with two partitions | 34; 34 | 303; 324 | 10; 10 | 152; 177 | 64; 88 |

- **Waiting for all voters costs 6 ms at the median and 4 to 10% of the p99**, which is about the whole difference from v0.4.0. The guess that independent stalls would multiply it was wrong:
  the witnesses answer in 4 to 8 ms on average, and bound the wait. It stays, as the price of [old disks](old-disks.md).
- **Claims take a third off the get p50, and 45% off the median generator's p99.** In a pair, the clients without them share servers that the others relieve.
- **Admission is where a starved client's queue shows, and not its main cause.** It had over half of the slowest gets' time in some runs. In the one pair, its removal gained 6 and 14% of the p99.

## A metadata machine down

Two runs of 100 s with the late build, each with three partitions of 20 s, and one run with a power loss. [Scale](../docs/reference/scale.md#thirty-servers) has the figures.
Here a machine is a quarter of the metadata servers, and on the full cluster a 32nd. The new handover from a degraded server began five times in 19 minutes,
with no injected packet loss; whether it helped was not measured.

## A returning server stalled the leaders

With a metadata machine cut off, the failover was the expected 0.7 s. The longer stall came when it *returned*. A leader's event loop then stood still for 0.5 to 1 s,
so its followers elected others. Raft reads a lagging replica's entries inside `Step`, with one system call for each, and the returning server answers in all groups at once.
A profile of a harmless return had 110 ms of those reads on each leader. No slow return was profiled, so why they sometimes take ten times as long is not known; the hosts' steal time is the suspect.

| Option | Decision |
|---|---|
| Keep the entries of a replica that is down in memory | The log keeps 10 minutes or 1 GiB for it, so longer outages would still stall. |
| Read on another goroutine | Raft's `Storage.Entries` is synchronous, and an error makes it send a snapshot. |
| Drop the responses beyond a budget | Each drop costs a heartbeat interval and a probe. |
| **Queue the responses of lagging replicas, and serve 1 ms of them in each iteration** | Kept. One response reads at most 256 KiB. |

The median generator's longest operation in the 4 s after a return, in ms. Each run cut off three machines in turn for 20 s, and the runs alternated.

| | First run | Second run | Returns that made a healthy server look dead |
|---|---|---|---|
| Without the queue | 348; 1,188; 189 | 165; 848; 1,393 | 2 of 6 |
| With it | 164; 157; 111 | 279; 132; 166 | 0 of 6 |

During the 848 ms, another metadata machine was starved too. In simulation, with 48 groups and 1 ms for each read, the slowest commit fell from 441–831 ms to 31 (`TestReturningFollowerDoesNotStallItsLeader`).

**Safety.** The queue holds a message before any code has looked at it, so to Raft and to the tally it is a delay in the network, and a dropped heartbeat response is a loss.
Every check of the term, the history, the incarnation and the replica runs when the message leaves the queue. One sender's responses in a group stay in order while this host leads.
Reads are confirmed by rounds and claims, which do not pass the queue. A replica whose next entry is in memory never waits, unless an earlier response of it does.
The cost depends on a server's groups, and not on the number of servers. While a server is down, the queue is empty.
A model that had not written the queue read it, and found no defect. It checked that no queued message shares a reused buffer, and ran no test of its own.

## The full cluster

Does the peak hold for five minutes on 240 storage servers, within 1.5 times the p99 of a floor that runs beside it, and with a metadata machine down? An eighth has neither the 3,000 clients nor the 32 leaders.

It ran once, at 1d9fe354; [scale](../docs/reference/scale.md#peak-load) has the figures. The p99 was 1.46 times that of the floor beside it, but **that floor shares the tunnels which cpstore fills**, so the ratio flatters.
The floor alone, five minutes later, was far worse than either: a p99 of 7 s and 33,767 errors, with two metadata machines at over 50% of steal time, which it does not avoid. So this cluster gave no clean bound. The p99 is worse than v0.3.0's was on other hosts.

**What stands in the way is the packet rate of a metadata machine.** Each received about 90,000 segments a second, the tunnel's own included, and one thread of its tunnel was 75 to 91% busy.
The stalls of the median generator and of the floor beside it fall in the same seconds. The slowest requests spend most of their time outside any server: [in transit, and in the client's queue behind it](time-of-a-run.md#the-table).

| Generators with this steal time | Count | Median of their put p50; p99, ms | Get p50; p99 | Operations a second that they missed |
|---|---|---|---|---|
| under 5% | 81 | 40; 393 | 15; 348 | 266 |
| 5 to 15% | 41 | 43; 414 | 18; 369 | 182 |
| 15 to 30% | 9 | 48; 672 | 23; 602 | 64 |
| more | 5 | 89; 1,229 | 63; 2,097 | 526 |

So the guess from the eighth cluster was half right. Starved generators double the merged p99, but the others' is 350 ms too.

**Few peers concentrate a handover.** [Genesis](placement-by-load.md#few-peers-from-genesis) gives each metadata server four peers, which saves packets. A server that hands over its groups then loads only those.
Servers did so 17 times in the 5 minutes, and by their end about 900 elections had been won, for 257 groups. In the worst stall, one server's load fell, its two neighbors went from 65 to 84% busy,
and the median generator's p99 was 3 to 5 s for 6 s. Neighbors of slow servers led up to 19 groups, where the mean is 8. Wider replica sets would spread that, and [cost packets](raft-packets.md) on the path that is full.
Neither that nor a run without the handover was tried: a run of this size varies more than either would gain, and only this size has enough servers to show it.

The rebalancer also moved about 4,000 fragments a minute during the load, since clients avoid starved storage machines, which then are the emptier ones. Its cost was not measured.
