# Overload control

## Problem

v0.1.0 delivered 38,670 ops/s on 240 servers when 190,000 were offered, and refused nothing. A sparse connection pinged
after 100 ms, which doubled its packets, and after 300 ms the client polled the followers 20 times a second for each
shard. The queue was in the network in front of a server. [Overload](../docs/operations/overload.md) describes the result.

## Measurements

`cpstore dev` on tmpfs in a network namespace, and `peak` with 256 clients and 2,000 keys: 2 s at half the ceiling, 12 s at
twice the ceiling, 5 s at half. Three alternating runs on 6 cores of a shared machine whose load average was 90 to 135, so
the CPU rows are noisy. Each ceiling is one closed-loop run of 6 s.

- *Link*: each metadata port is capped at 5,000 packets/s (`htb` with a large `overhead`, a FIFO of 5,000). Ceiling 3,003 ops/s.
- *CPU*: all servers share one core. Ceiling 4,635 ops/s.

| Limit | Build | Goodput, ops/s | Errors | Get p99 in the third second afterwards, ms |
|---|---|---|---|---|
| link | v0.1.0 | 1,148; 788; 1,053 | 10,616; 16,585; 6,929 | 13,828; no get ended; 13,500 |
| link | everything but the windows | 3,675; 4,356; 5,440 | 2; 0; 0 | 8,913; 3,555; 444 |
| link | with the windows | 3,403; 3,436; 3,052 | 0 | 28; 24; 25 |
| CPU | v0.1.0 | 2,373; 2,567; 1,754 | 1,184; 1,213; 9,782 | 12,517; 11,665; 13,304 |
| CPU | with the windows | 4,744; 4,268; 3,351 | 0 | 166; 87; 297 |

The second row also has the other speed changes, so it is not the pings' own gain. Its goodput exceeds that with windows,
probably because queues of several seconds let requests share packets. The windows give that up for bounded latency.

At 70% of the capacity, with a metadata server and two storage servers stopped (`TestFailover`, one run each), the slowest
operation took 301 ms after SIGKILL and 522 ms after SIGSTOP. None failed or was refused.

## Options

| Option | Verdict |
|---|---|
| Servers refuse by queueing delay | Only for listings and disk reads. Refusing a lookup costs the same packets as answering it. |
| One window per client | Rejected by calculation. With 7% of the steps at a hot server, its delay is 14 times the mean that the window controls. |
| One window per storage server | Rejected by calculation. 3,000 clients with one call each at 240 servers are 720,000 calls. |
| A window per metadata server, and one for storage | Chosen. |
| Refuse after a fixed wait | Rejected. 10,000 goroutines that start together wait as long as an open loop does. Only growth tells them apart. |

## Wrong guesses

- **A target of 50 ms.** On the fleet's machines, plain TCP already has a p99 of 100 to 400 ms. The target is 150 ms.
- **Refuse only above 64 waiting operations, after growth by 10%.** With 35 ops/s per client, the backlog reached 5 s and took
  over 5 s to drain. The thresholds are 16 operations and 5%; `publish` and `download` are marked instead.
- **A share of 1,024 calls per server.** At 240 puts/s, three clients then kept a queue of 4 s. It is 128.

## Noisy clients

`TestNoisyClient`, 256 shards, one run of 6 s each: put and get p99 of a quiet client, in ms. No run had an election,
the earlier build included.

| Noise | Before the listing queue | After |
|---|---|---|
| none | | 11; 5 |
| 32 listings with a delimiter | 991; 893, at 32 pages/s | 24; 18, at 13 pages/s |
| trickling, stalled or unread connections | | 12 to 15; 7 to 8 |
| 2,048 concurrent gets | | 32; 17 |
| 2,048 concurrent puts from 1 client | 803; 245 | 729; 184 |
| the same from 128 clients | | 1,008; 289 |

Saturating puts miss the aim of 3 times the normal p99 by far: the quiet key waits in the queue that the windows allow.
A lower target for the heaviest key would also throttle the main pipeline whenever a second key is active, so it was not
built. [Key isolation](key-isolation.md) continues this.
