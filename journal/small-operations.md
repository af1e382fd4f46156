# Small operations

## Problem and method

The first working build ran `peak` (64 KiB, coded 2+2) at 39,000 operations/s and 558 µs of machine CPU each. The goal is 300 µs and 100,000 operations/s.

Figures are from `cpstore bench --workload peak` against `cpstore dev --stage-timeout 5s --read-lease 3s`: 3 metadata and 8 storage servers, loopback, no TLS, closed loop, tmpfs unless noted. The machine was an otherwise idle 32-vCPU AMD EPYC VM. Runs lasted only 2 to 5 s after a warm-up of 3 or 4 s. The host had other tenants, so compare figures only within one table. Every run had 0 errors and 0 violations.

Write to the VM's memory once before measuring. The first write to a page faults in the host, and tmpfs writes then cost 59 to 82 µs per operation instead of 11 to 15.

## Where the time goes

An average operation is 0.79 gets and 0.21 puts. That is 3.5 client round trips, and 77 KiB of fragments that are each copied by a send, a receive, and a file read or write.

The table classifies the stacks of `perf record -g`, in µs per operation. *Before* is the first working build, on untouched memory. *After* has the processor governor, the metadata server's row cache and the coalescing described below, but not the timer slack, at concurrency 512.

| Cost | Client, before | after | Metadata, before | after | Storage, before | after |
|---|---|---|---|---|---|---|
| Context switches, wake-ups, scheduler | 36 | 6 | 28 | 8 | 21 | 22 |
| TCP send, with loopback delivery | 34 | 23 | 9 | 6 | 20 | 20 |
| TCP receive | 12 | 10 | 5 | 3 | 5 | 7 |
| File write; read; hole punching | 1 | | 2 | 1 | 59; 8; 4 | 14; 12; 2 |
| Copies in Go | 8 | 7 | | | 1 | 3 |
| Checksums and coding | 8 | 8 | | | | |
| Generating and verifying content | 6 | 6 | | | | |
| Allocation, GC, page faults | 15 | 10 | 11 | 11 | 4 | 3 |
| Pebble; Raft | | | 37; 15 | 20; 15 | | |
| Other | 50 | 41 | 8 | 5 | 12 | 16 |
| Sampled total | 172 | 114 | 116 | 70 | 138 | 101 |

The samples sum to 426 and 285 µs, while the machine used 610 and 327. The gap is probably mostly the cost of leaving and entering idle, which per-task sampling misses; the recording also overran the load slightly. No function in the client's "other" exceeds 1 µs. It is spread over the first access to objects that another core wrote last, which suggests cache misses.

Sends, receives, file I/O, checksums and content add up to about 110 µs, and Pebble and Raft to 35. That is the floor of this design here, unless batches grow.

## What worked

Three alternating runs, one shared client, concurrency 256. All rows include the metadata server's improvements and Reno on loopback.

| Variant | Operations/s | CPU µs | Get p99, ms | Put p99, ms |
|---|---|---|---|---|
| `GOMAXPROCS=32` | 50,500; 52,200; 49,900 | 463; 442; 459 | 10.6–10.8 | 12.7–13.4 |
| Governor | 59,400; 61,700; 57,900 | 379; 357; 383 | 9.0–9.5 | 11.8–12.8 |
| Governor and timer slack (kept; two runs) | 63,900; 65,400 | 298; 286 | 9.9–10.2 | 12.5–12.7 |
| The same with coalescing | 62,300; 65,900; 55,800 | 297; 290; 330 | 9.5–10.7 | 12.8–14.5 |

With `--processes 8 --concurrency 768`:

| Variant | Operations/s | CPU µs | Get p99, ms | Put p99, ms |
|---|---|---|---|---|
| Governor | 80,000; 82,000; 73,100 | 305; 302; 331 | 21.9–24.7 | 27.4–31.4 |
| Governor and coalescing | 74,900; 81,400; 72,400 | 314; 304; 328 | 23.7–25.9 | 30.1–34.3 |
| Governor, coalescing and timer slack (one run) | 80,600 | 298 | 22.1 | 27.8 |

So the CPU goal is just met and the throughput goal is missed; the runs at 80,000 operations/s also exceed the get limit of 20 ms. The machine never used more than 25 of its 32 vCPUs, although `/proc/PID/schedstat` showed 7 to 14 threads waiting for one on average. Why the guest's scheduler leaves vCPUs idle was not established. With `--clients 256` in one process, an earlier governor without the slack gave 51,300 operations/s at 467 µs.

One client, p50 of get and put in ms, one run each: 0.72 and 1.25 before, 0.54 and 1.06 now. On disk: 0.68 and 2.19 before, 0.54 and 2.17 now.

### The processor governor

With an idle processor, the Go scheduler wakes a thread for almost every goroutine that becomes runnable, and a wake-up is expensive in a VM. A fixed small `GOMAXPROCS` helps as much, but no value suits both small and large transfers. So `internal/parallelism` sets it from the CPU time used, in servers and in `bench`. The `client` package leaves it alone: an application with a much larger `GOMAXPROCS` than it needs pays the generator's old cost, about 210 instead of 150 µs.

- The first version counted only CPU time, and on disk fell from 42,200 to 27,900 operations/s. A goroutine in `fdatasync` keeps its processor until the runtime's monitor thread notices, so a server with one processor stopped answering. A process that writes to a block device now gets one more processor per disk, and one that reads from a block device gets all. On disk that gave 31,100 operations/s at 387 µs, against 31,400 at 470 without the governor (one run each, on a contended host).
- Target utilizations of 0.6, 0.75 and 0.9 gave the same 55,000 operations/s at 414, 389 and 328 µs.
- A version with a target of 0.9 that grew by one processor, and only above 0.97, used 10 cores for 32,000 operations/s on a contended host. Stolen time probably hid the saturation. The values are now 0.85 and 0.93, and the count grows by half. They have not been measured on such a host.

### Timer slack

A storage server's monitor thread woke 2,000 to 3,700 times a second and used up to 0.15 cores, because each blocking system call returns it to sleeps of 20 µs. Work stealing also sleeps for 3 µs. `dev`, `start` and the systemd unit now give nodes a timer slack of 1 ms. That saved about 50 µs in the storage servers and 30 in the metadata servers at concurrency 256, and under 10 in all at 768. A node's timers may fire 1 ms late. A node that is started directly does not get the slack.

## What failed

| Attempt | Result |
|---|---|
| Coalescing: a connection with four open calls holds new requests until the next reply. Commit `e5a42ea` adds it and `494ea2b` removes it. | No gain in the tables above. |
| Profile-guided optimization | 307 against 318 µs with 8 processes, 328 against 314 with one: within the noise, so not worth the longer builds. |
| A heap ballast of 256 MiB | 526 against 528 µs. GC is under 7 µs per operation. |
| Reno instead of BBR | 389 against 397 µs. It matters for large transfers only. |
| A scheduler slice of 100 µs (`sched_setattr`) | 378 against 379 µs. |
| Pinning each process to its own cores | 362 against 370 µs. |
| Four connections per server | 420 against 370 µs at the same throughput. The guess that a connection's read goroutine was the limit was wrong. |
| X25519 alone for TLS | A new connection costs 700 to 720 instead of 930 to 1,060 µs for both ends (180 without TLS; loaded machine). Not worth giving up the post-quantum key exchange. |

## k for 64 KiB objects

With m = 2 and 8 generator processes. Each pair is from one VM, with one run of the alternative. k = 1 needed a patched build.

| k | Fragment requests per get; put | Disk and network bytes per put | Operations/s, against k = 2 | CPU µs, against k = 2 |
|---|---|---|---|---|
| 1 | 1; 3 | 192 KiB | 69,800 against 73,100–82,000 | 343 against 302–331 |
| 2 | 2; 4 | 128 KiB | | |
| 4 | 4; 6 | 96 KiB | 66,800 against 57,700–60,700 (contended host) | 329 against 315–318 |

The byte counts are computed and exclude headers; a get moves 64 KiB in every case. k = 1 was expected to win on messages and did not: it writes more, and a hot key loads one server. With batches on shared connections, k = 4 costs little more CPU than k = 2 and writes a quarter less, so `min_fragment_size = "16KiB"` is worth trying where the disks bind. The default stays at k = 2, because thousands of separate clients cannot batch and would pay for every message. That case was not measured.

## Overlapping the fetch with the lookup

A get is three sequential round trips: the lookup, the leader's confirmation inside it, and the fragments. With `early_fetch`, the client also sends a lookup that the leader answers without confirmation, and fetches those fragments at once. It uses them only if the confirmed lookup returns the same stripe, so nothing stale is delivered and nothing is cached.

| | Default | `early_fetch` |
|---|---|---|
| Get with simulated round trips of 2.5 ms (`TestEarlyFetchSavesOneRoundTrip`) | 7.5 ms | 5.0 ms |
| CPU µs on loopback, 8 processes, one run | 315–318 | 351 |

It is off by default for that cost. It has not been run on separate machines. Caching locations in the client was not built: with thousands of clients, a hot key is overwritten between one client's reads.

The hedging thresholds are in `hedging.md` and `tail-latency.md`.
