# `peak` on disk: the bound, and a CPU regression

CPU per operation on disk had risen from 772 to 896 µs, and throughput varied between 15,000 and 23,000 ops/s. Three alternated runs of
`9c4cb00` and `5a11890` on 32 idle cores sampled the device every 2 s, and the CPU of each role over 24 s.

## The disk has two speeds

`fio` alternates between about 450 MiB/s and 1,400 to 2,300, and `peak` between about 390 and 650 to 950. A run's result mostly says how long
each period lasted. So does its CPU per operation, since wake-ups are shared by fewer operations at a low rate: `9c4cb00` alone
had 754, 817 and 967 µs. Three runs cannot resolve a difference of 16% in that figure.

The device receives 27 KiB per operation, and the fragments alone are 26.9, so there are no bytes to save. Group commit already
reduces the flushes to under 500 a second in a slow period, for 12,000 fragments.

## The regression

User CPU per MiB written does not depend much on the period:

| ms per MiB | `9c4cb00` | `5a11890` | Per operation |
|---|---|---|---|
| Storage servers | 2.2–2.5 | 3.2–3.4 | +24 µs |
| Generators | 7.2–8.4 | 8.5–9.4 | +27 µs |
| Metadata servers | 3.3–3.8 | 3.6–3.9 | within the range |

System time varied by a factor of two within each version. The suspects on the metadata servers therefore do not show, and discards did not increase.

The largest new item in a storage profile was the collector. Each round scanned the unconfirmed table twice, and each scan iterated over a deletion for
every fragment written since the last checkpoint, under the index's lock. A benchmark's `stage_timeout` of 5 s makes that 12 scans a second, against 0.2
by default. Deletions now have their own map. `BenchmarkScanUnconfirmed`, with 60,000 of them: 1.58–1.69 → 0.21–0.26 ms. That saves a calculated
5 µs per operation, so it explains only a part of the 24. The rest, and the generators' share, were not attributed.

## Not built

| Idea | Why not |
|---|---|
| Skip the committer's Pebble lookup for an ID above every stored one | It is 1% of a storage server's CPU. |
| Write into zeroed files, so that a sync needs no inode write | It doubles the bytes on a disk whose bandwidth is the limit half of the time. |
| Pause between large commits, for `mixed-size` on a shared device | It would cost a hard disk most of its bandwidth. |

## `mixed-size`

The small operations' p99 in ms, as put; get. None of these is a result by the method.

| | `peak` | `mixed-size` |
|---|---|---|
| 32 idle cores, 4,000 ops/s, 12 s, tmpfs | 3.8; 3.1 | 5.5; 4.7 |
| The same on disk | 38; 3.5 | 37; 5.3 |
| 5 cores of a loaded machine, 1,500 ops/s, three runs of 30 s, tmpfs | 8–12; 6–10 | 16–34; 14–29 |
| The same on disk | 26–38; 9–23 | 91–348; 75–200 |

On five cores the gets suffer as much as the puts, although they share neither a connection nor a committer with large transfers. So the
likely cause there is that one large transfer occupies every core.

## The bound is a burst allowance

Measured for v0.3.0 on 32 idle cores, before its changes to admission. `fio` (8 jobs, synced writes of 1 MiB, 25 s) alternated three times with
`scripts/bench-local.sh /var/tmp --workload peak --processes 8 --warmup 6s --keep`, and the device was sampled every 2 s.

| Written, MiB/s | At first | Afterwards | Whole run |
|---|---|---|---|
| `fio` | 2,000–2,350, for about 13 GiB | 440–540 | 863–882 |
| `peak` | mostly 850–1,000 | 380–460 | 21,517 (20,005–24,194) ops/s at 665–672 µs/op |

So `peak` gets about 85% of the rate that the disk sustains, and under half of its burst rate. During the burst it keeps over 20 cores busy.

| Three alternated runs of 30 s | ops/s | CPU µs/op | Put p99, ms | Get p99, ms |
|---|---|---|---|---|
| SeaweedFS, its best case | 5,910 (5,503–5,910) | 2,856–2,879 | 508–635 | 15 |
| cpstore | 21,498 (17,116–23,036) | 680–735 | 96–108 | 8–11 |
| cpstore through S3 | 22,790 (19,147–24,184) | 954–978 | 93–104 | 16–19 |

```sh
bin/compare --dir /var/tmp --warmup 8s --stores seaweedfs --rows peak-new-keys --keys 5000
bin/compare --dir /var/tmp --warmup 8s --stores cpstore,cpstore-s3 --rows peak-processes --processes 8
```

That is 3.6 and 3.9 times the peer. Ten times would write 1,560 MiB/s, three times what this disk sustains.

In a profile of the storage servers under `peak`, on a loaded machine, system calls took 65%: sending 15, `fdatasync` 14, `pwritev` 6, cached
reads 5, holes 4 and the checks of the file's identity 2. No other function of the package itself had much over 2%.

## Large objects

- **Puts** on this disk write 2,140 to 2,400 MiB/s in runs of 4 s, which is its burst rate. On two cores, the buffered write took 78% of the
  storage servers' CPU, and receiving 7%. Most of that, 64%, was the kernel zeroing new pages, whose first use faults in a VM's host. Plain TCP
  has no such cost, so it is the probable cause of the gap on separate machines; it was not profiled there. Direct I/O would avoid it, but would
  send the first read of a newly published run to the hard disks.
- **Gets** from modelled hard disks transfer about 1,210 MiB per second of busy time, or 73% of the bandwidth, where one seek per fragment
  allows 76%. The rest is idle time, 9 to 28% at concurrency 16, and hedges. Without hedges, four pairs of runs went from 1,032, 1,087, 829 and
  1,005 MiB/s to 1,050, 1,137, 915 and 1,234. Those runs had 84 keys on a loaded machine, so some gets hit the page cache, and the ranges overlap.
