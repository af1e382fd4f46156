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

## Twelve gateways: the target is missed

30 storage servers, 4 metadata servers, 12 gateways and 375 clients. One run each of 30 s, after 25 s of warm-up:

| `--rate 23750 --clients 375` | Delivered, ops/s | Put p50; p99, ms | Get p50; p99, ms | Refusals; errors |
|---|---|---|---|---|
| `$fleet peak` | 23,725 | 29; 73 | 15; 44 | 0; 0 |
| `$fleet s3` | 19,265 | 236; 3,916 | 262; 2,900 | 132,366; 3 |

The three errors were connections that closed without a response; their cause was not found. There was no violation.

| Two gateways with the same load, for 6 s | First | Second |
|---|---|---|
| The machine's CPU per operation in a local `peak`, µs | 359 | 689 |
| Mean time of a request in the gateway, ms | 13 | 143 |
| Cores of the gateway; idle | 0.8; 3.9 | 1.5; 2.6 |
| TCP retransmissions | 0 | 1,718 |

The other ten machines needed 680 to 898 µs, so only the first was fast. The second gateway's profile was flat: system calls 15%, AES-GCM 7%, copies 4% and MD5 4%.
A put in its slow-request log had waited 1,133 ms for admission and 146 ms for its fragments, while two sampled storage servers needed 2 and 6 ms for a write.

`netfloor` then sent the gateways' bytes from those twelve machines, with the flags above and `--clients 48 --rate 36300`. It delivered 38% of them, where
the gateways had delivered 81%. It has no admission control, so that suggests that the rate exceeds the links, but not by how much.
