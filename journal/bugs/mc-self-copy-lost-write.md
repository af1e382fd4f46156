# `mc cp --attr K K` restored old content over a concurrent put

Found by the tester of the fixes to S3 writes, a model, in a versioned bucket.

**Cause.** mc names the version that its HEAD returned, and every copy of a numbered version counted as a restoration, which has no condition.

**Fix.** If the named version is current when a self-copy or one of its parts starts, the commit requires that it still is.

**Limit.** After a put between mc's HEAD and its copy, the request equals that of a restoration, and is served as one. The put stays a noncurrent version.
This is the known issue `s3/mc_self_copy_restores_old_version`; [the guard's limits](../range-guard-limits.md#fixes-that-were-tried-for-four-tools) say why it stays.

**Cost.** One lookup per self-copy of a numbered version. **Test.** `TestSelfCopyOfCurrentVersionKeepsConcurrentPut`.
