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
