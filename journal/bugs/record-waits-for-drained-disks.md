# A publisher waited for drained disks without end

Found by a reviewer (a model), before the release of [commit records](../commit-records.md). While `publish --until` ran, m + 1 storage servers were emptied, and the operator drained their old disks. After the marker, the publisher never ended.

**Cause.** A publisher checks its members while it stores its record. Its next try then [waited for the disks](outage-discards-commit-record.md) of that record.
A drain clears `is_replaced`, and cannot end while a stripe is unreadable, so those disks counted as only unreachable.

**Fix.** A disk that is both draining and unreadable counts as given up. And a publisher waits only if a recorded file is visible, since the prefix otherwise accepts any directory.

**Limit.** A record is also discarded if more than m disks of one of its stripes are draining, and only briefly unreachable.

**Test.** `TestRetryUploadsTheRecordedFilesOfDrainedDisks` and `TestRetryWaitsForNoDisksWhileNoRecordedFileIsVisible`. I saw both fail without the fix.

**Review.** A model that had not written the fix has read it, and found no way to a wrong manifest. It reasoned one more limit: the earlier publisher's delayed commit can make a file visible after that lookup.
The record is then discarded, and only a directory that matches that file can complete the run.
