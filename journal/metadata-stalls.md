# Stalls and the tail of the metadata servers

[The fleet's runs](fleet-tail.md) had a p99 ten times the network floor's, and stalls of 2 s without a fault.

## Method

Unless stated: 4 metadata machines of 4 cores at the fleet's 6,000 ops/s each, 32 shards, 11 storage machines, 10 generators, 1,500 clients, `peak`
with 5 KiB objects, and a floor built for that size. Each variant ran once, for 35 to 90 s. Machines differ twofold and lose up to 35% of their time
to other tenants, so **only the stalls are beyond the noise of the clients' p99**. The other decisions rest on the servers' histograms, profiles and traces.

## The stalls were not the disk

**Wrong guess:** that the log's fsync waited behind a flush. Nearly every fsync took under 50 ms and none over 205 ms, also on the servers that stalled.
But their RSS rose by 256 MiB just before the flush. Without cgo, Pebble allocates a memtable with `make` while it holds its commit mutex. Go zeroes
the whole span if any part of it was used before, and these machines fault pages in at about 100 MiB/s. In a reproduced stall, three of four profiles had
`memclr` under `newMemTable`. Pebble recycles a memtable once two have the full size, which is why the first two minutes were the worst.

| Memtable | Put; get p99, ms | Longest operation, ms |
|---|---|---|
| 256 MiB | 696; 692 | 1,655 |
| 32 MiB, with paced flushes (`748048d`) | 108; 65 | 266 |

Not built: allocating both memtables at the start, which raises an idle server's heap goal by 1 GiB; and faulting the pages in beforehand,
which depends on the allocator's choice of span.

## Compactions

Smaller memtables doubled the background work, and a higher L0 threshold changed nothing. The cause was Pebble's compaction of tables in which
10% of the blocks are tombstones: queue rows put nearly every flush above that. One process applied five minutes of a server's entries to 24 shards:

| Memtable, MiB | L0 sublevels | Tombstone threshold | Compacted, MiB | Cores: background; apply |
|---|---|---|---|---|
| 256 | 4 | 0.1 | 1,005 | 0.10 to 0.11; 0.15 |
| 32 | 4 or 8 | 0.1 | 2,683 | 0.22; 0.13 |
| 32 | 4 | none | 941 | 0.10; 0.14 |
| 32 (kept) | 8 | 0.75 | 479 | 0.06; 0.15 |

On the full fleet, the slower machines saturated during a flush or compaction, which took 0.35 cores more in 23% of the seconds. A reply that takes
over 40 ms then no longer carries its request's ACK, which would explain why they sent twice the packets and stayed saturated. These jobs now run
at a fifth of their speed while they keep up. That was not measured by itself.

## Garbage collection

A trace showed a collection of 85 ms, during which lookups waited 54 ms for the read path's mutex. With the smaller memtables one ran every 2.4 s.

| Heap (`34fdaf5`) | Collections in 30 s | Lookup p99 of the four servers, ms | Clients' get p99 |
|---|---|---|---|
| twice the live size | 11 to 12 | 17, 17, 12, 26 | 58 |
| the live size plus 512 MiB | 2 to 3 | 13, 16, 14, 26 | 57 |

The gain is within the noise there. It stays because it takes collections from 3% of the time to under 1%, and the fleet has twice the connections.
Seconds in which the heap grew had about twice the p99, so a busy server's heap now has a constant size (`4580b2c`). Three servers then had 10
seconds with 15 MiB of growth in two minutes, instead of 18. The p99 of that pair does not compare, since one machine lost 35% of its time in one run.

## Queueing

| Change | Before | After |
|---|---|---|
| Confirmation rounds overlap: mean lookup on the three faster servers, ms | 9.5 to 10.0 | 6.8 to 7.1, with no more packets |
| Log writes 2 ms apart: fsyncs a second; mean round; mean commit, ms | 580 to 980; 4.7 to 6.0; 11.2 to 11.7 | 390 to 430; 3.6 to 4.7; 10.2 to 11.4 |
| The same at a whole round trip instead of half (rejected): mean commit, ms | 9.1 to 11.0 | 12.5 to 14.3 |
| Lookups do not wait for the applier: p99 through a follower, one key with 3,000 commits/s, two runs, ms | 19 to 25 | 16 to 20 |
| The same in simulation, during an entry of 150 ms | 142 ms | 4 ms |
| A commit does not wait for the leader's fsync: simulation, with an fsync of 300 ms | 300 ms | no wait |
| The same in `BenchmarkOpenLoop` at 3,000 commits/s, three hosts on one disk: p99 of five alternating runs, ms | 8.0 to 13.4 | 6.3 to 15.4, no gain |
| The same, with a delay of 40 ms injected into one in 1,000 log writes of each host | 36 to 41 | 9 to 19 |
| Four processors on a two-core storage server: staging of 64 KiB, p50; p99, ms | 22; 58 | 17; 49 |

Routes now count a server with a long replication delay as busier. A machine that lost 35% of its time answered 17% of three servers' lookups.
Its gain was not measured by itself, and the placement of leaders still ignores a machine's speed.

Tried without gain: no timer slack (get p99 87 and 79 ms against 73 and 75), `GOGC=1000` in the generators (81 against 46), and eight times the
cached rows, which moved about 2% of the CPU from reads to the collector.

## A server that returns

It stored the missed entries at once, so it looked healthy, and got its leaderships back while it still applied them. It now declines them until it
has caught up. In simulation a group had no leader for 2.8 s before, and for under 50 ms now.

| Longest operation, s | Power loss | Its return | Partition | Its return |
|---|---|---|---|---|
| Before, on a quarter of the fleet | 0.77 | 1.67 | 0.79 | 1.81 |
| After, 4 servers at 5,100 ops/s each | 0.75 | 0.24 | 0.59 | 0.20 |

## Together

Each row is another cluster. Only the last has all the changes above.

| Put; get p99, ms | Floor | Before | After |
|---|---|---|---|
| 4 servers at 6,000 ops/s, 90 s | 30; 27 | 344; 175 | 99; 57 |
| the same, 35 s, two runs | 45; 40 | | 106; 73 and 101; 75 |
| 3 servers at 4,000 ops/s; 64 KiB at the fleet's rate per storage server and generator, 30 s | 39; 34 | | 79; 46 |
| 3 servers at 7,700 ops/s; 90 s before, 240 s after | 26; 24 | 104; 75 | 97; 57 |
| 3 servers at 6,000 ops/s, 120 s, one of them losing 35% of its time in both runs | 40; 39 | | 96; 57 |

What remains: staging waits for the slowest of its fsyncs, with a p99 of 37 to 70 ms, and the floor has no disk. Applying entries is still 23 to 30% of
a metadata server's CPU, and about a third of that reads a key's previous version.

## The cost on one saturated machine

An idle 32-core VM, closed loops, three alternating runs of `26505b8` without and with these changes. `peak` ran for 8 s on tmpfs, and
`test/metadataload` for 3 s on 1.2 million keys, so neither is a steady state.

| | Without | With |
|---|---|---|
| `peak`, ops/s | 27,330; 34,841; 37,331 | 28,418; 33,747; 36,520 |
| CPU per operation, µs | 864; 743; 724 | 888; 795; 769 |
| Put p99, ms | 40; 29; 22 | 53; 45; 37 |
| Get p99, ms | 20; 18; 17 | 15; 15; 14 |
| Metadata alone, loading, 1,000 commits/s | 128; 152; 132 | 111; 102; 99 |
| Zipf keys, 1,000 commits/s + 1,000 lookups/s | 94 + 215; 102 + 232; 109 + 250 | 88 + 229; 103 + 259; 102 + 266 |
| Uniform keys | 75 + 166; 85 + 179; 91 + 196 | 51 + 140; 57 + 165; 60 + 165 |

The causes were not isolated. The smaller memtables and the additional sublevels probably cost the commits. In `peak`, the spacing of log
writes may apply, because queueing lengthens the round trip on loopback. Builds without it, or with lookups that wait, were within the noise on five shared cores.
