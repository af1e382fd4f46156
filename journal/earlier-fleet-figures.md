# Separate machines of two cores, before v0.2.0

These runs of development builds had a p99 of about ten times the network's. Most of that was [stalls](metadata-stalls.md) and CPU
queueing, so later clusters have more cores. [Scale](../docs/reference/scale.md) has the present figures.

## Setup

One server on each machine; 256 shards; 8+3 coding (2+3 at 64 KiB); TLS; Cubic with `tcp_slow_start_after_idle=0`. Each machine has an
8 GiB data disk, so the timers are short: `read_lease` 10 s, `stage_timeout` 15 s, `repair_delay` 30 s.

| Cluster | Storage machines (2 cores) | Metadata machines (4 cores) | Generator machines (3 cores) | Clients |
|---|---|---|---|---|
| full | 240 | 32 | 160 | 3,000 |
| quarter | 60 | 8 | 40 | 750 |
| eighth | 30 | 4 | 20 | 375 |

These are virtual machines on shared hosts, and some lose up to 40% of their CPU time to other tenants. Their traffic goes through a tunnel
on each machine, which uses more CPU than cpstore does. An idle round trip takes 2 ms. Speeds vary from cluster to cluster, so compare a
figure only with the floor beside it.

## Peak load

The full cluster, 190,000 ops/s offered, commit `3ceaeff`, one run each. No operation ended in an error.

| | Duration | Delivered, ops/s | Refused | Put p50; p99, ms | Get p50; p99, ms | Worst generator's put; get p99, ms |
|---|---|---|---|---|---|---|
| floor | 30 s | 189,961 | | 14; 50 | 13; 44 | 336; 287 |
| `peak` | 5 min | 189,368 | 0.13% | 66; 428 | 46; 506 | 545; 631 |
| `peak-static` | 30 s | 189,525 | 0.39% | 70; 655 | 59; 647 | 1,065; 1,204 |

The target is a p99 of at most twice the floor's for puts and 1.5 times for gets; `peak` has 8.6 and 11.4 times. Most of the tail is at the
metadata servers: staging alone has a p99 of 139 ms, and a delete, which touches no storage server, 289 ms.

| Median; busiest machine, in `peak` | Metadata | Storage | Generator |
|---|---|---|---|
| cpstore's CPU, cores | 1.17; 1.34 | 0.37; 0.43 | 0.63; 0.81 |
| The whole machine's CPU, cores | 2.72; 2.96 | 1.35; 1.46 | 1.72; 2.05 |
| Packets received per second | 16,400; 19,400 | 4,500; 6,700 | 5,300; 5,300 |
| The same for the floor | 14,200; 14,600 | 4,200; 4,300 | 4,400; 4,500 |
| RSS, MiB | 1,325; 1,671 | 339; 437 | 445; 501 |

An operation costs 1,199 µs of CPU in servers and clients together, and 13.0 packets. The floor needs 691 µs and 11.4 packets.

### The tail on a small cluster

The runs on the full and the quarter cluster predate the [removal of the metadata servers' stalls](metadata-stalls.md), which was measured
only on 3 or 4 metadata machines, with 11 storage machines and 5 KiB objects. One run each, of 90 to 120 s:

| At the fleet's 6,000 ops/s per metadata server | Put; get p99, ms | The floor's |
|---|---|---|
| With the stalls | 344; 175 | 30; 27 |
| Without them | 99; 57 | 30; 27 |
| With all of those changes, on another cluster | 96; 57 | 40; 39 |

So puts still **miss** twice the floor, and gets met 1.5 times in one of two runs. At 5,100 ops/s per server, the longest operation took 0.75 s at a
power loss and 0.59 s at a partition, and under 0.25 s at the server's return.

## Failures and the three races

The **quarter** cluster at 47,500 ops/s for five minutes, commit `0e13d47`, one run, with a `stage_timeout` of 40 s. `peak` has
`--late-commit-delays 30s,41s,50s`, and runs beside `contention --size 64KiB --reader-pause 40s` with 500 writers. Its 14.25 million
operations had no error, refusal or violation.

| | Delivered, ops/s | Put p50; p99, ms | Get p50; p99, ms | Worst generator's put; get p99, ms |
|---|---|---|---|---|
| floor, for 30 s | 47,494 | 17; 51 | 15; 46 | 72; 67 |
| `peak`, through the failures | 47,394 | 48; 142 | 28; 96 | 203; 153 |

| Failure | Longest operation | When the server returns | Target |
|---|---|---|---|
| A metadata machine loses power for 10 s | 0.77 s | 1.67 s | 1 s: **missed** at the return |
| Another is partitioned for 20 s | 0.79 s | 1.81 s | 2 s |
| Three storage servers are lost | 0.27 s | | 1 s |

Operations also took up to 2.42 s twice while no failure was in progress. That stall and the one at the return are [fixed](#the-tail-on-a-small-cluster).

| Race | Result |
|---|---|
| Late commits | 1,691 committed and were read back; 1,781 lost to the abort and stayed absent |
| 500 writers of one key | 4,009 swaps, 4 to 17 for each writer; 144 reads that lasted four leases returned whole versions |
| Writes in doubt | 18,699 puts took over 250 ms, and each resolved to the outcome that it had returned |
| Afterwards | `fsck --verify-data`: 27,172 objects, nothing degraded, no orphan |

## Thirty servers

The **eighth** cluster at commit `cbc7590`, one run each, with no error or violation. [MinIO and SeaweedFS](peers-on-separate-machines.md)
ran on the same machines.

| Topic | Target | Result |
|---|---|---|
| Ceiling | 85% of the floor's | **Missed**: 40,842 against 64,698 ops/s, or 63%. That is 1,361 per storage server |
| p99 of 50 ms for puts and 20 ms for gets | an eighth of 95,000 ops/s | **Missed** at every rate below. The floor keeps the limits up to 16,300 ops/s |
| Twice the ceiling offered | 90% goodput; normal p99 within 2 s | Goodput met: 52,553 ops/s, or 129%. Recovery **missed**: 5 s |
| `large` | 80% of plain TCP | Gets met: 5,483 against 5,969 MiB/s, or 92%. Puts **missed**: 3,663 against 6,084, or 60% |
| Repair | foreground p99 at most twice normal | Gets met: 55 against 29 ms. Puts **missed**: 134 against 52 ms |

**Ceiling.** A closed loop of 30 s with `--concurrency 3000`, for the floor too. The overload below delivered more, so 100 operations
in flight per server understate the capacity. An operation costs 872 µs in servers and clients and 10.9 packets; the floor needs 300 µs and 10.8.

**Latency.** Consecutive steps of `--schedule`, of 20 s for `peak` and 6 s for the floor:

| Offered, ops/s | Floor's put; get p99, ms | Put p50; p99, ms | Get p50; p99, ms |
|---|---|---|---|
| 4,084 | 20; 18 | 18; 51 | 7; 69 |
| 10,211 | 20; 18 | 22; 51 | 9; 27 |
| 16,337 | 23; 20 | 28; 75 | 13; 38 |
| 22,463 | 25; 22 | 33; 115 | 16; 60 |
| 28,590 | 32; 28 | 43; 173 | 22; 72 |

The first row contains one stall of 200 ms, of unknown cause. In its median second, the p99 was 31 ms for puts and 14 ms for gets.

**Overload.** The same run then offered 81,684 ops/s for 10 s, between two steps of 22,463. The excess got `ErrOverloaded`. Puts that
succeeded took up to 7.5 s, and refusals continued for 5 s after the overload.

**Large objects.** `--workload large --concurrency 60 --clients 60 --keys 240`, for 30 s in each direction, and 15 s for the floor. The rates count
object bytes, and both kinds of put send 11/8 of that. The floor has no TLS, checksum or disk.

**Repair.** One server was killed under `peak` at 396 ops/s per server. `repair_rate` was 1 MiB/s, to stand in for full disks, and
`repair_delay` 10 s. The others rebuilt 490 MiB in 24 s, which is 20 of the permitted 29 MiB/s. The put p99 exceeded twice its normal value
in 2 of those seconds, most in the first, when a quarter of the data is rebuilt in a burst.

## Measured with v0.1.0 only

These runs had two storage servers on each machine of 6 cores, and lasted seconds.

| Topic | Target | Result |
|---|---|---|
| Scaling: closed-loop throughput per server at 240 servers, against 30 | at least 85% | 454 against 1,529 ops/s, or 30%; 40% on a second cluster. **Missed.** |
| Repair of one server with about 512 MiB under load, at a `repair_rate` of 1 MiB/s: 240 servers against 30 | at least 6 times as fast; foreground p99 at most twice normal | 73 against 25 MiB/s, or 2.9 times: **missed**. The p99 rose by at most 1.2 times. |
| Idle cost of 1,005 storage processes, against 240, on 15 machines | grows no faster than the node count | twice the storage CPU and 1.2 times the metadata CPU, at the [baseline](baseline.md)'s code; 27 MiB per process |

Not measured on separate machines: `peak-cold`, and on the full cluster failures, the ceiling and repair.

## v0.2.0 on the full cluster, and an early build of v0.3.0 on the eighth

### Peak load

v0.2.0 on the full cluster, with one access key. One run of 49 million operations had no error and no violation.
The last three steps followed the loss of three storage servers, and are too short for a steady state.

| Offered, ops/s | Seconds | Delivered, ops/s | Put p50; p99, ms | Get p50; p99, ms | Refused |
|---|---|---|---|---|---|
| 190,000 | 75 | 189,552 | 35; 85 | 20; 59 | 0 |
| 190,000, with failures | 100 | 189,558 | 33; 91 | 20; 64 | 0 |
| 285,000 | 20 | 284,582 | 69; 260 | 47; 222 | 0 |
| 380,000 | 10 | 374,805 | 163; 811 | 111; 758 | 515 |
| 600,000 | 6 | 452,369 | 420; 1,556 | 299; 1,589 | 778,236 |

- **The p99 limits of 50 ms for puts and 20 ms for gets are missed.** The floor was not measured on this cluster. On one with fewer cores,
  it had 50 and 44 ms at 190,000 ops/s.
- **At twice the peak, the limits of 150 and 100 ms are missed.** Lookups slow down at the metadata servers, which still have idle cores.
  On smaller clusters, they [wait for the network](metadata-mechanisms.md#why-lookups-queue-beside-idle-cores).
- Two seconds after the overload, the p99 was 160 ms for puts and 71 ms for gets.

### Failures

In the same run, at 190,000 ops/s. The target is no failed operation, and none longer than 1 s.

| Failure | Longest operation |
|---|---|
| A metadata machine loses power | 1.03 s: **missed** |
| A metadata machine is partitioned | 0.89 s |
| Three storage machines lose power | 0.81 s |

### Thirty servers

The eighth cluster, with an access key for each client. 23,750 ops/s is the peak's rate per server. Each run measured 30 s after a
warm-up of 25 s, and none had an error, a refusal or a violation. The two releases alternated.

```sh
$fleet alternate 3 old,new peak peak --rate 23750 --clients 375
```

| At 23,750 ops/s | Runs | Put p50, ms | Put p99 | Get p50 | Get p99 | Worst generator's put; get p99 |
|---|---|---|---|---|---|---|
| Early v0.3.0 | 3 | 23–24 | 51–55 | 10–11 | 32–34 | 70; 48 |
| v0.2.0 | 3 | 25–30 | 52–68 | 11–12 | 31–40 | 89; 60 |
| Network floor, before and after | 2 | 10–13 | 33–42 | 9–12 | 31–35 | 70; 60 |

- The get p99 is at the floor's. **The put p99 misses 1.25 times the floor's, and the put p50 misses 1.3 times.** A put waits for two
  syncs that the floor lacks: a median one spends 5 to 7 ms in storage servers, and 8 ms in the Raft round.
- **Twice the rate misses the limits of 150 and 100 ms.** One run delivered 47,423 ops/s with a p99 of 208 and 158 ms. Its slowest 1% spent
  three quarters of their time in the network. The floor's p99 was over 3 s at that rate, on generators that included one with a slow link.
- **S3 misses its target of twice the native p99.** Through 12 gateways of six cores, v0.2.0 had a p99 of 823 and 696 ms, and 48 and 35 ms at
  half the rate. At the full rate each gateway sends 170 MB/s, which is near the limit of these machines' links.
