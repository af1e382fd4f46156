# In an outage of storage servers, a retry refused or discarded a commit record

Found by a tester (a model), before the release of [commit records](../commit-records.md). A killed commit was repeated while m + 1 storage servers were down. If a visible file had changed, the retry exited with 4 and advised a new prefix.
Otherwise it discarded the record, so that a later change blocked the write-once prefix.

**Cause.** The listing of the members did not distinguish unreachable disks from replaced ones, so the record counted as incomplete.

**Fix.** The listing marks a member that only awaits its disks. If a record lacks nothing else and has a visible file, a publisher fails with `ErrUnavailable` before any upload, which `--until` retries. The cluster's resolver waits too.

**Cost.** If those servers never return, the prefix accepts no publish of that access key until their disks are replaced or drained, or the prefix is removed.

**Test.** `TestRetryWaitsForTheDisksOfARecordedCommit`, which I saw fail without the fix, and `TestRetryUploadsTheRecordedFilesOfReplacedDisks`.

**Review.** A model that had not written the fix has read it, and found [an endless wait](record-waits-for-drained-disks.md).
