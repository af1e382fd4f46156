# The processor governor on contended machines

The governor was later [removed](cpu-per-operation.md#removals).

## Problem

The first governor ([small operations](small-operations.md)) chose `GOMAXPROCS` from the CPU time that the process received. A process that competes
for its cores receives less than one core for each processor, so it looked unsaturated, fell to one processor and never grew.

## Decision

- The count never falls below 4. On machines with up to 4 cores the governor does not run.
- More than 4 runnable goroutines for each processor count as saturation. Unlike the kernel's run-queue delay, that also shows time stolen by a hypervisor.
- The count falls by at most a quarter in each half second.

## Measurements

A 32-core VM, tmpfs, `scripts/bench-local.sh /dev/shm --workload peak --processes 8`, alternating runs of 8 s.

With 48 busy loops beside the cluster, at `--rate 12000`:

| | Get p50, ms | Get p99, ms |
|---|---|---|
| First governor (`122fd55`) | 83; 53; 64 | 403; 297; 257 |
| This one (`1eef3cf`) | 9.8; 9.8; 9.0 | 38; 44; 39 |
| None | 9.4; 9.3; 8.6 | 42; 43; 40 |

Without them, in a closed loop, on `d53dbfe`:

| | ops/s | CPU µs per operation | Of that, outside the clients |
|---|---|---|---|
| This governor | 27,971; 35,287; 37,983 | 811; 750; 723 | 390; 348; 331 |
| None | 27,873; 35,587; 36,332 | 856; 778; 781 | 451; 405; 411 |
| Minimum 1, CPU time only | 28,819; 31,749; 33,963 | 786; 792; 748 | 255; 284; 271 |
| Minimum 2, 32 runnable goroutines | 29,703; 32,958; 34,226 | 797; 773; 745 | 286; 290; 281 |

The governor now has the tail of none, and saves the servers 57 to 80 µs. The stricter ones save the servers 50 to 135 µs more, but the clients then spend about as much more.

## CPU per operation: the target of 350 µs is missed

Alternating runs of 10 s, by the same command:

| CPU µs per operation (of that, clients) | `9c4cb00` | `67c5d67` |
|---|---|---|
| Untuned clients | 820 (475); 663 (417); 668 (410) | 733 (414); 685 (379); 657 (361) |
| Clients with `GOMAXPROCS=2` | 609 (239); 539 (214); 488 (198) | 605 (236); 564 (220); 535 (211) |

The earlier 475 µs came from a generator that governed its own `GOMAXPROCS`. A client process with 32 mostly idle processors pays 150 to 240 µs
more, and a library must not change that setting. On six saturated cores the profile is flat: socket writes 20%, socket reads 9%, the scheduler 10%, Raft's apply
8%, file reads and writes 7%, allocation 6%.

| Tried | Result |
|---|---|
| Flushing the memtables that Pebble has outgrown (`fe0b018`, kept) | In the first 20 s of `peak` at 8 KiB on a shared machine, skip list searches fell from 4.7; 5.1; 5.0% of all samples to 2.5; 2.2; 2.5%, and all of Pebble from 6.4; 7.0; 6.8% to 5.2; 5.7; 5.1%. |
| Writing a connection's only reply on the goroutine that answers, together with delayed ACKs | 768; 722; 719 µs against 811; 750; 723. The ranges overlap, and it puts system calls on Raft's goroutines. |

Over half of a client's thread wake-ups came from the runtime's network poller, which led to [one goroutine for many connections](shared-poller.md).
