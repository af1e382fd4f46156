# Tying open files to the disk at the path

## Problem

A descriptor stays writable after its file is unlinked or its file system is lazily unmounted. With the segments of three servers
removed, 20 of 20 new objects were unreadable after a restart; with three disks swapped for their copies, 17 of 40. The only check
read the store ID in `FORMAT`, which a copy shares. The index also kept listing fragments beyond the end of a segment, so audits
found nothing.

## Options

| Option | Result |
|---|---|
| Only a periodic check | Rejected: it acknowledges up to one period of lost writes. |
| `st_nlink` of the descriptor | Rejected: it misses a renaming and a swapped mount. |
| inotify | Rejected: its events are asynchronous, and it reports no mount over the directory. |
| `stat` of the path after each sync, compared by device, inode and size | Chosen. One call covers the file, every parent and the mount. |

A write at the old offset restores the size of a truncated file, so the size is also read before each append. A repeated write is
answered from the index, and needs the same check.

The reverse hazard is a store that changes the disk which has replaced it: a Pebble compaction, or the unlinking of a compacted
segment. `PinnedFS` checks the directory's identity before each such call. That leaves the time between two system calls, where it
was one second. `openat` would close it, but Pebble and every wrapper of the file system work with paths.

A segment that is moved away causes a rebuild. When it came back, the next recovery unlinked it as empty. Recovery now looks into a
segment before it does so, which also replaced a special case for v0.1.0.

## Cost

`BenchmarkWrite/serial`: 8 stores, one 32 KiB write per commit, 8 shared cores, alternating runs of 0.4 s.

| | Before | After |
|---|---|---|
| tmpfs, CPU per commit, µs | 36.1, 36.5, 37.9 | 43.8, 41.2, 43.6 |
| tmpfs, p50, µs | 27.3, 28.0, 29.0 | 33.2, 31.8, 32.9 |
| virtual disk, p50, ms | 0.95, 1.10, 0.99 | 0.92, 1.16, 1.14 |

That is about 5 µs per commit, not per fragment. Reads of open segments make no new call. `lseek` in place of `fstat` for the size
gave a median p50 of 33.5 against 33.9 µs in five runs, which is noise, so it was not kept.

## Stale summaries

v0.1.0 can reuse the number of a segment whose summary it has left. Reading a header of every segment would detect that, at one seek
per segment in every rebuild. Renaming the reserve file gave a cheaper signal: both earlier releases create `BALLAST` at each open, so
only a recovery that finds it reads the headers.
