# A self-copy of the null version lost a concurrent put

Found by the tester of S3 versioning, a model. Under suspended versioning, a copy of `K?versionId=null` onto `K` and a put both succeeded, and no version had the put's bytes.

**Cause.** Every copy of `null` counted as a restoration, which needs no condition. But a put destroys that source, so no serial order has this result.

**Fix.** The gateway looks up the key, then checks that the null version is still the one that it read, and commits only if the key is unchanged.
That covers a current and a retained source, and the completion of a copy in parts. For an absent key the condition is its absence, so a copy
can still follow a concurrent delete, which loses no content.

**Cost.** Two lookups. With enabled versioning, a concurrent write gives a needless 412; the gateway's map cannot prove that it is still enabled.

**Test.** `TestSelfCopyOfNullVersionKeepsConcurrentPut`.
