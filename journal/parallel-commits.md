# Parallel commits within one disk

A `large` put on tmpfs spent 39% of all CPU in the committers' `pwritev`. The kernel locks an inode for a buffered write,
so one disk took 1.25 GiB/s however many cores were idle, and a small write waited 3 ms for each large one.
Parallel commits were built for that, and [removed](#removal) in v0.3.0.

## Options

| Option | Result |
|---|---|
| `fallocate`, then write | 3.1 ms per 4 MiB against 2.9: allocation is 70% of the time and holds the same lock. |
| `mmap`, with four threads that populate and copy | 4.1 to 5.0 ms, at over twice the CPU. A fault zeroes the page, and the unmap alone takes 1 ms. |
| Reuse the files of dead segments | Not built. It would avoid allocating and freeing, but a `sendfile` that races the reuse would send another tenant's data. |
| One position per open segment in the checkpoint | Not built. It changes the format, and v0.1.0 would skip acknowledged commits. |
| **Several open segments, all sealed at a checkpoint** | Chosen. Recovery and format are unchanged. |

The second hazard, after the checkpoint, is that a tombstone deletes every copy at an earlier position. A fragment that is
deleted from segment 6 and written again to segment 5 is lost in a replay, unless the committer first leaves segment 5.

Sealing at each checkpoint could create two tiny files every 30 s at a low load. So an additional segment costs a credit
that 64 MiB of writes earn.

## Own gain

`BenchmarkWrite` with one store on tmpfs and 8 writers in `large`; 5 cores of a loaded machine, three alternated runs of 2 s.

| | Serial | Parallel |
|---|---|---|
| `large`, MiB/s | 1,229–1,400 | 5,009–5,087 |
| `mixed`, a 32 KiB write's p50, ms | 3.1–3.4 | 0.03–0.04 |
| Its p99, with all cores busy | 4.4–4.6 | 2.6–3.1 |

A cluster of eight disks on 32 idle cores gains far less, because it is nearly out of CPU: `large` puts had 4,147, 4,379 and
3,879 MiB/s, and then 4,712, 4,535 and 4,124 (alternated, 4 s each). Each pair improved, but the ranges overlap. The small
operations' p99 in `mixed-size` at 4,000 ops/s did not change (5.4 and 5.5 ms, one run each). So the guess that the committer alone kept
`large` from twice MinIO's rate was wrong.

## Removal

`scripts/bench-local.sh DIR --workload large --mix put=1 --keys 16 --warmup 1s --duration 4s` (8 keys on disk), on 32 idle cores, three alternated
short runs. The disk is a virtual one that took 2,100 to 2,400 MiB/s.

| | Parallel | Serial |
|---|---|---|
| tmpfs, puts/s | 72, 79, 77 | 74, 76, 76 |
| tmpfs, storage servers' CPU per put, ms | 181–185 | 160–171 |
| Disk, puts/s | 26, 24, 23 | 24, 25, 23 |

No gain exceeded the noise, and the parallel copies cost more CPU. Both recovery hazards went with them. The price is that one disk is
again limited to one core's copy, about 1.25 GiB/s, which matters only to a server with a single flash disk and a faster network than that.
The code is in the parent of the commit "Run one commit at a time on each disk".
