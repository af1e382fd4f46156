# s3fs for Python mixed or truncated a download

Found by the tester of the S3 gateway, a model. An overwrite during `get_file` or `cat_file` gave a wrong file and no error.

**Cause.** s3fs learns the size first, but the range guard took its chunk from offset 0 for an opening request.

**Fix.** A range of exactly 50 MiB from aiobotocore continues. Its listings open and reopen keys, since s3fs caches their sizes.

**Cost.** s3fs has no `User-Agent` of its own. Covering every length would refuse a program that reads a file's header again, so another chunk size
is not covered. A listing by the same reader in mid-download now reopens the key, and a later range after only a listing and an overwrite is refused.

**Tests.** `TestFirstChunkOfS3fsDoesNotReopenKey`, `TestOverwriteDuringTransfer`.
