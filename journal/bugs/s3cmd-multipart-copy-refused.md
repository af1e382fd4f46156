# s3cmd could not copy in parts

Found by the tester of the S3 gateway, a model. CreateMultipartUpload got 501 for `x-cpstore-write-id`.

**Cause.** s3cmd repeats the headers of its HEAD response, and only the operations with a write ID recognized that.

**Fix.** Every operation ignores the header if `x-cpstore-version`, which only responses carry, accompanies it.

**Cost.** None.

**Tests.** `TestMultipartCopyIgnoresRepeatedWriteID`.
