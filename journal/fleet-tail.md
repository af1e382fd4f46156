# The fleet's rate, and the tail that remains

v0.1.0 delivered 38,670 ops/s when 190,000 were offered to 240 servers. These runs follow the changes for [hot lookups](hot-lookups.md),
[overload](overload.md) and [Raft's packets](raft-packets.md), whose entries give each change's own gain. Here they were measured only
together. The final figures are in [scale](../docs/reference/scale.md). Every row below is one exploratory run of 10 to 15 s.

## A quarter of the fleet, with generators of two cores

| 47,500 ops/s offered; a new cluster for each pair | Delivered | Get p50; p99, ms | Errors; refusals |
|---|---|---|---|
| floor | 47,480 | 16; 98 | |
| before the speed work (`09c3b67`) | 42,235 | 58; 18,088 | 70,023; 0, with a 5 s request timeout |
| floor | 47,641 | 17; 80 | |
| after most of it (`6e033b1`) | 47,333 | 61; 545 | 0; 12,605 |

**The generators that fall behind** were blamed on the `GOMAXPROCS` governor. They no longer had one, and a few of the 40 still collapsed.
Their machines were near saturation under the floor too, with up to 23% of their time stolen. The worst sent 40% more bytes than the median,
which points to hedges and restaging as the feedback. With client-side admission the worst generator delivered 1,046 of its 1,187 ops/s
instead of 261. At full size the floor itself failed on two-core generators (get p99 4.5 s at 190,000 ops/s, in a cluster that also had two
machines with broken links), so the final runs use three cores.

**Overload**, on the second of those clusters: 24,000, then 100,000 for 15 s, then 24,000 ops/s. It delivered 55,400 during the overload, with
no error, and the p99 was normal one second after its end. The closed-loop ceiling was not measured there.

**Conditional writers**, on the same cluster: 500 writers made 40 swaps/s. A single writer was not measured.

## Tried without a gain

A lookup spent about 19 ms inside its metadata server at 47,500 ops/s, where the kernel's round trip to the other replicas was 10 to 20 ms.
These runs used 8 metadata machines and 5 KiB objects at that rate.

| Change | Get p50; p99, ms | Unchanged build |
|---|---|---|
| `GOGC=800` on the servers, since a trace showed goroutines waiting in GC assists | 20; 87, 22; 218, 21; 322 | 23; 79 |
| The same with `GOMAXPROCS=2` | 28; 177 | |
| Start a confirmation round after 1 ms, without waiting for the previous one | 17; 63, 16; 64 | 18; 61, 15; 60 |
| The same after 2 ms, with Raft's pacing limited to 1.5 ms | 17; 72, 14; 59 | the same |

None was kept. The three runs of the first row are of one configuration, so a p99 from 10 s on these machines can vary fourfold. The last two
rows are of a later build, which flushes outgrown memtables. Before that, a 1.4 s stall of many shards had coincided with a burst of disk
writes on most metadata servers.

## What the five-minute run suggests

The get p99 of single seconds ranged from 111 ms to 3.4 s, and was lower in the second half. These were the leads;
[metadata stalls](metadata-stalls.md) has the causes.

- The first two minutes were the worst. The logs of the run show leaders being moved, peers declared silent, and a server marked slow,
  although no fault was injected.
- The disk rebalancer ran throughout, on nearly empty disks, and each of its cycles scans a shard. Its threshold is relative to the mean
  utilization, and the short `repair_delay` makes it run more often.
- The busiest metadata machine receives only 18% more packets than the median, so the hot shard's lookups no longer bind. All of them use
  about 2.7 of 4 cores, of which cpstore has 1.2. Applying entries was 29% of that in a profile of the quarter fleet.

The run with failures on the quarter fleet gives the best lead. It stalled twice for about 2 s with no fault in progress. Every metadata server
writes a burst to its disk about every 23 s, which fits the forced flush after `flushDelay`, and both stalls overlapped one on a server that
appeared to lead a hot shard. Most bursts cause no stall.

## Where the time goes on 30 storage servers

Measured for v0.3.0, with quorum rounds but before the cache of delete queues: 4 metadata servers and 375 clients with a key each. Each row is one run on the same machines,
none of which was excluded for being slow. `peak` ran for 30 s after 25 s of warm-up, and the floor for 15 s.

| `--clients 375` | Put p50; p99, ms | Get p50; p99, ms |
|---|---|---|
| `$fleet floor`, 23,750 ops/s | 15.2; 52 | 13.1; 41 |
| `$fleet peak` | 29.2; 73 | 14.5; 44 |
| `$fleet floor`, 47,500 ops/s | 29.8; 129 | 24.2; 98 |
| `$fleet peak` | 70.7; 234 | 34.6; 118 |

| Traces, ms | Median put at 23,750 | Slowest 1% | Median put at 47,500 | Slowest 1% |
|---|---|---|---|---|
| Fragments in transit, or unanswered until a hedge won | 6.8 | 27.3 | 19.4 | 100.9 |
| The slowest fragment's queue, write and sync | 8.0 | 8.1 | 20.4 | 17.2 |
| Commit in transit | 4.6 | 17.0 | 11.9 | 37.9 |
| Commit in the leader | 8.7 | 36.1 | 17.4 | 144.0 |

The put p50 is 1.9 times the floor's, against a target of 1.3. The floor has no disk, and the 14 ms between them are the slowest of five fragment syncs (8 ms),
and what a commit takes beyond a Raft round trip (5 ms: the proposal window, the log sync and the apply). The disks are ext4 with a journal on loop devices, where
the mean sync takes 1.4 to 3 ms. [Recycling](write-path.md#recycling-built-and-removed) did not shorten it.

At 47,500 ops/s, one metadata server had 47% of the time of the slowest puts. It was not among the profiled ones. On the two that were, 4 of 6,000 log syncs
exceeded 13 ms, and 273 of 5,800 apply batches, so the applier is the next thing to examine. It had a third of the CPU time.

Giving leaders and followers different appliers gained nothing on one machine, and was not kept. With inline objects at 12,000 ops/s, twelve alternated runs of 9 s
on four machines had a median commit of 0.5 to 1.1 ms in the server, against 0.5 to 0.8. It was not tried on separate machines.
