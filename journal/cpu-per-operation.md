# CPU per operation, and the runtime's mechanisms

## Problem

The target is 0.75 of v0.2.0's CPU time per `peak` operation. Scheduling and wake-ups were 26 to 36% of each role's profile on separate
machines, so the plan was to wake fewer threads. Several mechanisms had also never been measured beside the [shared poller](shared-poller.md).

## Method

Unless noted: 32 otherwise idle vCPUs, `scripts/bench-local.sh /dev/shm --workload peak --processes 8 --keep --keys 3000`, three rounds of
exploring runs of about 3 s in random order, with temporary switches in one binary. Figures are machine CPU in µs per operation.
Other tenants of the host stole time in the first two rounds of the next three tables of variants, so the third is the one to compare.

## Result: the target is missed

Alternating runs of 30 s after 7 s of warm-up, with 20,000 keys. The new build has no Raft pacing and no `GOGC` controller, and writes replies inline.
It still has the governor and v0.2.0's admission control.

| | ops/s | µs | Of that, clients |
|---|---|---|---|
| v0.2.0 | 41,908; 44,944; 45,131 | 582; 535; 516 | 255; 253; 245 |
| New | 45,519; 41,659; 45,231 | 539; 555; 538 | 258; 271; 259 |

The ratio is 1.0. The gains only pay for what tracing, CRC-64 and the file checks added.

## Fewer wake-ups gained almost nothing

| Variant | µs |
|---|---|
| v0.2.0 | 558; 623; 517 |
| With tracing, CRC-64 and the file checks, the base of the rows below | 600; 622; 537 |
| Polled sockets removed from the runtime's poller | 631; 574; 538 |
| Also the poller's own descriptor disarmed while it runs | 558; 585; 524 |
| Also polling every 100 µs while busy, instead of being woken | 663; 611; 558 |
| The same every 300 µs | 657; 621; 550 |
| Replies written by the goroutine that answers | 556; 607; 534 |
| Huge pages for the heaps | 589; 630; 539 |
| Polling every 200 µs, inline replies, huge pages and `GOGC=400` together | 537; 569; 529 |
| `GOMAXPROCS=2` in every process | 524; 469; 469 |

Every variant kept 20 to 25 cores busy. The likely reason is that the closed loop saturates the machine, so threads wait in the kernel's
run queues and events already arrive in batches. The last row is the only clear gain, but a library cannot set it for its program.

The profile of a saturated machine is flat. These are shares of all samples of `perf record -g` on 20 shared cores:

| Cost | Share |
|---|---|
| Socket system calls, with loopback delivery | 24% |
| Go's scheduler | 11% |
| Allocation and garbage collection | 10% |
| File reads, writes and checks | 7% |
| Generating and checking content | 3% |
| Any other function of cpstore, with the libraries that it calls | at most 1.3% each |

Small functions that first touch a connection's state rank high, which suggests cache misses. An operation has 3.5 round trips, and a
quarter less CPU probably needs fewer of them. k = 1 for 64 KiB has 2.5, but stores half as much again. Unix sockets would help only on one machine.
Neither was built.

| Change | Own gain, in share of samples | Decision |
|---|---|---|
| Transfers that never wait skip the runtime's poll descriptor | 2.0% → 1.3% | Kept |
| `recvfrom` and `sendmsg` instead of `read` and `writev` | Removes `vfs_read` and `vfs_writev`, which were 1.4%; the system calls' total did not measurably fall | Kept: it is no more code |
| `IsResponsive` reads a set that is normally empty | 1.2% → 0.7%; the other misses moved to the call itself | Removed. The commit is "Answer IsResponsive from a set of suspects" |

## Removals

| Variant | µs |
|---|---|
| v0.2.0 | 661; 627; 518 |
| Base: without Raft pacing, and with the three changes above | 569; 569; 516 |
| No shared poller | 715; 730; 655 |
| No timer slack | 692; 667; 558 |
| No `GOMAXPROCS` governor | 655; 583; 525 |
| Servers fixed at 4 processors | 590; 520; 490 |
| Servers fixed at 2 processors | 530; 552; 511 |
| No `GOGC` controller on metadata servers | 556; 543; 495 |
| No tracing, instead of one operation in five | 637; 512; 523 |
| Every operation traced | 592; 574; 533 |

A mistake: the governor needs 4 s to descend from 32 processors, so these runs mostly ran without its effect. After 5 s of warm-up, on a quiet host:

| Variant | µs | Outside the clients |
|---|---|---|
| Base | 526; 567; 537 | 261; 278; 265 |
| No governor | 544; 546; 540 | 282; 276; 275 |
| No timer slack | 548; 554; 544 | 288; 291; 286 |

Tracing one operation in five costs nothing measurable, and tracing all 1 to 4%. In a profile of the latter, recording was 1.2% of all samples,
building the traces for the hook 0.8%, and the generator's use of them 0.5%. A gateway only records.

The same through one gateway, without TLS:

| Variant | µs | Get p99, ms |
|---|---|---|
| v0.2.0 | 942; 832; 809 | 27.8; 18.0; 16.6 |
| Base | 951; 839; 795 | 26.2; 19.2; 17.4 |
| The `GOGC` controller on the gateway too | 806; 805; 782 | 14.8; 14.8; 13.2 |
| No gateway scheduler | 883; 855; 810 | 20.9; 18.7; 18.7 |
| No batching of responses | 844; 827; 838 | 18.0; 17.3; 16.3 |
| No yield before a shared connection's write | 898; 834; 830 | 19.3; 17.7; 17.3 |
| No governor | 906; 850; 823 | 20.0; 17.3; 16.8 |

With TLS, v0.2.0 needed 974; 990; 1,003 µs at 25,200 to 26,300 ops/s, and the new build 958; 974; 956 at 25,400 to 27,900.
Without the batching of responses it needed 989; 990; 1,009.

On separate machines (12 storage and 3 metadata servers, 125 clients, 9,500 ops/s for 12 s, BBR as the system's default), the get p99 was 25.0 and 23.3 ms.
Without the `GOGC` controller it was 26.1 and 20.9, and without the selection of Cubic 22.0 and 28.7. A first round's output was lost.

| Mechanism | Decision |
|---|---|
| `GOGC` controller | Deleted: it gained nothing on metadata servers, which no longer have a goroutine per client to scan. Gateways gain from rarer collections, and get a fixed 256 MiB instead. |
| `GOMAXPROCS` governor | Deleted by the commit "Remove the GOMAXPROCS governor". It gained about 2%, within the noise. The minimum of 4 processors stays. |
| Timer slack | Kept: it saves the servers 20 to 40 µs, and more with more processors. |
| Batching of responses | Kept: 3% with TLS. |
| Four bulk connections | Undecided. `large` with TLS had 98; 98; 101 ops/s, and 97; 92; 101 with one. But that load was bound by the whole machine's CPU, not by one connection. |
| Shared poller | Kept: its removal costs 27%. |
| Gateway scheduler | Kept: it costs nothing with one key. Without it, a quiet key's get p99 in `latency NoisyGatewayClient/large-gets` is 582 and 578 ms instead of 9.1 and 9.3. |
| Selection of Cubic | Kept for [large gets](large-transfers.md). Small operations gain nothing measurable. |
| Flush modes | Kept: the yield is three lines, and gains 0 to 4%. |
| Short handshake, `sendfile` | Kept on their [earlier](short-handshake.md) [figures](large-transfers.md). |

## A count of the work

`perf stat` for 2 s of `peak` at 7,900 ops/s from 128 clients, on a loaded machine. Per operation:

| | Clients | Metadata | Storage |
|---|---|---|---|
| System calls | 8.8 | 6.0 | 11.1 |
| `sendmsg` | 3.6 | 1.7 | 2.4 |
| `recvfrom` | 3.2 | 1.6 | 2.3 |
| `epoll_pwait` | 1.1 | 1.0 | 1.5 |
| `futex` and `nanosleep` | 0.6 | 0.9 | 1.2 |
| Context switches | 0.7 | 0.8 | 1.3 |

The protocol needs 3.5 requests, so hedges and pings add at most 0.1. Raft and reclamation add 0.6 messages. Each message costs one send and
at most one receive, and there are fewer context switches than messages. Separate clients have nothing to batch. Allocation was 7.6% of the samples,
and no call site had over 0.25%. Maps had 5.3%, contexts 2.0%, stack growth 1.4%, clocks 1.2% and timers 1.1%.

The remaining ideas ran on each of 12 idle machines of 6 cores, in random order: `peak --processes 8 --keys 3000` on tmpfs, 10 s after 7 s of warm-up.
The figures are quartiles of the CPU per operation, relative to the unchanged build and corrected for each machine's speed.

| Variant | Lower; median; upper |
|---|---|
| Unchanged | 0.98; 1.00; 1.03 |
| v0.2.0 | 0.94; 0.96; 1.01 |
| Servers fixed at 4 processors | 0.93; 0.97; 0.99 |
| Small reads take the data fragments while their servers are healthy, so they rank and decode nothing | 0.96; 0.99; 1.00 |
| Confirmation rounds at least 1 ms apart | 0.98; 0.99; 1.01 |
| Polled sockets removed from the runtime's poller | 0.95; 1.00; 1.04 |
| 64 MiB of heap ballast in the servers | 0.98; 1.00; 1.02 |
| The liveness timer keeps running between calls | 0.98; 1.01; 1.04 |
| All six | 0.93; 0.99; 1.03 |

None was kept. The first would cap a real server, and the second gives up the choice of the fastest servers. The target needs fewer requests per operation,
which the required design does not allow at this storage cost. The one large avoidable item appears only with many shards and disks: [the delete queues](ticks-and-deletes.md#queue-rows-in-memory).
