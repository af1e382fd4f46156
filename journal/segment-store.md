# Segment store: layout, index and recovery

The format is in `docs/internals/formats/segment.md`. This entry has the reasons and the bugs.

## One header page per group

Hole punching frees whole pages, so data must be page-aligned. A header per fragment then costs a page
per fragment. With one writer per store each commit has one fragment, which is that layout:

| 32 KiB fragments per commit | Bytes written per data byte |
|---|---|
| 1 | 1.125 |
| 16 | 1.008 |
| 32 | 1.004 |

The header page must be punched too, or a lightly loaded store keeps 11% of each orphan. A stored
live count per group would add an index write per commit. Instead, reclamation reads the header and
looks its records up until one is live, which needs no state and can be repeated after a crash.

A shared header means that one flipped bit could lose 45 fragments in a replay. The page was mostly
padding, so it holds the header twice.

## No Pebble write on the write path

Changes stay in a map until a checkpoint writes one batch, which bypasses the memtable when it is large.
The memtable can then be 256 KiB. The checksum table is in the entry (0.012% of the data), so a read is
one lookup and one `preadv2`. A Pebble lookup can wait for the disk, so the connection's goroutine
consults only the in-memory entries and hands anything else to a bounded set of readers. tmpfs rejects
`RWF_NOWAIT`, so there the flag is omitted.

`BenchmarkRead` (32 KiB, cached, on a loaded machine): 3.8 µs on ext4, 7 to 9 µs on tmpfs, no
allocation. It failed once because it assumed that `RWF_NOWAIT` always serves cached data. The kernel
can decline; the server already fell back.

`BenchmarkIndexLookup` (10.5 million entries on tmpfs, one run): 58 bytes of index per fragment, 24 µs
for a lookup that misses the entry cache, and a peak RSS of 256 MiB while entries were added at about
500,000 a second. A larger index was not measured.

An idle storage process of the development cluster had 6 MiB of anonymous memory, 532 KiB on disk and
0.8 ms of CPU per second, heartbeats included.

## Deletes have their own log

Tombstones in the segments would share the commit's sync, but their pages would need reclaiming in turn,
and a rebuild would need them for as long as the headers that they cancel. A separate log is unlinked
after a checkpoint. After that the hole itself marks the delete. With no free page, the store punches
first and logs afterwards, which is safe because a dead fragment never becomes live.

## Unconfirmed fragments cost one position

This was replaced; see `unconfirmed-fragments.md`.

The collector lists new fragments from the headers, one round behind the writer, and saves the position
below which all have a final verdict. No index entry is rewritten. A pending fragment is asked about
when its age doubles, so an orphan costs at most 8 questions at default timers. With a round every 10 s,
240 servers of 12 disks send 288 requests a second to each metadata server, whatever the shard count
(calculated, not measured).

## Bugs

| Found by | Bug | Fix |
|---|---|---|
| Model test | A checkpoint removed a delete log while the unlink of an empty segment was not durable. After a crash and the loss of the index, the deleted fragments returned. | Sync the directory first. |
| A bit flip in each index file | Pebble takes a corrupt manifest tail for a torn one and opens at an earlier checkpoint, whose delete logs are gone. Deleted fragments returned as zeros. | `CHECKPOINT` records the last removed log outside the index. |
| A failure at every write point | `pebble.Open` flushes the empty log that it creates despite `DisableWAL`, and retries a failed flush for ever. | Remove those logs before opening. |
| Reading Pebble's source | It panics when a directory sync fails, calls `Fatalf` when a manifest write does, and runs a 100 ms ticker. | A wrapper reports sync failures to the store and waits out `ENOSPC`; another scheduler. |
| Review | One unreadable header page stopped the collector's listing for good. | Skip that segment; the full pass covers it. |
