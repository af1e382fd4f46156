# `chmod` through s3fs-fuse truncated an object

Found by the tester of the S3 gateway, a model. One mount cached a size of 26 MiB, another stored 40 MiB, and `chmod` on the first left 26 MiB of the new version.

**Cause.** `chmod` is a multipart self-copy of the cached size. The check that a copy covers its source exempted all self-copies of s3fs-fuse, since `ftruncate` copies a prefix on purpose.

**Fix.** In traces of s3fs-fuse 1.90, the CreateMultipartUpload of `chmod` and `utime` has `x-amz-metadata-directive: REPLACE`, and that of `ftruncate` has not.
An upload with that header must cover its source, or its completion gets `InvalidPart`.

**Safety.** The change only adds a refusal before the commit.

**Cost.** Such a `chmod` fails while the mount has the old size.

**Open.** The tester of the gateway's fixes, a model, found two cases, each now an expected failure.

- `s3/s3fs_fuse_truncation_is_refused` is caused by this fix. s3fs-fuse 1.97 flushes `ftruncate` and a following `fchmod` in one upload, so `close` gets EIO.
  In traces, that upload and its `chmod` with an outdated size have the same requests and header names. The refusal stays, since the alternative silently loses acknowledged data.
- `s3/s3fs_fuse_touch_zeroes_tail` also occurs in v0.3.0. For `touch` of an open file that has grown, 1.90 uploads zeros as a part, which the gateway cannot tell from a write.

**Test.** `TestMetadataChangeOfS3fsFuseCoversItsSource`.
