# A download discarded its progress after an expired lease, and within a retained file

Found by the tester of runs, a model. A download that was paused for longer than its read lease, while a file was replaced, removed
its staging directory. A repeated download fetched a partial file of a deleted run from its start.

**Cause.** `ErrReadLeaseExpired` counted as a failure that repeating cannot resolve, although another version may have the content. A partial file
was continued only from the current version.

**Fix.** The staging directory stays after an expired lease. A partial file is continued from a retained version too, and its checksum is checked as before.

**Tests.** `TestDownloadResumesAfterExpiredReadLease` and `TestDownloadResumesWithinARetainedFile`.
