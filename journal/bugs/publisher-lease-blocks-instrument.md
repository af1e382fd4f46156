# The publisher's file leases failed or blocked the instrument's opens

Found by a tester (a model). Some non-blocking opens for writing failed with `EAGAIN`, and a paused publisher blocked an ordinary one for 45 s.

**Cause.** Each scan took a read lease on each changed file, to detect a writable mapping. `put` and `verify` did too.

**Fix.** No command takes a lease. A store through a mapping updates the timestamp unless its page is dirty, so a file whose pages are clean after its conclusive time needs no second read.
`cachestat` counts them, after a `SEEK_DATA` that waits for a `write` in progress. `sync_file_range` cleans those of an old file, or up to an eighth of a recent one. Any other file is read again.
That needs no ownership, so it also ends the [assumption about writeback](slow-writeback-hides-mapped-write.md) for another user's file.
The fingerprint of a run now records from which change time its files may have been mapped, and a repeated `publish` reads only those.

**Rejected.** A lease only on files that are due for upload: that narrows the race. `/proc/PID/maps`: it omits other users and containers.
Writing back every file: on a busy disk, 30,000 new files of 4 KB took about ten times as long to publish.

**Cost.** A file that was written in about the last 30 s is read up to four times from the page cache, and the directory is scanned once more. Before Linux 6.5, and on ZFS, F2FS and FUSE, that is the last minute.

**Test.** `TestObservationsFailNoOpenOfAWriter`, `TestOldFileWithADirtyMappingRevealsTheNextStore`, and the earlier tests of mappings.

**Review.** A model that had not written the change found the argument correct. The tests of mappings, which now wait for a clock tick, failed for each of four mutants that trust a dirty file.
