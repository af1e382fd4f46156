# Multipart copies of identical bytes were refused

Found by the tester of the S3 gateway, a model. After CopyObject changed the metadata of a multipart source, every `aws s3 sync` of it got 412.
A completion of parts from before and after that change got `InvalidPart`, also in a write-once bucket.

**Cause.** The guard took the `partNumber` of UploadPartCopy for a part of the source, and so compared part boundaries. The completion compares checksums, which depend on them.

**Fix.** A copy's range compares content, as a GET's does. A part records whether its source bucket is write-once, and two such parts of one key are not compared.

**Safety.** A copy selects bytes by offset. A write-once key never has a second content, and its bucket's name is never reused. A part from an earlier gateway lacks the flag, and is compared as before.

**Cost.** None. In other buckets that completion is still refused, and a new copy succeeds: only the CRC-64 is independent of the boundaries, and an equal CRC would let a commit mix different bytes.

**Test.** `TestMultipartCopyContinuesInIdenticalBytesWithOtherParts`.
