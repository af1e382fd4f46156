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
