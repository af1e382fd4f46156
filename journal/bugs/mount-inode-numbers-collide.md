# A mount's inode numbers collided as doubles

Found by a tester, a model. The npm package get-folder-size reported 8.3 MB for a run of 108.8 MB, since it skips the inode numbers that it has seen.

**Cause.** A file's number was its index plus a hash of 63 bits. Doubles of that size are up to 1,024 apart.

**Fix.** The hash has 52 bits, so every number is exact. Among 10,000 runs of 10,000 files, two ranges overlap with a probability of 2 × 10⁻⁴. The kernel identifies nodes by other IDs, and each link count is 1.

**Test.** `TestInodeNumbersAreDistinctAsDoubles`.

**Review.** A reviewer, a model, has read this, and found no bug.
