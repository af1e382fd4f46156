# Repair and audits with and without the index by disk

These measurements compare the [index and the digests](../docs/internals/repair.md) with the scans that they replaced.

All are from a 32-core AMD EPYC machine at a load average of 30 to 240, so the times are approximate. "Scans" is the same store without the index and the digests.

**A cluster** of 14 storage and 3 metadata processes on 8 cores and tmpfs, with 12 shards, 1+2 stripes of 64 bytes and a `stage_timeout` of 15 s, so one range
per 0.5 s. A server is killed and then drained. One run each; CPU is that of the metadata servers.

| | 100,000 stripes: scans | Index | 1,000,000: scans | Index |
|---|---|---|---|---|
| First rebuild of a nearly empty disk, s | 0.07 | 0.08 | 0.81 | 0.06 |
| First rebuild of a disk with a quarter of the stripes, s | 0.07 | 0.11 | 0.58 | 0.26 |
| Its whole repair, s | 4.2 | 5.4 | 84 | 61 |
| Audit of every disk, s (CPU s); digests include the search for leaks | 4.8 (1.2) | 0.7 (0.3) | 23 (19) | 2.6 (1.1) |
| Fragments audited after every leader has changed | 300,000 | 0 | 3,000,000 | 0 |
| Indexing all stripes after a restart, with the first audit, s | | 12 | | 42 |

An object takes 14 to 20 KB of disk there: a page for each fragment, and a share of its commit's header.
[Scale](../docs/reference/scale.md#a-hundred-million-objects) has the figures of 100 million stripes on separate machines.

**One shard** in memory, with 8+3 stripes on 2,880 disks: `go test ./internal/metadata/shard -run XXX -bench Index -benchtime 1x -indexed-stripes N`.

| | 300,000 stripes | 3,000,000 |
|---|---|---|
| Scan of all stripes, ms | 298 | 3,455 |
| Count for one disk; for 12 disks, ms | 0.25; 2.6 | 1.1; 35 |
| Reading one disk's stripes; its digest, ms | 8.4; 0.14 | 104; 0.63 |
| Commit, µs | 20 | 16 |
| Reclaiming a young stripe; an indexed one, µs | 17; 55 | 13; 75 |
| Index, bytes per stripe (before its compaction) | 84 (120) | 84 (119) |

A 2+3 stripe takes 40 bytes. At 100,000 stripes, indexing and compaction take 15 µs per stripe, and one `IndexAttempts` 3.1 ms.

**Foreground latency**, with 8 storage and 3 metadata processes and the generator on 5 cores and tmpfs:
`cpstore bench --workload peak --keys 60000 --size 16384 --clients 16 --rate 2000 --timeline`. A server is killed and then drained, at 890 rebuilds a second.
The median of each second's get p99 rose from 11.1, 10.5 and 9.3 ms to 14.5, 14.4 and 28.5 ms in three runs.

**Repair by cluster size**, in simulated time: 171 mirrored fragments of 3 MiB at a `repair_rate` of 1 MiB/s take 15.1 to 17.1 s on 30 servers, and 0.4 s
on 240, in three runs each. The ratio exceeds 8 because an idle server may stage 4 MiB at once.
`go test ./internal/metadata/repair -v -run EveryServers -servers 240 -fragments 171` logs the time.

**Extrapolated** to 11 billion 8+3 stripes, 2,880 disks and 16 metadata servers:

| | |
|---|---|
| Index | 0.93 TB per replica |
| Count for a disk; for a server | 0.1 s; 4 s. At the peak, the unindexed stripes add 1.3 s. |
| Audit and search for leaks, all disks in parallel | 11 h; after a restart, at most 1.8 h |
