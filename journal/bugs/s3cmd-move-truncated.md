# `s3cmd mv` committed a truncated copy

Found by the tester of the fixes to S3 writes, a model. An `s3cmd put` of a longer version during the move reopened the key in the range guard.
The move stored its first bytes, and deleted the source.

**Cause.** The [check of the source's end](multipart-copy-truncated.md) applies to listed tools, and s3cmd sends no `User-Agent`.

**Fix.** s3cmd repeats the headers of its HEAD in CreateMultipartUpload. Such an upload is marked in its system metadata, and its parts get that check.
So do the copies of s3fs-fuse between two keys; that rule is tested with its `User-Agent`, not with the program.

**Limit.** A boto3 `copy` without `x-amz-copy-source-if-match` looks like a deliberate copy of a prefix. Only the range guard protects it, so an overwrite by the same reader can truncate it.

**Test.** `TestMultipartCopyOfS3cmdAndS3fsFuseCoversItsSource`.
