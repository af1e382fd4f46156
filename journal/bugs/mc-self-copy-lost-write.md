# `mc cp --attr K K` restored old content over a concurrent put

Found by the tester of the fixes to S3 writes, a model, in a versioned bucket.

**Cause.** mc names the version that its HEAD returned, and every copy of a numbered version counted as a restoration, which has no condition.

**Fix.** If the named version is current when a self-copy or one of its parts starts, the commit requires that it still is.

**Limit.** After a put between mc's HEAD and its copy, the request equals that of a restoration. [A later fix](mc-self-copy-after-overwrite.md) separates the two.

**Cost.** One lookup per self-copy of a numbered version. **Test.** `TestSelfCopyOfCurrentVersionKeepsConcurrentPut`.
