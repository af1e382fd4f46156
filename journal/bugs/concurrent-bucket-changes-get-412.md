# Overlapping changes of one bucket got 412

Found by the tester of S3 versioning and grants, a model, with PutBucketVersioning and PutBucketCors at once.

**Cause.** The control group refuses an update that another one has overtaken, to stop delayed duplicates. Nothing repeated it.

**Fix.** `UpdateBucket` repeats it with the new epoch, within one step's timeout. An update without a change ID is not repeated after an unanswered try,
which may have been applied; its outcome is [unknown](applied-bucket-change-reported-as-refused.md).

**Test.** `TestConcurrentBucketUpdatesAreAllApplied`.
