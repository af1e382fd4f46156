# Hot objects

## Problem

In `peak-static` one 64 KiB object takes 21,000 gets a second. Its two data fragments put 680 MiB/s on each of two
servers (calculated), where the average server carries 65 MiB/s. In `peak` a version gets only about 7.5 reads, but
a pause in the commits sends a burst to the same two servers.

## Options

| Option | Busiest server, calculated | Verdict |
|---|---|---|
| Any k of the k+m fragments | 270 MiB/s | Built. It needs no state, so it also covers bursts. |
| More copies, recorded in the metadata | any | Rejected: log entries, repair and reclamation for a transient condition. |
| Caches on other storage servers | 8 MiB/s per hot object | Built. Fragments are immutable and clients verify them, so a cache needs no invalidation. |

## Design

- A read of a whole stripe of up to 256 KiB takes any k fragments. A larger one does so only if it is hot.
- Servers detect the rate. A client cannot: it sees only its own reads, and a short job reads an object once.
- Each request says over how many servers its client spreads that read. So any one server can estimate the total rate, and
  its reply names the number of copies that this needs. Servers exchange nothing.
- A copy serves 256 blocks a second. The caches of different objects overlap at random, and small shares keep that sum even.
  A burst of up to 64 small reads creates no copy.
- Above 1,024 blocks a second, a server redirects clients that know of no cache. That costs them a round trip.
- The caches follow from the stripe and the map (`placement.CacheRing`). Each checks the grant, holds at most 64 MiB,
  and serves an entry for 10 s. Reads above 1 MiB per fragment use no cache.
- After any error, wrong byte or hedge of a cache, the read uses only the fragments' own disks. It reports no damage.

## Measured

`TestHotObjectIsSpreadOverTheCluster`: 18 storage servers in simulated time, a 2+1 stripe, 4,000 reads in 0.8 s from a cold start.

| | Busiest server's share of the bytes |
|---|---|
| Data fragments only; any k (calculated) | 50%; 33% |
| Caches, 20 clients | 10% |
| Caches, a new client for every read | 13% |
| Even | 5.6% |

[hedging.md](hedging.md) gives the CPU cost, which was measured for both changes together.

## Whether the caches pay

Loopback has no per-server limit, so it cannot show a gain. These runs limit each of 24 storage servers to 250 Mbit/s of replies, with
one `tc` HTB class per port in a network namespace. They use `--workload peak-static --mix get=1 --keys 1 --clients 32 --concurrency 64`,
which is what pipelines do when a manifest appears. Three alternated runs of 5 s, on a loaded machine:

| | Gets/s | p99, ms |
|---|---|---|
| Any k fragments, no caches | 1,802–1,824 | 60–62 |
| With the caches | 8,659–9,523 | 16–18 |

The rate estimate that every read pays is 0.6% of a storage server's CPU under `peak`, so the caches stay. With links of 50 Mbit/s they
gained only 8 to 30%: such a link carries fewer than the 256 blocks a second at which a copy is added.
