# Which mechanisms of the metadata servers pay

The lookup and commit paths had 23 controllers and shortcuts. Several had never been measured alone, and three delayed
messages on purpose while others took that delay for congestion. Each was switched off in turn.

## Method

Runs on shared machines drift by more than most of these effects. So a temporary build switched variants every 4 s, by the wall clock,
in all processes of one long run. The first second of each slot was discarded, and each variant had 3 to 5 slots. The clients' figures
came from the steps of `--schedule`, and the servers' from their counters. **These are exploratory runs.** A slot inherits background work
from the previous one, so flushes and compactions were also compared in separate runs. Ranges are over the slots; server figures are means.

| Setting | Machines and load |
|---|---|
| cluster | 4 metadata machines of 6 cores with 32 shards, 14 storage machines, 16 generators, TLS; `bench --workload peak --clients 3000 --size 5000`. 23,750 ops/s is the fleet's rate per metadata server. The two rates ran on different machines. |
| double cluster | twice those machines and shards, at 71,250 ops/s |
| local | `cpstore dev` and a closed loop of `peak --size 8KiB --keys 2000` on 8 saturated cores, on tmpfs |
| metadata only | `metadataload --cases zipf-mixed` on 8 cores; 82,000 to 100,000 ops/s at 58 to 70 µs with nothing else removed |

No run on the clusters had an error, a refusal or a violation.

## Why lookups queue beside idle cores

They wait for the network, not for the server. A lookup's time in the server is its confirmation round, plus 1 to 3 ms until that round
starts and for the row. The round crosses the same tunnels as the clients' packets, and slows with them. At 78,000 ops/s the median
lookup had 1.5 ms of queue time, 9.5 of service and 9.6 in transit, with 1.8 cores idle.

| ops/s | Packets/s per machine, before; after | Round, ms | Lookup, ms | Commit, ms | Put p50, ms | Get p50, ms |
|---|---|---|---|---|---|---|
| 23,750 | 27,400; 36,600 | 5.9; 4.8 | 7.3; 6.0 | 12.6; 9.4 | 28.2–30.5; 25.3–28.8 | 12.5–13.3; 10.7–13.1 |
| 47,500 | 44,600; 51,300 | 6.8; 5.4 | 8.4; 6.9 | 14.9; 12.3 | 38.4–45.1; 37.1–41.7 | 18.2–20.7; 17.2–18.4 |
| 64,000 | 58,000; 61,300 | 11.2; 8.3 | 13.0; 11.2 | 25.8; 21.5 | 54.5–60.2; 46.3–59.6 | 27.0–29.7; 21.9–29.8 |
| 78,000 | 68,700; 72,700 | 10.6; 7.7 | 12.5; 10.7 | 23.6; 22.4 | 63.2–88.6; 58.6–72.7 | 28.0–34.6; 26.2–32.0 |

At 47,500, "after" lacks only the pacing and the log spacing. The clients' p99 ranges overlap in every row. Three things multiply the network's delay:

- **Pacing** held each direction for up to half of the measured round trip, so it added more as the network slowed.
- **Forwarding.** A forwarded lookup takes 11 to 19 ms in the server, twice a direct one. At higher rates more shards are routed, which raises the mean.
- **Raft peers.** With 24 servers at 4,000 ops/s each, three unequal racks gave each 11 to 17 peers. Against genesis without racks,
  that took packets from 26,300 to 32,500 a second, and a lookup from 5.4 to 7.2 ms (one run each).

**Wrong guess: that fewer packets would help.** At twice the peak a server has 4.3 packets an operation. Three are the client's: the request,
the reply and its ACK, which no later request carries when a client calls a server a few times a second. Pacing saved 13% of all packets and cost more
than that gained. Asking only one follower in a round would save about 6%, by calculation, and wait for a slow one; it was not built.
The 24 to 35 ms of the full fleet were not reproduced at this size.

## Removed

| Mechanism | Effect of its removal |
|---|---|
| Raft packet pacing | Lookup 7.5 to 6.1 ms and commit 12.0 to 10.6 at 23,750; 8.4 to 6.9 and 14.9 to 13.4 at 47,500. **Cost:** 7,000 packets a second and up to 5% of the CPU. With 24 servers, 16 of them on 4 cores, the get p99 was worse without it and the other changes: 40–43 against 31–34 ms, and 49–91 against 42–75 with racks. |
| Spacing of log writes | Commit 12.0 to 10.7 ms at 23,750, and 14.9 to 14.5 at 47,500, for nearly twice the fsyncs. Locally, both removals together took 10,400–13,700 ops/s to 12,300–14,100, and a commit from 7.9–9.2 ms to 4.6–6.3. |
| The client's backoff of provisional replies | None: 9,916 against 9,906 such replies a second on the cluster, and none either way locally. |
| Congestion as 5 ms above the fastest round ever | Replaced by a count of pending reads; see below. |
| Attested reads | **A real cost for hot keys.** With 2 keys on 4 servers, where two of three forwarders are followers, the get p50 rose from 11.8–13.6 to 13.2–16.6 ms. With 10 keys on the double cluster it rose from 17.4–17.9 to 17.8–19.8. The gain shrinks with more servers and is zero with five replicas, so it does not justify a third proof of linearizability. |
| Delay weights in the route plan | None: get p50 11.8–13.6 against 11.3–13.6 ms, with 2 keys. |
| Exchanges of replicas | Not measured: they need hundreds of moves, one pair at a time. They would halve the peers, and so recover at most a part of the 1.8 ms above, by changing memberships at peak load. Genesis now [chooses few peers](placement-by-load.md#few-peers-from-genesis) instead. |
| Pacing of flushes and compactions | None. Double cluster: put p99 60–79 against 59–92 ms, ten slots each. Separate runs of `uniform-mixed`: 21,100–22,900 against 21,000–23,000 commits/s. In slots, the removal seemed to cost 18%, because it did the previous slots' deferred work. |
| Flush of outgrown memtables | None, in the first seconds after a start: 34,500–35,500 against 33,600–36,500 commits/s. |
| The cached only row of a delete queue | None: 1.96 against 1.99 cores at 47,500. With more shards and disks, [a cache pays](ticks-and-deletes.md#queue-rows-in-memory). |

The commits "Stop pacing Raft batches and spacing log writes", "Remove attested reads" and "Stop exchanging replicas under load" hold the code of the real trade-offs.

## Kept

| Mechanism | Without it |
|---|---|
| Lookup forwarding | One key at 48,000 ops/s: the leader has 131,000 packets a second instead of 55,000, and the put p50 is 29.7–33.0 ms instead of 24.1–30.3. Gets gain nothing beyond the noise, and with two keys at 26,000 nor do puts. |
| Its batch delay that grows with the latency | A fixed 2 ms was within the noise on 8 servers. It stays for [saturated leaders](hot-lookups.md): 11 forwarders would send 5,500 batches a second. |
| Leader placement by load | Double cluster: get p50 17.8–21.0 ms instead of 15.4–18.0, because eight times as many lookups are forwarded. |
| Overlapping rounds | Lookup 8.3 instead of 6.3 ms, and 9.5 instead of 6.9. A limit of two rounds in flight gave 7.5 and 9.4, since they leave back to back. So rounds are spaced by a quarter of the last one's latency, which also sends fewer under congestion. |
| Proposal window | No change at the fleet's rates. `BenchmarkOpenLoop -commit-rate 40000 -read-rate 1000 -groups 12` takes 5.8–6.3 cores instead of 2.1–2.8, for 1.1 ms less. |
| Lagging followers | Commit 15.0 instead of 14.0 ms at 47,500. Metadata only: 84,000–90,000 ops/s, lower in three slots of four. That is at the edge of the noise here, and agrees with [the earlier 8%](raft-shortcuts.md). |
| Several appliers | Commit 17.1 instead of 14.0 ms. Metadata only: 74–243 instead of 41–48 ms. |
| Row reads that skip the applier | No change on the cluster. Metadata only: lookup 12.9–23.3 instead of 9.0–10.9 ms. |
| Row cache | No change on the cluster. Metadata only: 58,000–72,000 ops/s at 84–112 µs. |
| The lookup queue that wakes few workers | Metadata only: 72,000–86,000 ops/s at 66–85 µs. |
| Commit without the leader's fsync | Put p99 67–179 ms instead of 75–123, which is noise. Its gain is [under stalls](metadata-stalls.md). It now has a mutant. |
| Delete batching | No change at these short timers, where its period is under a second. It stays for [the default ones](ticks-and-deletes.md). |
| No leadership during catch-up; early dials and the first lookup's forwarding | Not measured again. Their gains are exact in simulation: 2.8 s, and one round trip each. Without the dials, [one run of three](short-handshake.md) missed the first get's target. |

## One gate for provisional replies

| Provisional replies | Their share at 23,750; 47,500 | Get p50, ms, at 23,750; 47,500 | Put p50, ms |
|---|---|---|---|
| never | 0; 0 | 10.8–14.0; 17.3–17.5 | 22.1–27.0; 34.8–39.4 |
| below 32 pending reads (kept) | 66%; 7% | 10.7–13.1; 16.1–17.9 | 25.3–28.8; 34.6–39.9 |
| below 64 | 96%; 39% | 11.1–13.3; 16.5–17.5 | 26.0–30.6; 38.7–41.2 |
| always | 100%; 100% | 9.3–13.0; 16.1–17.7 | 23.6–30.3; 37.9–45.8 |

They save a round trip [at light load](hot-lookups.md), break even near the fleet's rate, and cost puts at twice that. The count of pending reads needs no
history. The former gate turned them off for any round 5 ms above the fastest ever seen, even on an idle server.

## Wake-ups

| Change | Result |
|---|---|
| A connection's only small reply is written by the goroutine that answers (kept) | 1 to 9% less metadata CPU in each of eight comparisons, 3.5% at the median; no change in latency. |
| Raft batches are written by the event loop | Locally a lookup took 2.2 instead of 2.6–3.6 ms. On the cluster it gained nothing and sent 3,000 to 4,000 more packets a second, because rounds and appends no longer shared writes. Not kept. |

A metadata server still needs about 160 µs an operation at 47,500 ops/s. Applying entries takes 29% of it, reading clients' and peers' frames 24%,
the event loop 7%, and flushes and compactions 7%. The largest single item is the read of a key's version from Pebble, at 13%.
