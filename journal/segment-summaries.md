# Rebuilding the index from summaries

## Problem

A rebuild read every header, every fragment's first page (a hole marks a delete), and searched through every hole. One
unreadable page failed it for good, and both copies of a header were in one 4 KiB sector.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where a summary is | Its own file. A directory listing shows which are missing, and v0.1.0's segments are never written. | A footer saves an inode, but changes sealed segments and needs a flag in the index. |
| How deletes are known | `SEEK_HOLE`: the extent map already has them. | Tombstones in the summary cost a seek per segment and checkpoint. |
| Source for old segments | Scans of the index, 64 MiB of records per scan: about 60 sequential scans for a full disk. | Their headers: 40 million seeks, or 11 days at a third of the disk's time. |
| Second sector of a header | The padding of the next header, which v0.1.0 ignores. A header then holds 22 small fragments instead of 45. | A second page adds 11% to a commit of one 32 KiB fragment. |
| Scrubbing | Direct I/O. | `FADV_DONTNEED` evicts hot data, and skips pages that are in use. |

A read error counts as a bad sector only if `FORMAT` can still be read from the device. Otherwise a loose cable would
give an empty index, and recovery would punch all the data.

## Measurements

One store of 10,000 fragments (one in eleven of 4 MiB, the others 32 KiB, each with its own commit, a tenth deleted) in 16 segments,
written by v0.1.0 on a loop device. The index was removed and the file system mounted again. Counts are from `/sys/block/loopN/stat`.

| | Reads | KiB read | Writes |
|---|---|---|---|
| v0.1.0, ext4 | 16,927 | 141,968 | 103 |
| v0.1.0, XFS | 16,910 | 142,372 | 60 |
| Summaries written online, ext4 | 45 | 1,116 | 60 |
| Summaries written online, XFS | 46 | 1,100 | 32 |

`BenchmarkRebuild`, on tmpfs and shared cores, one run each:

| Fragments | Time | Index | Index writes |
|---|---|---|---|
| 2 million | 25 s | 0.3 GB | 1.1 GB |
| 8 million | 110 s | 1.2 GB | 4.5 GB |
| 40 million (16 TB) | 587 s | 5.8 GB | 23.1 GB |

About half of that time is the lookup of each fragment's earlier copy. The reads do not overlap with it. Extrapolated, 61,000
segments at up to 2.9 reads each take a hard disk 25 minutes more.

`BenchmarkWrite/small`, alternated three times on a loaded machine, took 39 to 47 µs of CPU per write before and 41 to 47 µs after,
and wrote 1.09 bytes per byte of data in both.

The old rebuild also wrote a checkpoint for each 4 GiB of data, which is 3,700 for a full disk. It now counts only rows.

## The collector

With the table of unconfirmed fragments, 2,000 fragments took 1,659 reads after a rebuild and 20,000 took 7,276. A quadratic
term remained above 262,144 fragments: when checkpoints lagged, `Confirm` was refused, the round ended, and each round scans
all remaining rows. `Confirm` now waits.

The first test of this counted only file reads, with two shards. It passed on v0.1.0, and with a quadratic scan that the block cache hid.
It now uses 4,096 shards and also counts scanned rows, and fails on both.

## Review of parallel commits

An independent reading against recovery found no violation of invariants 2, 6 or 7. It covered a checkpoint during a serial
commit, a rewrite beside the first committer, a write after a delete on each side of a checkpoint, a commit that fails for
lack of space, a segment that is opened but never created, and the wake-ups around a pause and a close.
