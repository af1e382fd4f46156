# Watching a prefix

**Problem.** `wait` needs the exact key, so a pipeline could find new runs only by listing again and again. Each listing
reads the whole prefix on every shard. The design and its safety argument are in [watch](../docs/guide/watch.md).

## Where the events come from

| Option | Verdict |
|---|---|
| Rows by version in each shard | Not built. Any cursor would resume cheaply, but every put would write one more row and delete one on every replica, watched or not. Existing data would need a migration. |
| The Raft log | Not built. An entry does not say whether its condition held, and the log is truncated. |
| A queue per watcher on the leader | Not built. Slow watchers cost server memory, and each failover loses the queues, so all watchers would scan at once. |
| Recent commits in memory on every replica, and a scan for older cursors | Chosen. No format or log entry changes, and servers hold nothing between requests. The price: a watcher that was stopped for longer than the log covers scans its whole prefix. That [failed at scale](bugs/watchers-times-objects.md), so v0.6.0 adds a bounded history on disk. |

A new watch reports the existing objects by default. Starting from "now" has a race that a script cannot see: it does not
know when the watch has started.

A scan reports only versions below an end index that it fixes first. Without that bound, a key that is written during the scan
is reported by the scan and again by the change log.

## The cost of idle watchers

The first guess was that idle watchers cost nothing, since they send one request per server in 10 s. But 1,000 of them
used 0.55 cores, a tenth of what `peak` uses at half its ceiling. Wake-ups were the cause.

Cores over 10 s, with 3 metadata servers, one run each on a shared machine
(`bench --workload peak --rate 1 --watchers 1000 --watch-interval 100h`):

| | Clients | Metadata servers |
|---|---|---|
| No watchers | 0.02 | 0.24 |
| A timer compares each watcher's requests with the cached leaders every 250 ms | 0.39 | 0.40 |
| Announcements and map changes replace the timer | 0.25 | 0.35 |
| Also no ping every 2 s on each connection | 0.13 | 0.30 |
| For comparison: 1,000 clients that each look up a manifest once a second | 0.38 | 0.84 |

Without pings, a watcher that misses an announcement leaves a silent server after up to 15 s instead of 3 s.

## What gained too little

Twenty `watch` processes on the whole bucket of `peak` at 4,000 ops/s get 17,000 events a second. A minimum of 15 ms between
two requests to one server should have batched them. The watchers used 34, 43 and 47 s of CPU with it, and 42 and 59 s without,
in alternating runs. That is within the noise, and the interval delays events, so the commit after "Try a minimum interval between
a watcher's polls" removes it.

## Measuring

The first runs of `Target/Watch` shared their cores with background load. They gave a p99 of 42 to 119 ms, equal to that of the
manifests' puts, and 87% to 128% of the throughput. The figures in the manual are from cores with less of it.

## Telling a manifest from a file of that name

`--suffix /manifest.json` also matches `RUN/Analysis/manifest.json`, which commits before the run is complete.

| Option | Result |
|---|---|
| Escape the nested file's key, like the top-level one | Three lines, but S3 readers lose the key that v0.2.0 gave it, v0.2.0 cannot download the run, and existing runs still match. |
| Decode the object | Reads up to 256 MiB for each watcher, needs the storage servers, and accepts a nested copy of a real manifest. |
| Look up its content type (`--runs`) | Chosen. Every release sets one on the manifest only. It costs one lookup per event, which was not timed. |

The lookup later moved to the server, which has the row in its cache. From the client it was a second request for each watcher and event.
Its gain was not timed either.

## 1,000 watchers of one prefix

The benchmark was too easy: each of its two generators had a prefix of its own, with 500 watchers. They now run in one further process.

One commit cost each watcher a reply and then a new request, with a new goroutine at both ends. The early watchers' requests also
competed with the late watchers' replies. A profile at 10,000 events a second had nothing else above 15%.

| Option | Verdict |
|---|---|
| Delay the next request in proportion to the number of watchers | Not built. It delays a second commit, also where the watchers have their own machines. |
| A stream without a limit | Not built. A watcher that is not read would need acknowledgements. |
| **Up to 32 partial replies to one request, while the watcher is caught up** | Chosen. The limit is random, since with a fixed one all watchers renew at the same commit, which would set the p99. |

| | One reply per request | Partial replies |
|---|---|---|
| Server; client CPU per event, µs, from one profile each | 85; 100 | 45; 60 |
| p50 delay, ms, three alternating runs of `Target/Watch/delay/one-prefix` on 8 vCPUs | 30, 33, 23 | 19, 22, 23 |
| p99 delay | 110, 123, 100 | 57, 136, 99 |
| The slowest put of a manifest | 110, 72, 51 | 40, 83, 52 |
| Cores at one manifest a second, with its put | 0.29, 0.27, 0.32 | 0.24, 0.26, 0.38 |

The target is still missed there, and the p99 did not improve beyond the noise. A run has 30 commits, so its p99 is its slowest commit, and
`peak`'s own puts had a p99 of 32 to 124 ms. About 100 ms of CPU time per commit remain, mostly in the watchers, which real pipelines
spend on their own machines. That layout was not measured.

Two clusters in sequence could not resolve 5% of the throughput (77% to 105%). One closed loop with the watchers in its middle is hardly
better (86% to 105%). The CPU time on an idle cluster is, if one watcher with the same manifests is the control. Against no load at
all it read 9%, of which more than half was the unbatched puts.

## A first event after 5 s

When 1,000 watchers started at once, the last one caught up after 3.7 to 6.1 s in three of ten starts. A liveness check that fell between
a handshake's last bytes and its end could send no ping, and only the first silent check sends one. With its call cancelled, the client
avoided that server until the connection timed out. The end of a handshake now counts as received data: ten alternating starts took at most 1.8 s.

## Delays by core count

On 8 vCPUs at 4,300 ops/s, the p99 was 24 (19–41) ms with a prefix for each watcher, and 77 (48–127) ms on one prefix, where the put alone had 62.
On 16 it was 13 and 52 (32–60). One shared prefix has 30 puts in a run, so its p99 is in effect the slowest of them. Each causes 1,000 events, or 105 ms of CPU time.
