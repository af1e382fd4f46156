# The S3 tail at 2,000 operations a second per gateway

## Problem

Thirty storage servers at 23,750 ops/s had a get p99 of 696 ms through 12 gateways of six cores, and of 35 ms at half that rate.

## Cause: the network link of the gateway's machine

Four gateways of six cores, 12 storage servers, 3 metadata servers and 6 generators, each on a virtual machine whose traffic passes
through a tunnel in user space. TLS, `peak`, 125 clients with a key each, `scripts/bench-fleet.sh`. Exploring runs of 5 to 8 s.

At 2,000 ops/s a gateway sends 170 MB/s: 64 KiB for each get, and five fragments of 32 KiB for each put. `netfloor generate --confirm=false
--mix put=53,get=100 --clients 4 --rate 3060` sends and receives as many bytes with no cpstore code. It ran on the four gateway machines.

| ops/s per gateway | MB/s sent | S3 get p99, ms: v0.2.0 | With one router and without Raft pacing | `netfloor` get p99 on each machine, ms |
|---|---|---|---|---|
| 1,000 | 85 | | | 13; 14; 14; 17 |
| 2,000 | 170 | 86 | 76; 124 | 15; 26; 55; 94 |
| 2,600 | 220 | 3,015 | 371 | 24; 86; 127; 375 |
| 3,200 | 270 | 4,784 | 3,080 | 24; 199; 664; 2,163 |

The native protocol had a get p99 of 51 ms at the second row's total rate, so S3 had 1.5 and 2.4 times that, against a target of 2.

The tail without cpstore grows at the same byte rates, and the slowest machine sets the merged p99. In the second row the gateway used 1.4
of its 6 cores, and three threads of the tunnel used 60 to 66% of a core each. In overload the busiest of them reached 90%, with cores still idle.
The original run was on a slower cluster, and probably just past that point. It was not repeated with 12 gateways.

So a gateway is sized by its link: allow 85 KB sent and 66 KB received per `peak` operation.

## Wrong guesses

| Guess | Observation at 2,000 ops/s, on two gateways for 3 s |
|---|---|
| Lost packets stall a connection that all requests share | 0 and 46 retransmissions in 500,000 segments, and no timeout |
| A storm of TLS handshakes | 11 and 28 new connections |
| Garbage collection | 4 collections, with 8 ms of pauses in all |
| Hedges add load | 3% of the operations hedged, also at 3,000 ops/s |

Only fewer bytes would move the limit. k = 4 for 64 KiB objects would save 12% of them, for more packets; it was not tried.
