# `chmod` through s3fs-fuse truncated an object

Found by the tester of the S3 gateway, a model. One mount cached a size of 26 MiB, another stored 40 MiB, and `chmod` on the first left 26 MiB of the new version.

**Cause.** `chmod` is a multipart self-copy of the cached size. The check that a copy covers its source exempted all self-copies of s3fs-fuse, since `ftruncate` copies a prefix on purpose.

**Fix.** In traces of s3fs-fuse 1.90, the CreateMultipartUpload of `chmod` and `utime` has `x-amz-metadata-directive: REPLACE`, and that of `ftruncate` has not.
An upload with that header must cover its source, or its completion gets `InvalidPart`.

**Safety.** The change only adds a refusal before the commit.

**Cost.** Such a `chmod` fails while the mount has the old size.

**Test.** `TestMetadataChangeOfS3fsFuseCoversItsSource`.
