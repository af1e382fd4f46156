# A server-side move committed a truncated copy

Found by the tester of the S3 gateway, a model. `rclone move` and `aws s3 mv --recursive` stored the first bytes of a longer
new version, and deleted the source.

**Cause.** The tools plan their ranges from a listing or a first HEAD, and then send another HEAD, which reopens the key in
the range guard. All parts then come from one version, so the completion found nothing wrong.

**Fix.** A copied part records whether it starts at offset 0, and whether a tool that copies whole objects has ended it
before the source's end. A completion of one source's ranges that starts with the first kind and ends with the second gets
`InvalidPart`. That covers `aws s3`, rclone and s3fs, whose source takes the size from a cache.

**Cost.** s3fs has no `User-Agent` of its own, so another program on aiobotocore must pin its source to copy a prefix of it.

Refusing such a completion from every client was rejected: copying a prefix is a valid use of UploadPartCopy. An unlisted
tool that makes the same mistake is therefore not covered.

**Tests.** `TestMultipartCopyOfToolCoversItsSource`.
