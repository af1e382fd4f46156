# Ending an overload, and what saturation adds to a run

## The overload state

A client that was overloaded once [refused its ordinary load for good](bugs/overload-never-ends.md).

**The model.** While every wait of 300 ms is refused, N fixed callers start N / 0.3 s operations a second, and keep N open. An open loop of that rate keeps as many open.
No observation tells them apart until the refusals stop: then the open loop's count grows by its excess rate, and that of the callers stays. So the state needs a probe, and the probe must be cheap for a real overload.

| Option | Decision |
|---|---|
| End the state on a timer, and detect it anew | Rejected by calculation. Each detection leaves a backlog of 2.5 s of the offered load, which at 5 times the capacity takes 12 s. |
| Probe regularly, with the bound's slack of a third | Rejected by calculation. A client with 2.5 operations a second would wait for several seconds in each probe. |
| **Probe only once the peak is stable, with a slack of a sixteenth** | Kept. A sparse open loop is rarely stable for 16 intervals. An even one at twice the capacity is probed every 5 s, and no operation takes 0.6 s. |
| **End the state when the queue has drained** | Kept. Bursts need it, since each gives only one peak. |

Callers that back off after a refusal are absent during their pause, and a probe that outlasted it would need refusals later than 1.8 s. They remain an open loop to the client.

**Recovery.** The model is one FIFO server of 1,000 operations a second, under half that load before and after. The table has the seconds from the end of a fivefold overload until no operation takes 20 ms. Goodput was 100% throughout.

| Clients | Overload of 5 s | 8 s | 10 s | 15 s | 30 s |
|---|---|---|---|---|---|
| 1 | 8.5 | 5 | 3.5 | 1 | 1 |
| 16 | 14.5 | 8.5 | 6.5 | 1.5 | 1 |
| 150 | 28.5 | 12.5 | 9.5 | 4.5 | 1 |
| 900 | over 30 | over 30 | over 30 | 29 | 14.5 |

The earlier code has the same figures, within a second. The cause is two promises: a burst that starts within 3 s is not refused, and no refusal takes over 1.8 s.
So the operations of the first 2.5 s, and more for a sparse client, must all be served. Only refusing them late would shorten the recovery, and that promise was kept.

On the simulated cluster, three clients offered 5 times the capacity of 240 puts a second, ten times for each duration. The normal p99 was 44 to 64 ms, and goodput at least 101% of the nominal rate.

| Overload | p99 from 5 to 10 s afterwards |
|---|---|
| 8 s | Refusals continue for 8 s: **missed** |
| 12 s | 36 to 52 ms |
| 20 s | 42 to 52 ms |

Every 10 s afterwards, two seconds have a p99 of about 150 ms. That is the period of the storage servers' collection rounds, which share the limited links; the cause was not confirmed.
`TestOverloadIsRefusedAndEndsPromptly` passed 194 of 194 runs with at least 1,587 refusals and at most 63 ms afterwards, against its limits of 1,440 and 200, and 66 of 66 with the race detector.

## Recovery from a short overload

**The change of this section was reverted.** It is the commit "Detect a steep overload as soon as a burst or a stall would have ended".
With it, `TestOverloadIsRefusedAndEndsPromptly` failed 2 of about 320 runs under the race detector, with a put of 425 and of 445 ms, 2 s after the overload. Earlier code had [one such failure](bugs/avoided-servers-overload-the-others.md) in about 1,700 runs.
Neither was traced. The last digits of both latencies suggest that one storage server's queue had not been empty since the start of the overload. Shorter queues may make clients avoid more servers.
The commit "Release an avoided server relative to the median after an overload" preceded the second failure, so it is no remedy, and was reverted too.

**The model.** An operation that has waited 1.8 s may no longer be refused. So an overload of r times the capacity that is detected after t seconds leaves r (t - 1.8) seconds of work.
A burst of 3 s may not be refused either, so t exceeds 3. The simulated cluster had t = 4.9, from three terms, each of which costs five times its length:

| Term | Size | Change |
|---|---|---|
| The bound's slack of a third | 1.2 s | A steep growth needs none: 65% of the arrivals stay open, after a stall would have ended. |
| The latency of the steps, for which a client sees a stall longer | up to 1 s | Long queues added 64 slots to each window in each round trip. That now at most triples the target latency. |
| The time until the first operation waits | 0.2 s | None. |

| Variant | Simulated cluster: seconds until the p99 is normal, after 8 s | Stalls of 3 s in the limiter's model |
|---|---|---|
| Before | 9 | |
| Steep growth, once a step from after the 3 s is answered | 4 to 5 | Refusals in 7 of 20 seeds: earlier steps still held their slots |
| The same, once all earlier steps have ended | 5 to 6 | |
| With a cap on the extra slots of a third of the window | 2 | Refusals in the existing test |
| With the cap at three times the target, and a minimum growth of 12 | 3 | Refusals in 10 of 20 seeds: a window that catches up looks like an overload |
| **The same, but not while the window grows, and a minimum of 24** | 3 to 4 | With a FIFO server and 1 to 64 clients, 2 of 210 runs had a refusal, as before |

The cap spares windows whose increase is 2 slots or less. With 1, `TestLastingOverloadBoundsWaitOfSlowClients` failed at its seed. With other seeds it fails in about 1 of 5 runs, before and after this change: a sparse client whose probe succeeds by chance gets a new allowance for a burst.

The limiter's model then has these recoveries, in seconds; compare the table above.

| Clients | Overload of 5 s | 8 s | 10 s | 15 s |
|---|---|---|---|---|
| 1 | 3.5 | 1 | 1 | 1 |
| 16 | 6.5 | 3.5 | 1.5 | 1 |
| 150 | over 30 | 10.5 | 8.5 | 3.5 |

On real processes, three clients ran `peak` at five times the measured capacity for 8 s, on a very busy machine. The table has the seconds until the last slow operation had ended.

| Bottleneck | With the change, ten runs | Before, three runs among them |
|---|---|---|
| All servers share one core with other programs | 1, 2, 2, 2, 3, 3, 4, 5, 7, 9 | 2, 4, 7 |
| A link of 20 Mbit/s | 5, 5, 6, 6, 6, 7, 7, 7, 8, 9 | 11, and twice over 12 |

So **the target of 5 s in ten of ten runs is missed** on real processes. On the link, the goodput during the overload was about 85% of the capacity.

**What cannot be met.** An overload of 3 s is a burst, and leaves 12 s of work at five times the capacity. Only a late refusal, or a priority for new operations that lets the old ones time out, would end it sooner.
A client with few operations a second cannot tell a steep growth from noise, and keeps the slack of a third.

**Cost.** A program whose concurrency grows steeply for 3.5 to 4.5 s on a saturated cluster is refused. Each step updates two counters under the limiter's mutex.

## Hedges of short processes

Twenty publishers, and then twenty downloads, shared four cores of a very busy machine, with 24 storage servers. Only 8 to 23% of their extra requests belonged to a hedge that won.
A new process takes its first answers for the median, and those are the fastest. Its initial budget then buys up to 8 requests for one range read.
The table has the extra requests of one run each; the three runs without a change ranged from 4.2 to 4.8% and from 5.9 to 6.6%. In the last two columns, three servers were stopped for two thirds of the time.

| Change, for operations without a queue bound | Writes | Reads | Writes, slow servers | Reads, slow servers |
|---|---|---|---|---|
| None | 4.8% | 5.9% | 5.1% | 6.1% |
| A delay of at least 50 ms | 2.7% | 4.8% | 4.1% | 4.3% |
| At least the latency of a recent futile hedge's original | 3.5% | 5.5% | 3.4% | 5.8% |
| One more delay for each doubling of a read's extra requests | 4.7% | 4.6% | 5.0% | 7.7% |
| The first two | 2.0% | 3.4% | 4.2% | 4.9% |
| **All three** | 2.6% | 2.0% | 2.9% | 1.8% |

With the slow servers, 52% of the write hedges then won, instead of 37%. The stripes' p99 was not higher, but the machine was too busy to compare times.
Single gets and puts keep their delays, since their tail is what their caller sees. The price is that a mount's read waits 50 to 200 ms for a server that has just paused, instead of 3 ms.

Hedges cannot relieve a machine that is 3 times slower: it still receives the original, and a short process meets it about once.

## Leaderships under load

On a fleet of virtual machines, the metadata servers held 184 elections in 30 s of load. A handover helps if the server is slow whatever it leads. It does not if the server only has the longest queue, which a saturated cluster always has somewhere.

| Cause | Evidence | Change | Effect |
|---|---|---|---|
| The longest queue moves | On real processes, peers reported 1 to 11 ms when idle, and 35 to 94 ms under load | **Reverted:** beside busy peers, a delay had to last 6 s for a degradation, and 16 s for the slow mark | In a simulation in which six servers take turns, no election instead of 22 to 36. The first part alone left 12 to 16. |
| Steal time | Servers with 50% were found late or never, and released once they led nothing | 30% over 2 s, and twice the peers', degrades a server | In the next fleet run, the two servers with the most steal time led nothing throughout. |
| Short steal time | In that run, most other handovers began with link delays under 20 ms, and many ended after 15 s | The start also needs a delay of 20 ms | The next two series still had 7 and 8 handovers, all with over 30% steal time |
| A slow processor | Its server looked healthy without leaderships, and got them back after 30 s. Ten changes of the marks moved 372 leaderships | A mark whose delay ends at once lasts 4 min, and a quarter of the servers may be marked instead of an eighth | In the next two series, the marks moved 190 and 296 leaderships. A new control leader still cleared them after 30 s; that correction was not measured on the fleet |

The steal threshold comes from the counters of 16 machines in four series. After 30% for 2 s, the host withheld about half of the demanded time in the next 10 s (median), and the rule covered about 95% of the seconds with over 35%.
A process that shares a core with a busy loop did not reproduce any handover, so the rules were not tried on one machine.

**Safety.** As [before](gray-failures.md#safety), these flags only select the targets of transfers and the time of a request to the witnesses. The cost is one read of `/proc/stat` every 0.5 s on each metadata server, and nothing for clients or shards.

**Price.** Up to seven servers share one slow mark, so a second slow server [waited 4 min for it](bugs/second-slow-server-waits-for-mark.md).

**Why the longer thresholds were reverted.** They [broke the promised handover of a lossy server](bugs/busy-peers-delay-handover.md). The simulation has six servers, round trips of 24 ms and a writer.

| Rule beside busy peers | Handover at a loss of 30% | Elections while six servers take turns at a delay of 140 ms |
|---|---|---|
| 6 s, and 16 s for the slow mark | 17 to 22 s; none of 60 runs under 8 s | 0 |
| The same, but 0.4 s for a delay of 200 ms or more | 7.6 s or more in all 20 runs | not measured |
| **0.4 s and 8 s, as beside prompt peers** | median 2.6 s; 5 of 66 runs took 8 s or more | 22 to 36 |

The size of the delay does not separate the causes. Two retransmissions make a round trip of 174 ms, and beside the real peers' 35 to 94 ms an outlier's queue starts at 140 to 376 ms.
So a saturated cluster again moves leaderships after its longest queue, limited by the doubling recovery periods. The fleet's figures above were measured with the longer thresholds.

**Review.** A model that had not written these changes read the argument, and found no unsafe case. It measured the 17 to 22 s. A score that one prompt check does not reset left most of those handovers above 13 s, and was not kept.
