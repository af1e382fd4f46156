# The publisher's file leases failed or blocked the instrument's opens

Found by a tester (a model). Some non-blocking opens for writing failed with `EAGAIN`, and a paused publisher blocked an ordinary one for 45 s.

**Cause.** Each scan took a read lease on each changed file, to detect a writable mapping. `put` and `verify` did too.

**Fix.** No command takes a lease. Once a file's timestamp is conclusive, `sync_file_range` starts the writeback of its dirty pages, which write-protects them in every mapping, so the next store updates the timestamp.
`cachestat` skips that for a clean file, and a `SEEK_DATA` first waits for a `write` in progress. That needs no ownership, so it also ends the [assumption about writeback](slow-writeback-hides-mapped-write.md) for another user's file.
A single `put` writes back at most an eighth of a recent file, and otherwise reads it twice.

**Rejected.** A lease only on files that are due for upload: that narrows the race. `/proc/PID/maps`: it omits other users and containers.

**Cost.** `publish` and `verify` start the writeback of files that are less than a minute old, and observe them once more. Before Linux 6.5, or for a file that the user cannot write, they wait for it.
On ZFS, F2FS and FUSE, such files are now read again, as on NFS.

**Test.** `TestObservationsFailNoOpenOfAWriter`, `TestOldFileWithADirtyMappingRevealsTheNextStore`, and the earlier tests of mappings.
