# The slowest requests and the background work

`make latency` runs the scenarios of `test/latency` on real processes, and `make soak` those of `test/soak`.
Unless stated, the figures are from an otherwise idle 32-core AMD EPYC VM: 8 storage servers, 3 metadata servers, one
gateway and one generator share it and its one disk. The load is an open loop of `peak` for 3 or 4 s, with
`stage_timeout` 5 s and `read_lease` 3 s. Times are in ms. Runs are listed in order, and variants alternated.

## Failover after a kill

A metadata leader and two storage servers were killed or paused at 70% load. Natively the longest request took 721 and
741 after a kill (tmpfs, disk), and 602 and 627 after a pause. So a kill was no faster, although the kernel reports it
at once: followers waited for the 400 ms timeout in both cases. Through S3 a kill missed the target, with 1,286 and 28
failed operations. The backlog opened thousands of connections, which slowed the gateway while it had to catch up.

| Change | Before | After |
|---|---|---|
| The gateway limits requests in progress, and answers `SlowDown` beyond that. It used to reset connections. | 28 errors after a kill; 3 at twice the capacity (shared machine) | none in 6 kills and 3 overloads |
| A Raft peer that refuses connections times out after 100 ms of silence. Longest S3 request at 21,000 ops/s: | 1,532, 745, 590 | 210, 253, 230 |

The second is only a hint about timing: pre-votes still protect a leader that a majority hears. A pause or a power loss
gives no refusal and keeps the 400 ms timeout. It was not shortened, because it is what prevents spurious elections:
no run without a fault had one, also at a load average of 50 to 90 on 32 cores and at twice the capacity.

The longest requests at commit 9a4ed5d, without a failed operation:

| Path | Kill | Pause |
|---|---|---|
| Native, disk, 31,500 ops/s | 214, 213, 195 | 991, 606, 586 |
| S3, tmpfs, 21,700 ops/s | 664, 754, 950 | 836, 758, 934 |

The S3 kills are slower than above, for a reason that was not found. Several of these runs completed more than the
offered rate, so they already had a backlog when the 1 s warmup ended.

## Hedge floors

The hedge delay follows the recent latency, but has a floor. In the slow case one storage server runs for 10 ms of
every 100. One run per row, on disk.

| Floor: read, write | Healthy, 31,500 ops/s: put p99, get p99 | CPU per op, µs | Slow server, 13,500 ops/s: put p99, get p99 |
|---|---|---|---|
| No hedging | 16.6, 8.6 | 545 | 143.4, 90.6 |
| 10, 25 (before) | 18.0, 8.3 | 551 | 33.5, 11.8 |
| 5, 10 | 15.9, 8.1 | 551 | 20.2, 5.2 |
| **3, 10** | 15.6, 7.5 | 533 | 20.6, 5.3 |
| 2, 5 | 18.4, 10.2 | 552 | 16.5, 5.3 |
| 1, 2 | 16.8, 8.0 | 535 | 21.6, 5.3 |

Low floors were expected to cost CPU on a healthy cluster. They do not, because the adaptive delay is higher than they
are; for the same reason nothing is gained below about 5 and 10. The factors of the adaptive delay were not varied.

A metadata server that stutters in the same way is not avoided: only a leader can answer, and 90 ms of silence must not
cause an election. Its shards had a p99 of 92 to 97 (shared machine).

## Repair, scrubbing and collection

`repair_rate` counted only bytes, so it let each server rebuild 2,000 fragments of 32 KiB a second, each with three
messages, a sync and a log entry. A fragment now counts as at least 128 KiB. At 13,500 ops/s on disk:

| Minimum charge | Fragments rebuilt in about 3 s | CPU per op, µs | Put p99 | Get p99 |
|---|---|---|---|---|
| None | 12,855, 17,062, 16,073 | 1,330, 1,304, 1,288 | 137, 19.2, 21.6 | 139, 13.5, 13.1 |
| **128 KiB** | 11,094, 9,488, 9,533 | 1,140, 1,131, 1,099 | 20.5, 17.3, 18.3 | 14.8, 11.8, 13.2 |
| 1 MiB (one run, later) | 1,321 | 922 | 14.7 | 9.0 |

The gain is smaller than expected: 40% of the repair's CPU, and a few ms for puts. The first comparison, which showed a
p99 of 2.1 to 2.3 times the normal one, was also unfair. The repair run had twice the keys and a longer warmup, so it
overlapped more collection. Under identical load:

| Background work | Put p99 | Get p99 |
|---|---|---|
| Collection | 19.6, 13.5, 14.1 | 10.2, 8.4, 8.9 |
| Collection and repair | 30.2, 21.9, 21.1 | 16.6, 15.1, 10.9 |
| Collection and a scrub of uncached data (one run) | 28.5 | 7.6 |

The one run without collection was disturbed by the VM's host (37.9, 16.9), so collection's own cost is not established.

`status` was suspected of counting degraded stripes only after `repair_delay`. It counts them 4 s after a kill, when
the server is marked down. But a shard reported only at the end of its census, which takes minutes at 40 million
stripes. It now reports after each page, and a census stops when every disk has returned.

## Small operations among large ones

`mixed-size` against `peak`, both at a tenth of `peak`'s capacity; p99 of the small operations.

| Storage, duration | Put | Get |
|---|---|---|
| tmpfs, 4 s | 5.5 / 3.4 | 4.2 / 2.7 |
| Disk, 4 s | 10.9 / 5.6 | 3.4 / 2.8 |
| Disk, 8 s | 39.7 / 13.6, 39.9 / 12.5, 43.8 / 23.9 | 5.1 / 3.2, 5.1 / 3.1, 10.1 / 3.5 |

Puts on disk miss the target of twice. The likely cause, which was not isolated: a large put keeps a 4 MiB commit in
flight on all eight stores, and here they share one device, so a small commit follows about 32 MiB. With a device per
store it would follow 4 MiB. A second active segment would not help on a shared device, and was not built.

## Overload

Twice the closed-loop capacity, with at most 8,192 operations in flight. Goodput rises, because batches grow.

| Path | Capacity, ops/s | Goodput | Largest RSS, MiB |
|---|---|---|---|
| Native, tmpfs | 40,624 | 59,574 | metadata 221, storage 115 |
| Native, disk | 45,912 | 51,987 | metadata 232, storage 127 |
| S3, tmpfs | 30,634 (earlier commit) | 45,473, 44,328, 44,480 | gateway 908, 943, 1,071 |

With 20,000 puts in flight on disk, more than the stores' queues hold, goodput was 10,112 against a capacity of 10,292
and nothing failed (shared machine). So retries and hedges did not amplify the load.

## When aborted space returns

`make soak`: 20 minutes at 1,500 ops/s and the default timers, on ext4, on a machine with background load. Besides the
1% of puts that `peak` abandons, the test abandons writes whose pages carry a marker, and kills a streaming `put -` each
minute. It finds those pages in the segment files and asks `SEEK_DATA` when they become holes.

| Writes | Freed after: min | p50 | max |
|---|---|---|---|
| 390 abandoned puts of 64 KiB | 5:04 | 5:36 | 5:56 |
| 13 killed puts of 80 MiB | 5:06 | 5:26 | 5:50 |

That is `stage_timeout`, up to one collector round, and up to 45 s of deferred punching.

| Minute | 1 | 4 | 7 | 10 | 13 | 16 | 19 |
|---|---|---|---|---|---|---|---|
| Storage disks, MiB | 5,288 | 13,536 | 18,231 | 18,546 | 18,831 | 18,603 | 18,136 |
| Metadata disks, MiB | 33 | 75 | 112 | 131 | 144 | 158 | 177 |
| Largest metadata RSS, MiB | 148 | 192 | 269 | 246 | 254 | 254 | 255 |
| Largest storage RSS, MiB | 63 | 76 | 95 | 99 | 96 | 80 | 81 |

The metadata disks keep growing by about 5 MiB a minute, since outcomes stay for `write_id_retention`, a day.
A second run, at commit d55915a, freed everything within 5:56 too; its metadata RSS leveled off at 404 MiB.
