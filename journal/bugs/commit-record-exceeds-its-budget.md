# A commit record could take more of a server's memory than its size allowed

Found by a reviewer (a model), before the release of [commit records](../commit-records.md). A modified client could record entries without checksums. Extrapolated from 32 MiB, 128 MiB of them kept 1.7 GiB live, against 0.35 GiB for ordinary ones.

**Cause.** The resolver budgets by the declared size. That bounded neither the number of files, nor the hashes of their directories, nor the members that the record does not list.

**Fix.** A record needs 64 bytes for each file, which every entry with a checksum has. `NewDirectorySet` stops at a depth that it will omit. The listing of members keeps only the recorded files.

**Test.** `TestCommitRecordWithMoreFilesThanItsSizePermitsIsInvalid`, `TestRunUploadCachesOnlySelectedMembers` and `TestDirectorySetMemoryIsBoundedForEachDepth`. I saw the last fail without the fix.

**Review.** A model that had not written the fix has read it, and found no defect: the shortest real entry has over 64 bytes, and `NewDirectorySet` returns the same set. It measured no memory.
