# A copy took a changed source for unmodified

Found by the tester of the S3 gateway, a model. `x-amz-copy-source-if-modified-since` got 412 after two writes in one second, or after an older version became current again.

**Cause.** Only GET and HEAD checked whether the date may be that of other content.

**Attempt, undone.** Copies made the same check. The tester of the gateway's fixes, a model, then saw a copy of an unchanged source overwrite its destination.
A shard keeps one time for all its removals, so a new key's date is ambiguous if any key of the shard was written and deleted in that second.
A needless 200 costs a GET one transfer, but costs a copy its destination. An exact answer needs a record per deleted key.

**Open.** A copy compares only the date. The refusal loses no data, and `x-amz-copy-source-if-none-match` is exact.

**Tests.** `TestCopyIfModifiedSinceIgnoresDeletesOfOtherKeys`, and the expected failure `s3/copy_misses_modified_source`.
