# Flash beside hard disks

## Problem

A server's share of the peak is 1,250 fragment reads and 830 fragment writes a second, and its twelve hard disks have 1,440 seeks.
On modelled disks without a flash class, `peak-cold` kept them 99% busy, with a put p99 of 4.1 s and a get p99 of 1.6 s.

## The model

blkio throttling was rejected without a trial: below its limit it adds no latency, and it does not tell a seek from a sequential
request. A FUSE file below a loop device sees all I/O of ext4. It showed that an appending `fdatasync` costs three seeks, not one:
fio makes 38 a second, and writes 83 MiB/s with 4 MiB for each sync and 117 MiB/s with 16 MiB.

## Decisions

| Topic | Chosen | Rejected, by calculation |
|---|---|---|
| Unknown class | A third value that takes everything | Counting it as a hard disk would demote data during the upgrade of a cluster with flash only. virtio reports flash as rotational. |
| Unit of demotion | A stripe: up to 40,000 log entries a second in the fleet | A fragment, chosen by its server: 200,000 |
| Copying | One request per 8 MiB, read locally | The rebuild request: nine messages for each stripe, and a sync for each fragment |
| Rate | Proportional to the excess above 70% | Two thresholds: a move frees space only a read lease later, so they overshoot |
| Old hot objects | The page cache | Promotion needs read counts at the shard leaders |
| External index | Checkpoint IDs on the hard disk | An ID per opening misses a hard disk that is restored from a copy of the same run |

Not built: moving only the m parity fragments first. Flash would serve the reads of 2.5 times as many objects, for twice the log entries.

## What each change gained

| Change | Without | With |
|---|---|---|
| Hard disks report their queue length; get p50 and p99 at 45% use | 16.6; 54.8 ms | 11.3; 21.4 ms |
| The same, with 3,120 gets/s offered to 60 disks | 1,616/s, the rest refused | 3,096/s |
| Writeback starts during the copy of a long commit; puts on three disks and busy cores, two runs | 159 and 161 MiB/s | 217 and 238 MiB/s |
| That, and large garbage waits too; puts on eleven disks | 802 MiB/s | 955 MiB/s |

The readahead of whole fragments was not measured alone. By calculation, the client's reads of 1 MiB reach 44% of a disk's
bandwidth, and reads of 4 MiB 76%.

## Runs of `peak-cold` for 5 minutes

| Commit | Flash per server | Beside it | Reads from hard disks | Put; get p99, ms | Refusals in the warm-up |
|---|---|---|---|---|---|
| `b162615` | 3 GiB | another cluster | about 41% | 33; 30 | 21,767 |
| `b162615` | 4 GiB | an overloaded cluster | about 23% | 86; 60 | 0 |
| `4d73f16` | 4 GiB | nothing | 24% | 12; 15 | 0 |

Running two clusters at once was a mistake: the processors waited 928 s and 476 s for their host, against 49 s in the last run.
So the gain of the one relevant fix in between is unknown. `preadv2` with `RWF_NOWAIT` was assumed to touch only the page cache, but
it submits the read on a miss, on the connection's goroutine. `cachestat` now precedes it.

### Repeated before v0.3.0

One run each, on a machine with a load average above 130. The late sends show that the first two lacked processor time, so they
neither confirm nor refute the p99 limits.

| `scripts/bench-hard-disks.sh peak-cold` | Delivered, of 3,950 ops/s | Refused | Put; get p99, ms | p99 of the send delay, ms |
|---|---|---|---|---|
| On 16 shared cores | 3,947 | 0 | 161; 107 | 17 |
| On 8 cores, warm-up of 45 s | 3,940 | 0 | 545; 557 | 89 |
| `--no-flash-class`, on 16 shared cores, warm-up of 45 s | 3,245 | 18% | 5,341; 430 | 4 |

`moved` on 8 cores had a p50 and p99 of 12.7 and 19.7 ms at 60 gets/s per server, 13.0 and 26.5 ms at 312, and 26.0 and 582 ms at 624.

## Wrong guess

Fragmentation from large holes was suspected of limiting large gets. Deferring those holes left them at 1,060 MiB/s. The disks read
1,150 MiB/s at 95% use; the 8% that reach no client are probably hedged reads and evicted readahead.

## Large gets stay at 64%

One seek per 4 MiB allows 76% of the bandwidth, and the target is 70%, or 1,155 MiB/s. The disks read at 73% while they are busy, but are
idle for 11 to 14% of the time: a reader needs its data fragments in order, so the readers gather at the disk with the longest queue.
Hedges, and reads around a server that counts as slow, added 6% of requests. Each costs 8 reads, and each of those reads 4 MiB ahead.

These are exploratory runs of 22 or 30 s on a shared machine, and differ by about 3% without a change.

| Variant | Gets, MiB/s |
|---|---|
| Unchanged | 1,040, 1,053, 1,022 |
| No hedges at all | 1,115 |
| No hedge before 1 s (commit "Hedge a bulk read of a hard disk only after a second") | 1,052, 1,026, 1,032, 1,092 |
| That delay or 2 s, and a read-ahead that grows by 8 or 32 times the delivered bytes, not 2 | 1,135, 1,082, 1,119 |
| The server reads ahead only from the requested block on | 752, with 48% more requests |
| One read of each later stripe from the 8 shortest queues (commit "Read whole stripes from the hard disks with the shortest queues") | 918, 782, 775, on a busier machine, where the third row had its 1,026 |

None reaches the target, so none stays. The delay alone gains nothing, and makes a read wait a second for a dead server. Whole stripes should
have used the idle disks without extra reads; why they lost is not known.

Those runs had 16 operations in flight. With 48, which the script now uses, the disks were 96 to 98% busy and read 1,154 to 1,180 MiB/s, and the gets
delivered 1,060, 1,093 and 1,175. So the seeks are then the limit, and the rest is reads that a get does not use. Larger fragments would need fewer seeks; they were not tried.

## The commit and delete delays

`bin/harddisks --hard-disks 2 --flash-size 0 --evict 0 -- --workload peak --keys 200 --rate 150 --clients 16 --warmup 5s --duration 15s`,
three short runs of each variant, side by side.

| | Put p50, ms | Put p99, ms |
|---|---|---|
| Both delays | 48.4–48.6 | 76–87 |
| Without the 2 ms before a commit | 47.4–50.4 | 84–93 |
| Without the 2 s before a delete | 58.6–60.7 | 105–111 |

The delete delay stays. The commit delay existed so that the copies of one demotion request share a commit. `WriteBatch` now queues them
under one lock, which needs no timer.
