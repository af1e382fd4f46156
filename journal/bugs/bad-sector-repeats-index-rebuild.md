# One permanent bad sector made every start rebuild the index

Found by a model that reviewed [the fix for transient read errors](transient-read-error-destroys-data.md), which caused it. On XFS with blocks of 16 or 64 KiB,
a bad sector in the last commit before a crash made each later start discard the index. No release had the bug.

**Cause.** Recovery reads through the page cache, where the whole block fails, so it recorded each of the block's pages. The next opening read them with
direct I/O, and took an intact one for readable again. The rebuild then recorded the same pages.

**Fix.** The opening reads them through the page cache too.

**Safety.** The record, and the segments that it protects, are unchanged. The kernel does not cache a failed read, so a page that has become readable still causes a rebuild.
A page that only direct I/O can read would add nothing to that rebuild.

**Cost.** None.

**Tests.** `TestPermanentBadSectorInLargeBlockCausesNoRebuild`. `TestTransientReadErrorDuringRecoveryDestroysNoFragment` covers the earlier loss.
