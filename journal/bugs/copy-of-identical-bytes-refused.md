# Multipart copies of identical bytes were refused

Found by the tester of the S3 gateway, a model. After CopyObject changed the metadata of a multipart source, every `aws s3 sync` of it got 412.
A completion of parts from before and after that change got `InvalidPart`, also in a write-once bucket.

**Cause.** The guard took the `partNumber` of UploadPartCopy for a part of the source, and so compared part boundaries. The completion compares checksums, which depend on them.

**Fix.** A copy's range compares content, as a GET's does. This is safe because a copy selects bytes by offset, and it costs nothing.

**Attempt, undone.** The completion did not compare two parts of one write-once key. The tester of the gateway's fixes, a model, then committed a mix of two contents:
a recovery lost the key's first put while the upload survived, and the key was stored again. All parts are compared again, which only adds a refusal before the commit.

**Open.** The completion is refused, and a new copy succeeds: only the CRC-64 is independent of the boundaries, and an equal CRC would let a commit mix different bytes.

**Tests.** `TestMultipartCopyContinuesInIdenticalBytesWithOtherParts`, and the expected failure `s3/copy_of_identical_bytes_is_refused`.
