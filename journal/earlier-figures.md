# Figures of v0.1.0 to v0.3.0

The results that v0.2.0 was released with, beside its targets, and [then those of v0.3.0](#an-early-build-of-v030). The commands and the links are those of that time.
[Performance](../docs/reference/performance.md) has the present figures.

| Topic | Target | Result |
|---|---|---|
| CPU per `peak` operation on tmpfs | At most 350 µs, or 0.75 of v0.1.0's | **Missed**: 578 µs, 0.84 of v0.1.0's. [Its messages alone](#where-the-cpu-time-goes) cost 226 to 393 µs |
| `peak` latency | p99 of 50 ms for puts and 20 ms for gets | tmpfs: met at 41,600 ops/s. Disk: **missed** for puts, 108 ms at 16,000 ops/s in a closed loop |
| `peak` on disk | 10× the best peer, or 85% of the disk's bound | **Missed**: 21,500 ops/s, about half of the bound. No peer was measured beside it |
| `peak` through S3, on disk | 7× the best peer; the p99 limits at 80% of its own ceiling | Both **missed**: 18,100 ops/s, 4.0× SeaweedFS; a put p99 of 0.4 to 7 s |
| `mixed-size` | Small-operation p99 at most 2× that of `peak` | On disk, gets met, 1.8×, and puts **missed**, 2.9×. Through a saturated gateway: met, 0.2× to 0.7× |
| `large` put on tmpfs | 2× the best peer | **Missed**: 4.58 GiB/s, 1.64× MinIO |
| One 20 GB get to a file | 1 GiB/s, or the disk's bound | Met: 1.76 GiB/s. The worst run, 0.88, was at the disk's bound |
| A new client's first get, at 3 ms round trips | Half of v0.1.0's time | Met: 28.7 (26.8–30.6) against 64.0 ms, with TLS, 3 metadata and 8 storage servers ([method](short-handshake.md)) |
| `peak-cold` on hard disks beside flash | 790 ops/s per server within the p99 limits | Met, with 24% of the reads from hard disks: 12 and 15 ms |
| `large` on hard disks | 70% of their bandwidth | Puts: met, 80%. Gets: **missed**, 64% |
| `contention`, 500 writers | 70% of one writer's swaps/s; no writer starves | Met in the median, 79%; one run had 69%. No writer starved |

**Not measured by this method:** MinIO on `peak`, TLS, and the native client in an open loop near its ceiling. For most of these there are [short runs of v0.1.0](#figures-of-v010-from-runs-of-a-few-seconds).

## Hardware and method

- An otherwise idle VM: 32 AMD EPYC vCPUs, 125 GiB, one virtual disk with ext4. Its host has other tenants and differs between tables, so compare figures only within a table. On another host, v0.1.0 used 475 µs per `peak` operation on tmpfs over 15 s, against 691 here.
- Before the `peak` runs, part of the VM's memory was written once (up to 24 GiB for tmpfs, 98 GiB for the disk), because the first write to a page faults in the host.
- 3 metadata servers, 8 storage servers and the generators share the cores and use loopback, without TLS. Every write is synced, and gets hit the page cache. `stage_timeout` is 5 s and `read_lease` 3 s.
- A figure is the median (range) of three runs of 30 s. v0.1.0 (`9c4cb00`) alternates with v0.2.0 (`9a87829` for `peak` on tmpfs, otherwise `0e13d47`), both with the latter's generator. No run had an error, a refusal or a violation. [The journal](steady-state-runs.md) lists every run.

## `peak` in a steady state

A closed loop of 256 separate clients in 8 processes, measured after reclamation has begun.

```sh
scripts/bench-local.sh /dev/shm --workload peak --processes 8 --keep   # /var/tmp for the disk
```

| | ops/s | CPU µs/op | Put p99, ms | Get p99, ms |
|---|---|---|---|---|
| tmpfs, v0.2.0 | 41,623 (36,913–44,067) | 578 (553–617) | 27.1 (23.7–27.8) | 10.6 (10.2–12.0) |
| tmpfs, v0.1.0 | 33,625 (32,346–37,237) | 691 (677–728) | 26.9 (25.0–33.5) | 19.5 (17.7–20.4) |
| Disk, v0.2.0 | 15,988 (15,878–21,917) | 896 (872–923) | 108 (105–123) | 9.3 (8.1–13.0) |
| Disk, v0.1.0 | 16,687 (16,269–17,222) | 772 (770–855) | 98 (98–107) | 10.4 (10.0–13.8) |

- On tmpfs, throughput is 14% to 24% higher in each pair of runs. The clients use 269 µs against 425, but **the servers and the kernel use 309 against 265**. On disk, the ranges of throughput overlap.
- **On disk, CPU per operation regressed by 16%**, and the median put p99 is 9% higher. The clients use 485 µs against 445, and the servers and the kernel the rest. These runs predate a [fix of a part of the storage servers' share](disk-bound.md).
- The worst generator's p99 is within 5% of the merged one in every run.

### Where the CPU time goes

`tools/netfloor` sends the messages of `peak`, without its deletes, between as many processes. It stores, replicates and checks nothing. These runs of 4 s alternated with the tmpfs runs above.

```sh
make tools
GOMAXPROCS=1 scripts/bench-floor.sh --warmup 1s --duration 4s
```

| `netfloor` | ops/s | CPU µs/op |
|---|---|---|
| `GOMAXPROCS=32`, as in an untuned program | 75,290 (68,931–78,290) | 393 (383–411) |
| `GOMAXPROCS=1`, so that no process wakes a second thread | 69,039 (67,152–71,912) | 226 (219–233) |

The second row is the lowest measured cost of these messages. The profile below puts the files, Raft, Pebble, checksums and content at 22% of the total, or 130 µs more, so this design needs about 355 µs on this machine.
TLS would add at least 29 µs, calculated from the speed of AES-GCM.

| Percent of the samples of `perf record -g` | Clients | Metadata | Storage |
|---|---|---|---|
| TCP, with waking the receiver | 13.0 | 4.5 | 7.7 |
| Go scheduler, futexes and epoll | 6.4 | 2.9 | 4.9 |
| tmpfs | | 0.2 | 6.8 |
| Other system calls and page faults | 1.8 | 2.1 | 1.2 |
| Allocation and garbage collection | 4.6 | 2.3 | 1.3 |
| Raft, the shards and Pebble | | 8.8 | 0.3 |
| Checksums, coding and copies | 2.8 | 0.5 | 0.6 |
| Generating and verifying content | 2.3 | | |
| Other Go code, with timers and channels | 15.8 | 2.5 | 6.7 |

The profile is from a machine that was already half busy. No function in the clients' last row has 1%. [The journal](shared-poller.md) lists what gained nothing.

### Against the disk's bound

The VM's disk alternates, for 10 s or more at a time, between about 450 and 1,400 to 2,300 MiB/s. An operation writes 27 KiB,
which is the size of its coded fragments. At commit `5a11890`, with memory that had not been written before:

| | Written to the device, MiB/s | In the slow periods | In the fast periods |
|---|---|---|---|
| `peak`, 21,493 (14,924–23,224) ops/s | 574 (388–694) | about 390 | 650–900 |
| `fio`, two runs of 20 s | 1,120; 1,269 | about 450 | 1,400–2,300 |

```sh
fio --name=w --directory=DIR --rw=write --bs=1M --numjobs=8 --size=5G --runtime=20 --fallocate=none \
  --refill_buffers --group_reporting --fdatasync=1   # once with --direct=1
```

In the fast periods, `peak` is limited by the latency of its 256 clients and not by the disk's bandwidth.

## Through S3

Four gateways and six storage servers on disk, at `dea2abe` and `66aa712`. SeaweedFS, the faster peer in short runs, ran its best case
before each run, with [equal settings](../docs/internals/comparison.md). MinIO was not run.

```sh
make compare COMPARE_FLAGS="--stores seaweedfs --rows peak-new-keys"
make compare COMPARE_FLAGS="--stores cpstore-s3 --rows sweep --sweep-workload peak --sweep-keys 20000 --sweep-fractions 0.8"
```

| | ops/s | CPU µs/op | Put p99, ms | Get p99, ms |
|---|---|---|---|---|
| SeaweedFS, closed loop | 4,522 (3,804–5,115) | 3,277 (3,133–3,450) | 582 (578–840) | 20 (17–43) |
| cpstore, closed loop | 18,101 (13,930–21,628) | 1,029 (899–1,118) | 127 (91–189) | 16 (15–20) |
| cpstore, 80% of that offered | 14,514 (11,122–16,761) | 1,324 (1,315–1,352) | 3,244 (371–7,209) | 489 (16–1,237) |

- The ratio was 3.7, 4.2 and 4.0. The native client has about the same rate on this disk.
- The open loop writes 290 to 460 MiB/s, about what the disk takes in its [slow periods](#against-the-disks-bound), which is the probable cause of its p99. **Its fastest run had 21,986 errors**, whose kind was not recorded. No other run had any, and none had a violation.
- One run on tmpfs had 25,926 ops/s, and at 80% a p99 of 391 ms for puts and 358 ms for gets. Its host withheld a seventh of the CPU time.

### A saturated gateway

The gateway has one core, and the other servers and the generators four. Two runs on tmpfs, at `66aa712`. In the second, the host withheld a fifth of the CPU time.

```sh
TMPDIR=/dev/shm taskset -c 0-4 make latency BENCH=Gateway
```

| Measured load | Another access key's closed loop | HEAD p99, ms | Get p99, ms | Put p99, ms |
|---|---|---|---|---|
| `peak`, closed loop | | | 88; 156 | 93; 187 |
| `mixed-size`, closed loop, small operations | | | 19; 102 | 20; 122 |
| 150 ops/s | none | 2.5; 46 | 3.2; 48 | 4.0; 65 |
| 150 ops/s | 256 puts of 2 MiB | 7.7; 86 | 10; 119 | 13; 139 |
| 150 ops/s | 256 gets of 8 MiB | 4.6; 47 | 5.5; 61 | 6.5; 73 |
| 150 ops/s | 2,048 operations of `peak` | 6.0; 121 | 7.4; 183 | 9.5; 264 |

## `mixed-size`

The native client on disk at 3,000 ops/s, one run each at `66aa712`. The small objects of `mixed-size` are twice as large on average as those of `peak`.

```sh
scripts/bench-local.sh /var/tmp --workload mixed-size --rate 3000 --keys 5000 --keep
```

| Small operations | `peak` | `mixed-size` |
|---|---|---|
| Put p99, ms | 12.6 | 37.1 |
| Get p99, ms | 4.1 | 7.4 |

Eight stores share one device here, so a small commit probably waits behind the large commits of all of them.

## Large objects

| | cpstore | Beside it |
|---|---|---|
| `large` put, tmpfs, 6 storage servers, GiB/s | 4.58 (4.51–4.69) | MinIO: 2.80 (2.75–2.84) |
| 20 GB from tmpfs to a file on disk, GiB/s | 1.76 (0.88–1.89), with 103 MiB of RSS | `fio`, direct at depth 8: 0.83; 0.95 |
| `publish` of 4 files of 1 GiB, disk, seconds | 2.84 (2.68–3.03) | s5cmd to MinIO: 3.35 (3.30–3.35) |
| Their `download`, synced, seconds | 4.41 (4.25–4.43) | s5cmd and a sync: 4.65 (2.75–4.83) |

```sh
make compare COMPARE_FLAGS="--rows large --stores cpstore,minio --dir /dev/shm"
make compare COMPARE_FLAGS="--rows large-files --stores cpstore,minio"
cpstore bench --workload large --bucket big --keep --keys 1 --concurrency 1 --duration 10ms --warmup 0 --stream-size 20GB
time cpstore get big/stream /var/tmp/copy
```

- **Puts** keep 27 of the 32 cores busy. In a profile on 5 cores, half of the CPU allocates, fills and frees tmpfs pages ([journal](large-transfers.md)).
- **The peers** keep overwritten versions for longer than the memory lasts. MinIO's `.minio.sys/tmp/.trash` was therefore emptied twice a second, after a warm-up of 6 s. SeaweedFS, at a third of MinIO's rate in short runs, was left out.
- **A get to a file** syncs during the transfer. If new page cache is slower than 1 GiB/s, as in a fresh VM, it evicts what it has synced, so the file's first reader uses the disk.

## Hard disks beside flash

Real server processes on modelled [disks](../docs/operations/disk-classes.md), each an ext4 file system on a loop device in memory. A hard disk serves one request at a time at 150 MiB/s, plus 1/120 s unless the request follows the previous one without a flush. It has no cache and does not reorder. fio measures 118 random reads a second, 143 to 146 MiB/s, and 38 synced appends a second. Flash has no added delay.

```sh
make build
scripts/bench-hard-disks.sh peak-cold   # as root; also with --no-flash-class
scripts/bench-hard-disks.sh moved       # also: large, fio
```

Five servers have twelve hard disks and 4 GiB of flash each, with 2+3 coding and a `read_lease` of 3 s. Fragments are evicted from the page cache about every 2 s. Each row is **one run**, at `4d73f16` unless stated, and had no error or violation.

**`peak-cold`** offers 790 ops/s per server for 5 minutes. It writes 38 GiB of fragments, after 15 GiB for its 100,000 keys.

| | Delivered, of 3,950 ops/s | Refused | Put p50; p99, ms | Get p50; p99, ms | Reads from hard disks | Hard disks busy |
|---|---|---|---|---|---|---|
| With the flash class | 3,941 | 0 | 4.4; 11.7 | 2.5; 15.2 | 24% | 23% |
| Without it (`b162615`, beside another cluster) | 3,817 | 3% | 1,712; 4,096 | 225; 1,573 | 98% | 99% |

Demotion held flash at 72 to 73% use. Two [earlier runs](disk-classes.md) with the flash class shared the machine with another cluster, and missed the limits: 86 and 60 ms, and 33 and 30 ms with 3 GiB of flash.

**Objects that have moved to hard disks**, with gets only, for 20 s at each rate:

| Gets/s per server | Hard disks busy | p50; p99, ms |
|---|---|---|
| 60 | 9% | 10.8; 13.2 |
| 312, half of the peak | 44% | 11.0; 19.8 |
| 624, the whole peak | 83% | 19.6; 606 |

**`large`** has 8+3 coding and eleven servers with **one** hard disk each, 1,650 MiB/s in all. Twelve disks in one server were not measured. Each phase lasts 30 s, at concurrency 16.

| | Objects, MiB/s | Of the disks' bandwidth, parity included |
|---|---|---|
| Put | 955 | 80% |
| Get | 1,057 | 64%: **missed**. The disks read 1,150 MiB/s, and one seek per 4 MiB fragment allows 76% |

## `contention`

One key of 1 KiB on disk, with 16 readers. The warm-up is 3 s, so the generator does not count these runs as a steady state; the object is stored in the metadata and has no fragments to reclaim.

```sh
scripts/bench-local.sh /var/tmp --workload contention --concurrency 500 --warmup 3s --keep   # and --concurrency 1
```

| | v0.2.0 | v0.1.0 |
|---|---|---|
| One writer, swaps/s | 554 (430–564) | 586 (551–608) |
| 500 writers, swaps/s | 403 (384–447) | 173 (159–223) |
| Their ratio in each run | 79% (69–94%) | 29% (29–37%) |
| Swaps per writer, over all runs | 23 to 29 | 1 to 24 |
| A losing put's p99, ms | 2,064 (1,597–2,507) | 27 (21–29) |

The server delays its replies to losing writers, so a losing put now takes 1.1 s in the median ([journal](conditional-writers.md)). With one writer, CPU per swap, readers included, regressed by 30%.

## Noisy clients and overload

A quiet client runs `peak` over 200 keys at 300 ops/s beside another [access key's](../docs/operations/overload.md) load. The servers
(256 shards, tmpfs) share 6 cores of an idle VM. Each figure is one run of 30 s. The target is 3 times the p99 without noise.

```sh
TMPDIR=/dev/shm taskset -c 0-11 make latency BENCH=NoisyClient   # or 0-9
```

| Noise | Put p99, ms | Get p99, ms | Noise, ops/s | Target |
|---|---|---|---|---|
| none | 6.0; 4.5 | 4.2; 3.5 | | |
| 32 listings with a delimiter | 7.5; 8.4 | 6.3; 6.0 | 1.9; 2.2 | met |
| trickling; stalled; unread connections | 5.5; 3.9; 4.8 | 3.6; 3.2; 3.5 | | met |
| 2,048 concurrent gets | 8.1 | 6.3 | 20,029 | met |
| `peak` from 256 clients, closed loop | 11.8 | 8.7 | 4,657 | met |
| 64 concurrent puts | 9.3 | 5.9 | 4,147 | met |
| 2,048 concurrent puts from 1 client | 18.4 | 14.2 | 2,250 | **missed**, 3.4 times |
| the same from 128 clients | 37.4; 11.3 | 22.4; 8.3 | 4,889; 2,071 | **missed** in one run, 6.2 times |
| puts at twice the ceiling, open loop | 74.2 | 52.5 | 2,548 | **missed**, 12.5 times |

No operation took 200 ms, which is half of the election timeout. Up to 93 leaderships moved per run; the metric
includes transfers for [balance](../docs/internals/formats/control.md#placement-by-load).

`make latency BENCH=Overload` offers twice the closed-loop rate of `peak`, between two periods at half of it. The excess
got `ErrOverloaded`, and no operation had an error. One run each:

| Server cores | Overload | Ceiling, ops/s | Goodput | Put; get p99 before, ms | In the third second afterwards |
|---|---|---|---|---|---|
| 4, on an idle VM | 30 s | 13,582 | 98% | 11; 9 | 25; 13 |
| 1, on a loaded VM | 12 s | 3,209 | 110% | 27; 26 | 38; 41 |

On 4 cores, puts took up to 14 s during the overload, and an earlier build once had not recovered by the third second
([journal](key-isolation.md#overload)).

## Figures of v0.1.0, from runs of a few seconds

**Nothing below was measured again for v0.2.0.** Short runs overstate sustained rates: `peak` on disk has 39,000 ops/s below, and v0.1.0 has 16,700 in the steady state above, from separate clients on another host.

- Unless stated, a figure is the median (range) of three runs of 4 s at commit `f266f64`, after 1 or 2 s of warm-up. Those runs had no error and no violation. Beside the peers, a cluster had 6 storage servers.
- A generator's workers shared one client, and it adjusted its own `GOMAXPROCS`, which a user's program does not. The commands and targets are those of v0.1.0.
- **Tuning was not equal.** cpstore's servers adjusted `GOMAXPROCS` to their load, while the peers had fixed settings that cpstore's authors chose. `cpstore download` synced its files, and s5cmd did not.

| Target | Result in v0.1.0 |
|---|---|
| `peak` on disk: 5× the best peer, and 70% of the disk's bound | 7.1×, below today's 10×. The bound: **missed** with one process (58%), met with eight (81%) |
| `peak` through S3: 3× the best peer | 5.7× in a closed loop, below today's 7×. See [the plot](#throughput-against-p99) for its latency |
| One client: p50 at most 1/3 of the best peer's | Put 0.27: met. Get 0.35: **missed** |
| `large`: get and tmpfs put 2× the best peer; disk put 85% of the disk's bound | Get 2.4×: met. tmpfs put 1.3×: **missed**. Disk put 95%: met |
| One 20 GB put or get: 1 GiB/s, client RSS at most 384 MiB | Memory and puts: met. A get to a file: **missed** in the one run at 20 GB, met at 2 GB |
| `mixed-size`: small-operation p99 at most 2× that of `peak` | Gets: met. Puts on disk: **missed** |
| Metadata alone, 10 million keys: 80,000 commits/s with 300,000 lookups/s | **Missed** |
| A metadata leader and m storage servers fail at 70% load: no failed operation, no stall above 1 s | Met, with little margin |
| Twice the capacity offered: 90% goodput, bounded memory, clear refusals | Goodput and memory: met. Refusals: not exercised |
| p99 of 20 ms for a wake-up among 3,000 waiters, and of 50 ms for a list page | Met in the median; one wake-up run missed |
| 99% of aborted space freed within 7 minutes | Met |

### Against the peers

All stores ran on one VM in the same hour. [comparison.md](../docs/internals/comparison.md) describes each row, the peers' settings and where the comparison is uneven. The key count is a quarter of the default, because the peers load keys slowly.

```sh
make compare COMPARE_FLAGS="--keys 5000 --warmup 1s --duration 4s --rows peak,peak-new-keys,large"   # large also with --dir /dev/shm
make compare COMPARE_FLAGS="--warmup 200ms --duration 2s --rows one-client,contention-1"
fio --name=w --directory=DIR --rw=write --bs=1M --numjobs=6 --size=768M --refill_buffers --group_reporting --fdatasync=1
```

| On disk unless stated | cpstore | cpstore, S3 | MinIO | SeaweedFS |
|---|---|---|---|---|
| `peak`, ops/s | 38,972 (38,737–41,697) | 35,323 (32,054–35,389) | 874 (816–959) | 1,871, one run |
| `peak-new-keys`, ops/s | 39,730 (34,650–40,763) | 31,655 (29,118–34,707) | 2,146 (1,955–2,272) | 5,520 (4,718–5,806) |
| Its CPU, µs/op | 321 (310–352) | 673 (633–703) | 5,541 (5,106–5,573) | 3,106 (3,011–3,144) |
| One client, put p50, ms | 2.24 (1.71–2.40) | 2.56 (2.45–2.66) | 9.47 (9.22–9.73) | 8.32 (7.71–8.57) |
| One client, get p50, ms | 0.57 (0.46–0.68) | 0.85 (0.85–0.96) | 2.96 (2.80–3.22) | 1.61 (1.52–1.73) |
| `large` get, GiB/s | 13.3 (11.8–14.0) | 8.84 (7.58–8.85) | 5.66 (5.35–5.79) | 5.52 (4.80–5.61) |
| `large` put, GiB/s | 1.09 (0.98–1.35) | 0.95 (0.88–1.27) | 1.19 (0.98–1.29) | 0.54 (0.46–0.58) |
| `large` get, tmpfs | 15.8 (14.5–16.5) | 9.22 (8.09–9.45) | 6.68 (5.91–6.78) | 5.59 (4.90–5.73) |
| `large` put, tmpfs | 3.54 (3.19–3.62) | 2.31 (2.26–2.61) | 2.67 (2.61–2.76) | 0.94 (0.90–0.97) |
| One writer, swaps/s | 970 (939–1,004) | 586 (516–641) | 13 (6–18) | 97 (90–104) |

The disk's bound is 1,766 (1,450–1,966) MiB/s: in each round, the better of that `fio` command and one with direct I/O at depth 8.

- **The `peak` ratios** divide cpstore's worse row by the peers' best, `peak-new-keys`. On `peak` itself the ratios are 21× and 19×, because the peers lock popular keys. An operation writes 27 KiB, so the disk bounds `peak` at 67,000 ops/s. One process at concurrency 256 reaches 56% to 70% of its round's bound, and eight at 512 reach 72% to 99%. So the limit is probably the number of operations in flight.
- **One client.** A get was three sequential round trips: the lookup, the leader's quorum confirmation and the fragments. Its ratio was 0.29, 0.39 and 0.38 in the three rounds.
- **`large`.** A put writes 1.5 bytes per byte, which on disk is 85% to 116% of its round's bound; MinIO reaches the same bound. A profile leaves gets about a factor of two, in the kernel ([journal](large-transfers.md)).
- **`contention`.** The peers have no usable figure with 500 writers. On a loaded machine MinIO made at most 10 swaps/s, and SeaweedFS did not finish within 30 s.

### Throughput against p99

![p99 latency against completed operations per second, for each store](throughput-p99.svg)

One run of 2 s per point, on disk: `make compare COMPARE_FLAGS="--rows sweep --rounds 1 --warmup 1s --sweep-duration 2s --sweep-keys 500 --sweep-fractions 0.25,0.6,0.9"`. The native client kept the p99 limits at all three rates, and each peer up to 60% of its closed-loop rate. The gateways kept them only at 25%, so the S3 ratio holds for throughput and not within those limits. The cause was not found.

### One large object

`scripts/bench-stream.sh /dev/shm BYTES` times the CLI on tmpfs. It was not run on disk.

| 2 GB | GiB/s | Largest client RSS, MiB |
|---|---|---|
| Put from a file | 1.96 (1.77–2.00) | 166 |
| Put from a pipe | 1.27 (1.20–1.36) | 116 |
| Get to a file | 1.50 (1.37–1.51) | 75 |
| Get to a pipe | 2.12 (1.94–2.19) | 85 |
| Get to `/dev/null` | 5.17 (4.90–5.32) | 73 |
| The same with two servers killed | 4.14 (3.96–4.66) | 113 |

One run of 20 GB put 2.04 GiB/s from a file (182 MiB of RSS) and 1.13 from a pipe (147 MiB). On a loaded machine, one run of 20 GB through a pipe on tmpfs put 0.72 GiB/s with 183 MiB of RSS, and got 1.43 GiB/s with 92 MiB.

### Publish and download

On disk at commit `1f4d3e3`, with `make compare COMPARE_FLAGS="--rows small-files --stores cpstore,minio"`. Each figure is one run, in seconds.

| | `cpstore publish` | s5cmd to MinIO | `cpstore download` | s5cmd from MinIO |
|---|---|---|---|---|
| 10,000 files of 64 KiB | 1.5; 1.8 | 15.2; 16.7 | 1.1; 1.1 | 5.0; 5.2 |

A third round of small files exceeded its 75 s limit and has no figures.

### The slowest requests

These ran with one generator in an open loop, for 3 to 8 s. "Capacity" is its closed-loop rate at `85853b8`. No peer was run. [The journal](tail-latency.md) also covers slow servers, hedging and repair.

| | Conditions | Result |
|---|---|---|
| Failover | Native, disk, 31,500 ops/s, `9a4ed5d` | Longest request after a kill 213 (195–214) ms, after a pause 606 (586–991) ms; no error. The 400 ms election timeout is the floor for a pause |
| Failover | S3, tmpfs, 21,700 ops/s, `9a4ed5d` | Kill 754 (664–950) ms, pause 836 (758–934) ms; no error. An earlier commit had 210 to 253 ms for a kill, and the difference is unexplained |
| Overload | Native, one run each, `85853b8` | Goodput 147% of capacity on tmpfs and 113% on disk; server RSS at most 232 MiB |
| Overload | S3, tmpfs, `a14fb86` | 44,480 (44,328–45,473) ops/s of 62,000 offered; gateway RSS at most 1,071 MiB. In all overload runs the excess queued in the generator, so no server refused a request |
| Reclamation | Loaded machine, ext4, default timers, 20 minutes at 1,500 ops/s; two runs, `5c2ec26` and `d55915a` | Every tracked abandoned or killed put was freed after 5:04 to 5:56. The floor is `stage_timeout`, 5:00 |

### Metadata

Commit `019201a`, on disk, 256 shards, 10 million inline objects of 100 bytes; three measurements on one cluster. No peer was run.

```sh
make build tools && bin/metadataload --count 3 --keys 10000000 --load-duration 4s
```

| Load | Commits/s | Lookups/s |
|---|---|---|
| Zipf 1.1, target rate offered | 65,105 (52,344–70,765) | 189,452 (138,366–194,003) |
| Uniform, closed loop | 42,539 (40,971–42,820) | 81,080 (80,634–84,266) |

The bottleneck is CPU, mostly in Pebble. The three servers use 19 to 24 cores, and share the machine with the generator ([journal](metadata-speed.md)).

| Request | p99, ms |
|---|---|
| Commit to wake-up, 3,000 waiters, after those loads | 4.7 (3.4–33.3) |
| The same in a new cluster with 12 shards: `--workload publish --rate 500` | 3.5 (3.3–4.2) |
| A list page of 1,000 keys | 20.3 (20.0–21.5) |

## An early build of v0.3.0

`peak` on tmpfs, before retention, grants, the audit log and the second version of admission.

| | ops/s | CPU µs/op | Put p99, ms | Get p99, ms |
|---|---|---|---|---|
| That build | 36,212 (21,227–37,169) | 570 (562–744) | 24.2 (23.3–45.1) | 14.1 (14.1–31.7) |
| v0.2.0, in alternating runs | 34,101 (16,204–35,357) | 583 (573–831) | 34.8 (23.8–93.2) | 14.5 (12.8–54.0) |

## v0.3.0, with and without a backup

`peak` on tmpfs, without TLS.

| | ops/s | CPU µs/op | Put p99, ms | Get p99, ms |
|---|---|---|---|---|
| v0.3.0 | 28,828 (22,328–40,404) | 694 (622–798) | 30.3 (29.1–38.7) | 19.3 (11.3–26.8) |
| With a following backup (`BACKUP=1`) | 30,342 (26,386–31,942) | 683 (663–736) | 30.6 (29.6–33.8) | 19.7 (18.9–22.9) |
| A build before retention, grants and the audit log, in alternating runs | 31,874 (28,103–35,924) | 700 (659–702) | 34.6 (32.6–38.1) | 20.6 (10.8–22.5) |

- The host withheld up to 15% of the VM's CPU time. The rows do not differ beyond that noise.
- The p99 limits are 50 ms for puts and 20 ms for gets. The slowest runs miss the second.
- CPU per operation is [about that of v0.2.0](cpu-per-operation.md#a-count-of-the-work), so **the target of 0.75 times is missed.**
  The clients use half of it.

## Where the CPU time of v0.3.0 went

The messages of one operation alone cost 393 µs between Go programs with default settings, and 226 µs with `GOMAXPROCS=1`
(`scripts/bench-floor.sh --warmup 1s --duration 4s`, with v0.2.0). Files, Raft, Pebble, checksums and content add about 130 µs, so this design needs at
least 355 µs here. TLS would add at least 29 µs, calculated from the speed of AES-GCM.

| Cost under `peak` | Share of the samples of `perf record -g`, on a busy machine |
|---|---|
| Socket system calls, with loopback delivery | 24% |
| Go's scheduler | 11% |
| Allocation and garbage collection | 10% |
| File reads, writes and checks | 7% |
| Generating and checking content | 3% |
| Any other function of cpstore | at most 1.3% |

## Runs against MinIO, with v0.3.0

These figures predate packs and encryption. They are seconds, as the median (range) of three alternating runs. The client and all servers share 8 AMD EPYC vCPUs. Both stores use 4+2 coding
and their default syncs; [comparison](../docs/internals/comparison.md) describes them. The local files are on ext4, and a source is in the page cache.
Every download includes a sync, and every byte of it is checked afterwards. "Watch" is a new watch that prints all objects.

| Files | Client | Upload | Download | Verify | List | Watch | Delete |
|---|---|---|---|---|---|---|---|
| 200,000 of 8 KiB | cpstore | 26 (24–29) | 12 (9–13) | 5.3 (3.8–5.5) | 1.6 (1.3–1.6) | 1.4 (1.1–1.4) | 5.9 (5.8–6.2) |
| | s5cmd on MinIO | 361 (300–367) | 189 (161–199) | | 10 (9–11) | | 448 (390–466) |
| Two of 20 GB | cpstore | 34 (16–47) | 23 (23–26) | 4.8 (4.7–4.9) | 0.02 | 0.02 | 0.03 |
| | s5cmd on MinIO | 95 (85–111) | 43 and 69 | | 0.02 and 0.04 | | 0.03 and 0.06 |

**Small files.** Each pair of runs had its own idle VM, with the stores' data on the same disk as the files. There, one thread creates
and syncs the same files in 13 to 28 s, and fio writes 1.8 to 3.0 GB/s.

**Large files.** The stores' data was on tmpfs, where a sync costs nothing, and the machine was not otherwise idle.
The sources are hard links to one file, and the files are downloaded one after the other. fio's direct writes took 27 to 35 s per
40 GB, so cpstore's download is bound by the disk. MinIO's last three figures are from two runs; in the third, the machine ran out of memory after one file's download, of 22 s.

```sh
flags="--stores cpstore,minio --setup-timeout 30m"
make compare COMPARE_FLAGS="$flags --rows many-files --dir /var/tmp"
make compare COMPARE_FLAGS="$flags --rows huge-files --file-count 2 --dir /dev/shm --files-dir /var/tmp"
fio --name=bound --directory=/var/tmp --rw=write --bs=1M --iodepth=16 --ioengine=libaio --direct=1 --size=20000000000 --end_fsync=1
```

## Thirty servers, with v0.3.0 and v0.2.0

[Scale](../docs/reference/scale.md#setup) describes the clusters.
The next figures are single runs of a build shortly before v0.3.0, of 30 s, beside 15 s of the floor.

```sh
$fleet peak LABEL --rate 47500 --clients 375    # also: floor, s3
$fleet bench LABEL --workload large --mix put=1 --concurrency 68 --clients 17 --warmup 12s
```

| Offered, ops/s | Put p50; p99, ms | Get p50; p99 | Floor's put | Floor's get |
|---|---|---|---|---|
| 47,500 | 71; 234 | 35; 118 | 30; 129 | 24; 98 |
| 23,750 through 12 S3 gateways of six cores; 19,265 delivered | 236; 3,916 | 262; 2,900 | | |

- **S3 misses its target of twice the native p99.** Each gateway would send 170 MB/s, which `netfloor` could not send from those machines either.
- **Large puts** reach 4,360 MiB/s, which equals plain TCP.

The last figures are single runs of a build shortly before v0.2.0, on the small eighth. [MinIO and SeaweedFS](peers-on-separate-machines.md)
ran on the same machines.

| Topic | Load | Result | Target |
|---|---|---|---|
| Highest rate | `peak --concurrency 3000`, closed loop of 30 s | 40,842 ops/s, 63% of the floor's | 85%: **missed** |
| Large gets | `large --concurrency 60 --clients 60 --keys 240`, 30 s | 5,483 MiB/s, 92% of plain TCP | 80% |
| Repair of one server | `peak` at 396 ops/s per server, `repair_rate` 1 MiB/s | 490 MiB in 24 s. The put p99 rose from 52 to 134 ms, and the get p99 from 29 to 55 | twice the normal p99: **missed** for puts |

## v0.3.0 on disk, beside other stores

`peak` without TLS, with a build shortly before v0.3.0. MinIO ran on another VM of the same type. [Performance](../docs/reference/performance.md#on-disk-beside-other-stores) has the commands.

| | ops/s | CPU µs/op | Put p99, ms | Get p99, ms |
|---|---|---|---|---|
| cpstore | 20,814 (20,436–21,751) | 681 (678–743) | 126 (114–129) | 9.9 (8.6–11.8) |
| cpstore through four S3 gateways | 19,527 (19,235–19,622) | 1,131 (1,113–1,136) | 110 (91–110) | 16.5 (16.3–17.5) |
| cpstore v0.2.0 | 22,182 (19,343–22,468) | 702 (656–879) | 120 (94–126) | 10.8 (9.2–12.9) |
| SeaweedFS | 5,707 (4,896–6,297) | 2,902 (2,779–3,220) | 561 (446–672) | 16.1 (13.7–18.3) |
| MinIO | 1,794 (1,533–2,024) | 7,275 (6,350–8,311) | 688 (614–807) | 26.9 (25.0–32.1) |

- cpstore has 3.6 times the best peer's rate, and 3.4 times through S3. **The targets of 10 and 7 times are missed.**
- An operation writes 27 KiB, so cpstore writes about 550 MiB/s. That is 45% of the 1,214 (1,143–1,322) MiB/s that `fio` writes in 30 s.
  Such a disk [allows a burst, and then slows to about 500 MiB/s](disk-bound.md).
- At this rate, **puts miss their p99 limit** of 50 ms.

## Whole runs with v0.5.0 and v0.4.0

The method is that of the [present table](../docs/reference/run-performance.md#whole-runs).

| Shape | Release | `publish` | `verify` | `download` | `--include` | 20 gets, or 256 MiB | `rm` | CPU | Raw space at 4+2 |
|---|---|---|---|---|---|---|---|---|---|
| `Tiles` | v0.5.0 | 1.23 (1.14–1.42) | 0.44 (0.35–0.45) | 1.38 (1.15–1.56) | 0.18 (0.14–0.18) | 0.50 (0.41–0.52) | 0.31 (0.27–0.33) | 18.6 (17.1–21.5) | 1.51 |
| | v0.4.0 | 2.83 (2.62–3.60) | 0.92 (0.83–1.08) | 3.06 (2.91–3.10) | 0.39 (0.34–0.42) | 0.47 (0.44–0.51) | 1.61 (1.50–1.61) | 46.7 (45.5–55.4) | 2.41 |
| `Chunks` | v0.5.0 | 1.21 (1.17–1.35) | 0.39 (0.39–0.43) | 1.76 (1.56–1.77) | 0.58 (0.56–0.58) | 0.50 (0.38–0.51) | 0.31 (0.27–0.31) | 20.6 (18.8–21.6) | 1.52 |
| | v0.4.0 | 2.87 (2.59–3.53) | 0.84 (0.79–1.12) | 3.86 (3.57–3.96) | 0.72 (0.59–0.82) | 0.51 (0.45–0.58) | 1.65 (1.62–1.98) | 50.8 (47.2–58.5) | 2.56 |
| `Uniform8KiB` | v0.5.0 | 1.87 (1.75–1.91) | 0.51 (0.50–0.58) | 2.72 (2.42–2.78) | 0.28 (0.25–0.30) | 0.47 (0.40–0.47) | 1.16 (1.06–1.21) | 36.4 (32.4–37.7) | 1.55 |
| | v0.4.0 | 7.96 (7.11–8.85) | 2.25 (2.08–2.45) | 6.20 (5.73–6.97) | 0.85 (0.74–0.95) | 0.50 (0.47–0.55) | 4.20 (4.18–5.16) | 137.0 (120.6–147.2) | 3.20 |
| `Large` | v0.5.0 | 0.89 (0.87–1.03) | 0.36 (0.35–0.37) | 0.57 (0.55–0.60) | 0.19 (0.19–0.20) | 0.23 (0.23–0.23) | 0.04 (0.03–0.04) | 11.3 (10.0–11.7) | 1.50 |
| | v0.4.0 | 1.01 (0.91–1.02) | 0.36 (0.32–0.42) | 0.63 (0.56–0.65) | 0.19 (0.19–0.22) | 0.24 (0.22–0.25) | 0.04 (0.03–0.04) | 11.9 (11.1–13.2) | 1.50 |

"CPU" is the seconds of the client and the servers for `publish`, `verify`, `download` and `rm` together. Dividing v0.4.0's medians by those of v0.5.0 gives these gains:

| Shape | `publish` | `verify` | `download` | `rm` | CPU |
|---|---|---|---|---|---|
| `Tiles` | **2.3** | **2.1** | 2.2 | 5.3 | 2.51 |
| `Chunks` | **2.4** | **2.1** | 2.2 | 5.4 | **2.47** |
| Target for those two | 2.5 | 2.5 | 1.5 | 3 | 2.5 |
| `Uniform8KiB` | **4.3**, where the target is 5 | 4.4 | 2.3 | 3.6 | 3.8 |

**The bold figures miss their targets,** and the two near 2.5 for CPU are within the ranges of that target. The [journal](run-speed.md) shows where the time goes.
Large files and single gets should be no slower than in v0.4.0. The median is 12% lower for `publish` of `Large`, 2% higher for its `verify` and `--include`, and 6% higher for the gets of `Tiles`, each with overlapping ranges.
