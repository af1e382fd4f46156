# v0.3.0 against v0.2.0 on one machine

Every run behind the new figures in [performance](../docs/reference/performance.md), which has the method and the commands. A cell lists its runs in order.
v0.2.0 is `scripts/bench-baseline.sh bfe09b7 FILE 757e7d6`. That is the latest generator that builds with it: the present one also samples
traces, has another histogram, and reads with `GetTo`.

## On disk

The new build is "Admit by measured saturation instead of load classes", applied to `f12ebab`. It lacks the later changes to the
proposal queue, the restart of gets and the server ratings. The order of cpstore's three rows rotated between rounds. No run had a failure or a violation.

| | ops/s | CPU µs/op | Put p99, ms | Get p99, ms |
|---|---|---|---|---|
| v0.2.0 | 19,343; 22,182; 22,468 | 879; 656; 702 | 126; 94; 120 | 12.9; 9.2; 10.8 |
| New | 21,751; 20,814; 20,436 | 681; 743; 678 | 114; 129; 126 | 9.9; 11.8; 8.6 |
| New, through S3 | 19,622; 19,235; 19,527 | 1,113; 1,136; 1,131 | 110; 91; 110 | 16.3; 17.5; 16.5 |
| SeaweedFS | 4,896; 5,707; 6,297 | 3,220; 2,902; 2,779 | 672; 561; 446 | 18.3; 16.1; 13.7 |
| MinIO, on another VM | 2,024; 1,794; 1,533 | 6,350; 7,275; 8,311 | 614; 688; 807 | 32.1; 26.9; 25.0 |

`fio` wrote 1,322, 1,214 and 1,143 MiB/s, at the end of each round. The new build was slower than v0.2.0 in two rounds of three, within v0.2.0's range.

## On tmpfs

The new build is `9e73aec`. Each round ran the targets, then `peak` with v0.2.0, then `peak` with the new build. The VM's CPUs waited for the
host's for 34%, 17% and 10% of the first two steps, and for 27%, 10% and 8% of the third. So the new build's lead may be the host's doing.

| | ops/s | CPU µs/op | Of that, clients | Put p99, ms | Get p99, ms |
|---|---|---|---|---|---|
| v0.2.0 | 16,204; 35,357; 34,101 | 831; 583; 573 | 432; 278; 287 | 93.2; 34.8; 23.8 | 54.0; 12.8; 14.5 |
| New | 21,227; 36,212; 37,169 | 744; 570; 562 | 393; 283; 277 | 45.1; 23.3; 24.2 | 31.7; 14.1; 14.1 |

## The targets

Four `bin/latency` processes ran at once, each with its own 8 cores and a share of the benchmarks. **The builds did not alternate.** v0.2.0 ran once,
on another VM, whose CPUs waited for 1% of the time. Its capacity was 9,700 ops/s. That of the new build was measured in the disturbed first round as
6,100, and kept, although the closed loop later reached 12,100. So its open loops were lighter than intended in the later rounds.

| Benchmark | Measure | v0.2.0 | `9e73aec` |
|---|---|---|---|
| SecondKey/closed | Rate, % | 69 | 117; 76; 93 |
| SecondKey/open | Put p99 alone, ms | 6.9 | 134; 68; 10.6 |
| | With the second key | 6.2 | 301; 177; 16.1 |
| | Get p99 alone, ms | 5.4 | 119; 59; 8.7 |
| | With the second key | 4.7 | 237; 138; 13.4 |
| ManyWriters/1-client | Put p99, ms | 29 | 578; 176; 196 |
| | Get p99, ms | 25 | 287; 99; 113 |
| | Leader changes | 44 | 9; 0; 0 |
| | The writers' puts | 28,455 | 54,415; 102,652; 105,083 |
| ManyWriters/128-clients | Put p99, ms | 322 | 999; 196; 202 |
| | Get p99, ms | 134 | 399; 127; 108 |
| | Leader changes | 0 | 43; 0; 25 |
| ManyWriters/gradual | Put p99, ms | 249 | 1,081; 156; 212 |
| | Get p99, ms | 112 | 573; 86; 114 |
| | Leader changes | 0 | 0; 0; 0 |
| SlowDisks | Normal get p99, ms | 5.8 | 63; 38; 5.0 |
| | Get p99 on slow disks | 6,390 | 156; 59; 12.3 |
| | Refused gets | 220 | 0; 0; 0 |
| | Put p99, s | 21.2 | 24.5; 21.0; 22.7 |
| | Second of the first refusal | 18 | 9; 11; 6 |
| | Slowest refusal, s | 18.9 | 24.5; 27.9; 22.7 |
| Pause/storage | Client CPU ratio; no refusals | 1.01 | 1.00; 1.06; 0.99 |
| Pause/metadata | The same | 1.11 | 1.04; 1.06; 1.03 |
| Overload | Ceiling, ops/s | 6,388 | 3,380; 4,139; 5,698 |
| | Goodput, % | 104 | 103; 173; 97 |
| | Put p99, s | 13.1 | 23.9; 12.5; 25.2 |
| | Late refusals | 12 | 342; 823; 1,107 |
| | Put p99 two seconds afterwards, s | 9.3 | 19.8; 16.8; 31.2 |
| | Get p99 then, s | 8.1 | 1.3; 0.2; 1.6 |
| Contention | One writer, swaps/s | 742 | 178; 549; 621 |
| | 500 writers | 721 | 371; 656; 651 |
| Watch/own-prefixes | Event p99, ms | | 11.7; 5.5; 6.0 |
| Watch/one-prefix | Event p99, ms | | 524; 438; 37 |
| Watch/throughput | Rate, % | | 77; 103; 105 |

- Gets no longer wait for slow disks.
- In a shorter run on slow disks, [no refusal took over 1.5 s](admission.md). With 30 s, some take over 20 s in every round. The cause was not traced.
- Two results are worse than v0.2.0's in every round, by more than the host is likely to explain: the puts' recovery from an overload, and the quiet
  key's p99 beside one client's writers. Those writers complete two to four times as many puts.
- v0.2.0's penalty for a second key did not appear in this open loop, although it did [on a busy machine](target-benchmarks.md). The new build's
  ratio exceeded 1.5 in all three rounds, and in its one exploratory run. That needs a repeat on a quiet host before it is put down to noise.
