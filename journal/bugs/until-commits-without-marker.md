# `publish --until` committed a directory without its marker

Found by the tester of publishing, a model, before the release of `--until`. The marker appeared during the upload of an 80 MiB file at 200 Mbit/s. A second later, the directory was
renamed, and the next run began at its path. The command exited with 0, and the run in a write-once bucket held only the next run's first 22 bytes.

**Cause.** The marker interrupts no upload, so the final scan can follow it by any time. Nothing checked that the scanned directory still had a marker.

**Fix.** The search is repeated between the two final scans. If a readable directory lacks a marker that the call has seen, the call fails, and keeps its run upload.
An unreadable directory is still retried, as a share that is unavailable.

**Rejected.** Waiting for the marker again, as a retry did before: that drops the staged files, and publishes the next run under this run's prefix.
Comparing the directory's inode number: it misses a directory that is emptied and reused, and may change when a share is mounted again.

**Limit.** A directory that is replaced before any search has seen its marker is followed like any other change.

**Tests.** `TestPublishUntilFailsIfItsMarkerIsRemoved`, `TestPublishUntilFailsIfItsMarkerIsRemovedDuringTheLastPass`.

**Review.** A model that had not written the code found no replacement of the directory that passes both the search and the last scan, beyond that limit. It found that the error could [follow a commit](until-forgets-unanswered-commit.md), which is fixed.
It tested no network file system.
