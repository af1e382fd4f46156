# v0.3.0 against v0.2.0 on one machine

Every run behind the new figures in [performance](../docs/performance.md), which has the method and the commands. A cell lists its runs in order.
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
