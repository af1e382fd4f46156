# Recovery after a failed sync

Recovery synced the last log segment and then trusted what it read. After a failed writeback Linux keeps the pages, marks them
clean and reports the error once, so that sync succeeds and writes nothing. The next segment then followed a frame that the device
lacked, and after a remount the gap quarantined the store. The segment store truncates after a failed sync, but had the same flaw
if the truncation failed too: it acknowledged a repeated write from the page cache.

Options: write the tail again, copy the segment, or evict it from the cache. Eviction needs no free space and no assumption about
what a second write does to the failed extents, so recovery now syncs, evicts and then reads.

Checked on loop devices whose backing file could not grow, with 1 MiB that failed to sync:

| File system | Bytes visible after a second sync | After `POSIX_FADV_DONTNEED` |
|---|---|---|
| ext4, overwritten blocks | all | none |
| ext4, preallocated blocks | all | reads fail with EIO, so a node does not start; a remount cleared that in a similar run |
| XFS, both cases | all | none |

The in-memory file system had modelled a failed sync as one without an effect, which is why no crash test found this.
`Memory.FailWriteback` models it as Linux behaves.
