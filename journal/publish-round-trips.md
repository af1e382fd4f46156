# The round trips, log entries and memory of a publish

A publish of 300 files takes 10 sequential round trips instead of 21, or 12 instead of 27 with a create grant. A run of 60 to 200 MB in small files needs 43% less memory.

## Problem

On a [fleet](time-of-a-run.md), the median of 640 simultaneous publishes took 11.7 s, and used 0.8 s of CPU time. A trace on the simulated cluster showed what it waited for.

| Step, for 300 files and 10 MB under `a/b/run` | Round trips before | Now |
|---|---|---|
| Look up the manifest; check each enclosing intent | 1 + 2 | 1 |
| Open the intent; ask whether the key may delete | 1 + 1 | 1 |
| Check the enclosing and the nested intents; look up the files; with a create grant, list the members | 2 + 1 + 1, and 1 | 1 |
| Stage and commit the packs | 9 or 10 | 5 |
| With a create grant: fetch the map; check the members; commit them | 3 | 2 |
| Look up the files again; stage the manifest; commit it | 3 | 2 |
| With a create grant: abort the run upload | 1 | 0 |

## Changes

Counts are from the simulated cluster: 256 shards, 5 metadata and 12 storage servers, 8+3, open connections, a round trip of 50 ms and no limit from the TCP window.
The shapes are those of `tools/mainjob`, and a cell has the write grant and then the create grant. Each row adds to those above it.

| Round trips | `small` | `medium` | `reads` | `tiles` |
|---|---|---|---|---|
| Before | 21; 27 | 24; 29 | 23; 28 | 29; 36 |
| The windows grow by delivery rate, and a pack leaves its window once it is staged | 18; 23 | 19; 24 | 23; 26 | 25; 32 |
| No ramp of the concurrency beside the pack window | 16; 21 | 17; 22 | 23; 26 | 24; 31 |
| Independent requests overlap; no lookup or probe for each large file | 9; 12 | 10; 13 | 14; 15 | 16; 21 |
| A quarter of the run in flight; the commit closes the run upload | 10; 12 | 12; 14 | 13; 14 | 16; 20 |
| The same in object layout 3 | 10; 12 | 14; 16 | 13; 14 | 15; 20 |
| Before and now with a round trip of 300 ms | 24; 27 and 12; 14 | 28; 33 and 14; 19 | 27; 33 and 14; 15 | 33; 42 and 18; 22 |

| Log entries | `small` | `medium` | `reads` | `tiles` |
|---|---|---|---|---|
| Before | 191; 554 | 317; 835 | 172; 455 | 413; 1,172 |
| Fences are reads; the commit closes the run upload | 172; 358 | 262; 524 | 154; 298 | 260; 770 |
| In object layout 3 | 18; 31 | 63; 124 | 25; 37 | 146; 541 |
| A batch of members is no longer cut at about 60, for miscounted elements | | 63; 118 | | 146; 276 |

`--until` costs one round trip more than a create grant. Its two listings of all shards now end at the marker, so the slowest metadata server no longer delays a short run's manifest.
It searches the other shards for the members of an earlier process after the commit.

**Memory.** On the fleet, zeroing fresh pages took up to a quarter of the publishers' CPU time. A run of 199 MB allocated 254 MB of buffers: packs go largest first, and the pool reused a buffer only in its size class.

| Peak resident MiB, median of 3; about 30 are the program | `small` | `medium` | `reads` | `tiles` | 20 runs at once |
|---|---|---|---|---|---|
| Before | 61 | 143 | 231 | 374 | 2,455 |
| An arena for all sizes up to 4 MiB | 59 | 129 | 215 | 232 | 2,147 |
| A quarter of the run in flight, and no buffer during the commit | 52 | 82 | 214 | 213 | 1,801 |

On one loaded machine, where a fresh page is cheap, the CPU time of a single run stayed within the noise. Smaller allocations for each member took `tiles` with a create grant from 227 to 208 MiB.

## Why it is safe

**A fence as a read.** `FenceManifest` changes nothing unless its key has an intent. So if a linearizable read finds none, an entry at that point of the log would have had no effect and the same result,
and [the argument](../docs/internals/formats/manifest.md#commit-and-removal) applies to that point. The read takes one snapshot, since a commit replaces the intent by the manifest. It needs the entry's grant,
fails likewise in a sealed bucket, and is void after a recovery by the same map epoch. A key with any intent gets the entry. Below revision 5, every key does.
For 3,000 clients and 256 shards, that is one request to each leading server for up to 128 directories, in the queue of the batched lookups, instead of an entry for each directory.

**Closing the run upload.** The entry closes only a run upload without members, so nothing is released. A later one has a higher ID, as after an abort. It costs two seeks.

**Lookups beside the fences.** They only decide whether later lookups are skipped, since each write still requires an absent key. If a fence shows any intent or manifest, the files are looked up again.
An overlapping publisher that stores a file and gives up within that round trip is found by the write instead.

**The last lookup** runs beside the second scan, and the commit waits for both. After any difference, the files are protected as before, and the manifest is staged again. It is omitted
directly after `CommitMembers` has committed every file. It could then notice only a delete by name during that step, which takes no part in the protocol.

**A pack that is staged again** is read again, with new keys, and must have the same checksums.

A reviewer (a model) has read this argument and found no error, also with nested publishers and removers that raced while they and the metadata servers were paused.

## What failed, and what is left

| Attempt | Result |
|---|---|
| Growth from each pack's own duration, with a longer target | Not built: n packs on a slow link would add up to ln n times the target |
| Growth from the bytes that ended during a transfer | A short transfer was credited with a long one. The interval now begins at the earliest start |
| A window in order of arrival | Needed, since each release woke all waiters. But two reads then shared a link of 60 KB/s more often, and their hedges fetch 5 to 20 times their bytes. One of 115 runs of that test timed out. The window now halves after 7.5 s |
| A quarter of the run, alone | A run in one shard took 17 round trips, since the packs of one plan follow each other. Plans are now divided first: 10 |
| `GOMAXPROCS=1` for 20 runs on 4 cores | No less CPU time, in two noisy runs |

- A create grant still takes two entries for each pack. A short run could hold its staged attempts until the second scan, and commit them as ordinary packs. It would then resume nothing after a kill.
- A file of 1 MiB or more takes three more entries with a create grant, and `reads` holds all its stripes in memory at once.
- Each file takes 10 system calls: 5 in the first scan, 4 to read it, and a stat. They are a third of the CPU time of `tiles`, and each serves the detection of changes.
