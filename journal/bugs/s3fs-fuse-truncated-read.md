# s3fs-fuse read a truncated new version

Found by the tester of the S3 gateway, a model. `cat` succeeded with 60 of the new version's 61 MiB.

**Cause.** The range guard took the range from 0 for an opening request, although the size came from the HEAD of the `open` call.

**Fix.** Every range of `s3fs/` continues.

**Cost.** A file that is open during an overwrite gives an I/O error.

**Tests.** `TestFirstChunkOfS3fsDoesNotReopenKey`.
