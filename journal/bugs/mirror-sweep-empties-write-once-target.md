# A sweep emptied a write-once target

Found by a tester (a model). The source changed an object and a run. The sweep deleted the copies, and the tombstones refused the new content.

**Cause.** Only the replacement of a leftover checked for a write-once bucket.

**Fix.** The guard refuses any removal of content there while the source has the key. S3 has no such property, so the gateway reports it in a header of ListObjectsV2. A probe was rejected, since it would leave a tombstone.

**Test.** `TestSweepKeepsWhatWriteOnceBucketCannotReplace`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change swept a changed run with `--overwrite`, into a cluster and through a gateway. Both kept the run whole, and reported a conflict.
