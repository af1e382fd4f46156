# A metadata server's packets

At the fleet's rate, clients need about 19,000 packets a second of each metadata server, which used far more (`fleet.md`).

## Method

Real processes with TLS in one network namespace, behind a TUN device that delays each packet. `ss -ti` gave each connection's
segments, in and out, and the process at its other end gave its class. Six cores cannot run the real rate, so time was stretched
five times: 5 servers with 4 peers and 8 shards each, 5,900 ops/s of `peak-cold` with inline objects from 128 clients, a round trip
of 9 ms, and the proposal window and the pacing limits multiplied by five. The figures are scaled back to a round trip of 1.8 ms and
5,900 ops/s per server. Heartbeats were not stretched, so the Raft figures are up to 1,800 too high. Three alternating runs:

| Per server | Client packets/s | Raft packets/s | Put p50; p99, ms | Get p50; p99, ms |
|---|---|---|---|---|
| Unpaced | 16,600, 19,400, 17,800 | 17,100, 21,300, 19,500 | 5.4, 5.1, 5.1; 8.5, 7.4, 7.0 | 6.5, 6.3, 6.2; 9.9, 8.8, 8.8 |
| Paced at half a round trip (kept) | 18,100, 18,400, 17,600 | 7,900, 8,000, 8,700 | 6.3, 6.4, 5.8; 10.2, 8.8, 7.8 | 7.3, 7.4, 6.8; 11.1, 10.4, 9.5 |

A third of each class are bare ACKs. Verdicts and deletes were calculated, at three packets a request: with 2,880 disks and the default
timers, 900 a second for verdicts, and up to 10,800 for deletes, now 430 (`ticks-and-deletes.md`). An idle server has 310 to 350 packets
a second, so heartbeats, ticks and verdicts were left alone.

**Wrong guess:** that with 32 servers nearly every pair shares a group, so that nothing can batch. Without racks, genesis happens to
form a ring, and the measured mean was 3.2 peers. Racks and added servers do give 20 or more (`placement-by-load.md`).
The packets came from four streams per link that were sent independently: appends, confirmations and the responses to both.

## Pacing

A link whose batches follow each other within half a round trip sends one packet per half round trip. That also batches a hot shard's
appends. The round trip is measured by probes that are never held; a measurement that included the delay would sustain itself.

| Option | Result |
|---|---|
| A whole round trip | 5,300 packets/s, but 2 ms more at the median, against 9,100 and 0.8 ms for half of one (one run each). |
| A fixed interval | Not built. It would limit a single client on a fast network to 500 requests a second at 1 ms. |
| Nagle's algorithm | Not built. It equals a whole round trip, and one delayed ACK would stall a link for 40 ms. |
| Both directions on one connection | Not built. Data would carry the ACKs, which are 2,700 of the 26,000 packets. |

The cost: a closed loop of 32 clients on three servers, at an unstretched round trip of 1 ms, fell from 6,283, 6,038 and 6,531 ops/s to
5,517, 5,587 and 5,467, while its Raft packets fell from 10,500 to 4,800 a second.
On loopback, with six saturated cores, eight alternating pairs of 6 s gave a median of 13,700 ops/s paced (11,568 to 16,160) and 14,700
unpaced (12,297 to 15,842). Each variant won four pairs on that shared machine, so a small loss there is neither shown nor excluded.

Pacing was [later removed](metadata-mechanisms.md).

## Fewer packets without pacing

Without pacing, a server at the fleet's rate had 7,000 to 12,000 Raft packets a second, a fifth of them bare ACKs, and about 20,000 of its clients.

A temporary build switched variants every 2 s, in random order, in all processes of one run on separate machines with TLS. **These are exploratory runs.**
Segments are those of a whole metadata machine, so they include the test network's tunnels, which triple them. Latencies are medians over the slots.

Five metadata servers with 8 shards each, 3,000 clients, `peak --size 5000` at 29,700 ops/s, 6 or 7 slots each:

| Variant | Segments, 1,000/s | Cores | Put p50, ms | Get p50, ms | Get p99 of the slots, ms | In the server: lookup; commit, p50 ms |
|---|---|---|---|---|---|---|
| Unchanged | 117 | 1.57 | 25.5 | 12.1 | 45–62 | 5.7; 8.5 |
| A. Both directions on one connection | 114 | 1.45 | 24.1 | 11.8 | 33–48 | 5.6; 8.3 |
| B. Rounds ask the fastest quorum | 115 | 1.44 | 23.0 | 9.9 | 39–47 | 4.7; 7.1 |
| C. No provisional replies | 108 | 1.48 | 23.2 | 12.4 | 29–45 | 4.5; 7.3 |
| D. Log messages wait up to 2 ms for a round's packet | 112 | 1.45 | 24.9 | 11.4 | 35–54 | 5.1; 9.0 |
| A to D together | 89 | 1.43 | 23.3 | 11.6 | 33–45 | 4.4; 8.1 |
| One packet per link and 2 ms | 97 | 1.41 | 25.2 | 12.4 | 37–48 | 6.6; 9.7 |
| No timer slack | 121 | 1.58 | 24.9 | 11.0 | 30–51 | 5.2; 8.0 |
| The same without the proposal window | 119 | 1.59 | 24.2 | 12.2 | 37–67 | 6.0; 8.1 |
| `GOMAXPROCS=3` instead of 6 | 115 | 1.31 | 24.6 | 11.7 | 33–59 | 5.7; 8.3 |

At twice that rate all variants had 151,000 to 172,000 segments and a lookup p50 of 7 to 10 ms, and their p99 ranges overlapped.

B gave the lowest latencies, and C the largest saving without a wait. A needs a new frame direction and its own failure detection, for 3% of the
segments. D needs a timer in the transport and slows commits. Neither was kept. B and C now share one threshold, the number of pending reads.

Four metadata and 30 storage servers, `peak` at 23,750 ops/s, 11 to 13 slots each. The p99 ranges overlap: 33 to 98 ms for gets.

| Provisional replies end at | Quorum rounds begin at | Segments, 1,000/s | Put p50, ms | Get p50, ms | Commit in the server, ms |
|---|---|---|---|---|---|
| 32 | never | 110 | 27.3 | 11.8 | 7.0 |
| 16 | never | 105 | 26.8 | 12.7 | 6.6 |
| 32 | 16 | 104 | 26.1 | 11.8 | 6.4 |
| **16** | **16** (kept) | 102 | 25.8 | 12.5 | 6.3 |
| 8 | 8 | 96 | 25.3 | 13.1 | 5.9 |

So 7% of the segments go, where pacing saved 17%. Puts gain 1.5 ms and gets lose 0.7. A threshold of 8 would also cost the gets of a half-idle server a
round trip. A server with more Raft peers should gain more, which was not measured.

### Quorum rounds

An [earlier version](raft-shortcuts.md) gained nothing on loopback. This one needs no estimate per peer. The leader prefers the peers whose
responses counted most recently, and sends a round to the other voters after 1.5 times the last round's latency. So a follower that fails
delays the rounds in flight by that much, once. A leader with few reads asks everybody, as before.

The first version never left a slow follower once it had selected it, because the hedge delay then followed that follower's latency. In simulation,
with followers 2 and 12 ms away, an outage of the nearer one for 40 ms left reads at 15 ms for as long as the load lasted. Every 64th round now asks everybody.

It is safe because only the sending of requests changed. A round still takes its reads before its first request, and completes only with the responses of a quorum.
An omitted request equals a lost one, and a hedge equals the retransmission that rounds already had. The messages are unchanged, so followers of v0.2.0 answer them.
