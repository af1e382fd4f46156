# The servers' CPU under `peak`

## Problem

The target is 0.67 of v0.4.0's CPU per operation with TLS. `peak` had not been measured since encryption, packs and the witness group.

```sh
DEV_FLAGS=--tls scripts/bench-local.sh /dev/shm --workload peak --processes 8 --keep --keys 3000 --warmup 6s --duration 8s
```

These are exploring runs. The servers' figures come from `/proc/PID/stat`, and shares from `perf record -g` of one role.
On 32 idle cores, in µs per operation; the host withheld much time from a third pair, which had 1,066 and 1,244:

| | ops/s | Total | Clients | Metadata | Storage |
|---|---|---|---|---|---|
| v0.4.0 | 32,426; 33,568 | 779; 774 | 362; 359 | 171; 170 | 246; 245 |
| `9160db9d` | 29,741; 29,941 | 843; 855 | 404; 412 | 186; 189 | 252; 254 |

So it had become 9% more expensive, two thirds of that in the clients. [An earlier count](cpu-per-operation.md#a-count-of-the-work) still describes the work.

## Changes

Each gain is below the noise of whole runs, so a share of the profile or a count is the evidence. All are from 8 saturated cores of a loaded machine.

| Change | Measure | Before | After |
|---|---|---|---|
| Stacks | Stack growth, of a storage and of a metadata server | 4.6%; 4.5% | 3.0%; 3.0% |
| Witnesses | Their synced writes per operation, in three alternating runs | 0.14; 0.12; 0.10 | 0.09; 0.08; 0.09 |
| Removed keys | Their reads, of a metadata server | 2.2% | 0.1% |
| Row caches | Pebble's point reads; the lookup workers, of a metadata server | 10.1%; 3.8% | 7.6%; 1.5% |

The first three together, in three alternating runs. The machine's speed drifts, so the servers' CPU is relative to that of the clients in the same run:

| | Before | After |
|---|---|---|
| Metadata | 0.582; 0.574; 0.565 | 0.538; 0.554; 0.543 |
| Storage | 0.839; 0.826; 0.791 | 0.792; 0.799; 0.780 |
| Total, µs | 1,128; 1,145; 959 | 1,109; 1,087; 1,037 |
| Put p99, ms | 131; 132; 95 | 121; 158; 100 |

That is 5% of the metadata servers and 3% of the storage servers, or 2.5% of an operation. Afterwards, an operation has these counts:

| | System calls | `sendmsg` | `recvfrom` | `epoll_pwait` | `futex` | Syncs | Context switches |
|---|---|---|---|---|---|---|---|
| Metadata | 5.9 | 1.9 | 1.7 | 1.0 | 0.6 | 0.18 | 0.8 |
| Storage | 13.2 | 2.6 | 2.7 | 1.6 | 1.0 | 0.44 | 1.8 |

Verdicts, deletes and holes take about 4% of a storage server. Verdicts, ticks and the polls before deletes take about 7% of a metadata server.

**Stacks.** A flush, a handler and a part of a poller's batch each start a goroutine, whose stack doubled twice inside TLS. Each doubling adjusts all frames.
They now grow it first, while it has two frames. That one step is still 40% of the remaining cost. A pool of goroutines would save it, and was not built.

**Witnesses.** A commit asked them after waiting 5 ms for the third voter. On saturated cores every message takes that long, so the requests added load and
lost against the voter. The wait is now at least their mean latency, up to 25 ms. A commit beside a newly late voter thus takes at most twice that latency.
Only the time of a request changed, and not what decides a commit.

**Removed keys.** Each put of a new key read up to two absent rows, on every replica, if its shard had seen a delete in the last two hours. A Bloom filter
for each period now answers that. After a start, a snapshot or a resize it knows nothing about the periods that already have rows, and those are read as before.

**Row caches.** Their memory was divided among all shards of the cluster, although each of 32 servers has only 24 of 256. The reason was that the cache of a removed replica
was never freed. A server now divides it among its replicas once per tick, and frees the others. The measurement has the fleet's 742 ops/s per shard, the default timers, and 1,024 against
8,192 rows, in one run of 20 s each. A cluster with three metadata servers gains nothing. The cost does not depend on the number of servers.

### Safety of the cache and the filter

- A new cache is empty and starts only in `Publish`, when the database has every applied entry. So whatever a query reads into it is current, and later writes replace it.
- A disabled cache holds nothing and filters nothing, so it may replace another at any time. A running transaction keeps the cache that it began with, and has written all its rows to that.
- A query that began before the exchange may still read the old cache. That holds the rows as of the exchange, which lies between the query's start and its end.
- `recordRemoval` is the only writer of its table, and adds each row to the filter. A filter that is created later excludes all periods below `removal_end_period`,
  and one that reuses its memory excludes the period that had it. A wrong "maybe" costs a read, so replicas may differ in their filters.

**Review.** A model that had not written the code traced a change of the cache against transactions, queries, snapshots and `Load`, and the filter against expiry and restarts. It found no stale row and no result that
differs between replicas, also for the seek of a pack's removals. The wait for a late voter changes only a timer. It added no test.

## Result: the target is missed

`21642f89` also has the other changes to the transport and the client's reads until then. Four alternating runs on 8 saturated cores of a loaded machine:

| | Total, µs | Clients | Metadata | Storage | Put p99, ms |
|---|---|---|---|---|---|
| v0.4.0 | 846; 939; 874; 894 | 366; 404; 376; 386 | 195; 218; 209; 210 | 285; 316; 289; 298 | 80; 94; 93; 81 |
| `21642f89` | 926; 1,011; 915; 896 | 405; 439; 397; 390 | 219; 238; 214; 208 | 302; 334; 304; 297 | 95; 116; 107; 88 |

The ratio is 1.00 to 1.09, and the put p99 is worse. A commit now [waits for all voters](old-disks.md#cost-for-peak). A comparison of the two profiles shows these additions, in µs per operation:
decryption in the clients, 20; the witnesses' counts and the polls before deletes, about 13; and 4 in the writes of segments, probably for the page that an encrypted fragment's tag adds.
These runs are too short to fill the metadata database's L0, so they omit the cost of [its levels](metadata-levels.md#reads).

## What did not pay

Three clusters ran at once on 32 idle cores, each in a closed loop, with one of them unchanged. These are the variant's total over that one's, in two rounds.
The commit "Try inline Raft writes, heap settings, PGO and fixed replica sets" has the variants. A cluster that gets a larger share of the cores also looks cheaper, so differences below 3% mean little.

| Variant | Ratio | Decision |
|---|---|---|
| Stacks grown in one step | 0.98; 0.98 | Kept |
| Profile-guided optimization, from 12 profiles of `peak` | 1.00; 1.03 | The build takes 270 s of CPU, and each refresh repeats it |
| The event loop and the followers' confirmations write their messages themselves | 1.00; 0.98 | It [sends more packets](metadata-mechanisms.md#wake-ups) |
| Confirmation requests too | 1.04; 1.07 | They then hold the readers' mutex during a system call |
| 64 MiB of heap ballast in every process | 0.97; 0.99 | Collections are 1 to 2% of each role. A library cannot do this for its clients |
| Huge pages for the whole heap | 0.99; 0.99 | 4% of a metadata server. Go offers no call for it; the kernel's setting `always` should do the same |
| Polled sockets removed from the runtime's poller | 0.98; 0.97 | Earlier trials stayed within the noise. It needs the runtime's private descriptor, and one of two runs with all variants together hung, for a cause that was not found |
| Servers with 4 and 2 processors, one round | 0.99; 1.02 | Metadata servers saved 11 and 15%, and the others spent it |

**The servers alone cannot reach the target.** They have 52% of the CPU. On the idle machine, the scheduler's search for work was 10% of a storage server and 13% of a metadata server; it has 18%
at 3,000 ops/s. The largest other parts are the kernel's TCP path for 7 messages per operation, Raft's apply, and tmpfs. Three clusters on the same cores needed 930 to 1,190 µs where one needed 850,
with less idle time, which points to cache misses.

## Fixed replica sets

Metadata servers in disjoint sets of three would each have two Raft peers. The planner's model, with 256 equally busy shards and three replicas:

| | Sets of three | Genesis, 3 racks of 11 | Genesis, racks of 11, 11 and 10 | Many sets |
|---|---|---|---|---|
| Mean peers | 2 | 4 | 7.1 | 23.6 |
| Busiest leader with one server down, over the mean | 1.46, calculated | 1.25 | 1.21 | 1.12 |
| Servers that can send its replacement's snapshots | 2 | 4 | 5 | 24 |
| Pairs of servers whose loss stops a shard; shards that it stops | 6%; 23 | 13%; 12 | 23%; 7 | 74%; 2 |
| Triples whose loss destroys a shard; shards that it destroys | 0.2%; 23 | 0.6%; 8 | 1.0%; 5 | 4.7%; 1 |
| Mean peers after one replacement | 3.2 | 5.4 | 8.3 | 23.1 |

Twelve metadata servers with 96 shards served 6,000 ops/s of inline objects on a heavily loaded machine, in three alternating runs:

| | Sets of three | Genesis | Many sets |
|---|---|---|---|
| Metadata CPU, µs per operation | 525; 324; 454 | 599; 338; 423 | 427; 400; 417 |
| TCP segments per operation | 7.4; 5.5; 7.1 | 8.1; 5.7; 6.8 | 8.1; 8.0; 8.0 |

The sets gain nothing beyond the noise, since [genesis already chooses few peers](placement-by-load.md#few-peers-from-genesis). They make a loss rarer and larger, raise the load after a failure
by half, and last only until the first replacement. Placement is unchanged. The time of a replacement was not measured.
