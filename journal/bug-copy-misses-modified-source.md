# A copy took a changed source for unmodified

Found by the tester of the S3 gateway, a model. `x-amz-copy-source-if-modified-since` got 412 after two writes in one second, or after an older version became current again.

**Cause.** Only GET and HEAD checked whether the date may be that of other content.

**Fix.** Copies make the same check. It uses the row that they have already read, so it costs nothing and leaves the read path unchanged.

**Test.** `TestCopyIfModifiedSinceDetectsOverwriteInSameSecond`.
