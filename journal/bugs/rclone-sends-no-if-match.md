# A second rclone job let the first mix versions

Found by the tester of S3 tools, a model. After a native overwrite during `rclone copy`, another job ran `rclone cat` on a different key of the
directory. The first exited with 0, four old chunks and two new ones.

**Cause.** `rclone cat` lists the directory, and each listing of rclone reopened every key. The manual also claimed two protections that rclone 1.73.3
lacks: it sends neither `If-Match` nor `AWS_EXECUTION_ENV`.

**Fix.** Traces show two kinds of download. If the ETag is not an MD5, as after a native or multipart put, rclone sends a HEAD before its ranges.
Its listing no longer reopens a key that a HEAD has opened. If the ETag is an MD5, rclone sends no HEAD, but verifies the file and retries.
The manual is corrected, and the tool test asserts which tools send `If-Match`.

**Cost.** If rclone has opened a key with a HEAD or a whole GET, and after an overwrite reads ranges with only a listing, its first attempt gets 412.
`rclone copy` retries by default. `rclone cat --offset` of a directory fails once.

**Open.** With `--ignore-checksum` and an MD5 as the ETag, these are the same to the gateway. R0 and R1 are ranges, which arrive in any order:

| Jobs | Requests | Right answer to the last |
|---|---|---|
| B reads another key | A: listing, R0; an overwrite; B: listing; A: R1 | 412 |
| A was killed, and B copies the key | A: listing, R0; an overwrite; B: listing, R1 | 206 |

`--user-agent rclone/JOB` makes each job a reader of its own.

**Tests.** `TestListingOfAnotherRcloneJobDoesNotReopenKey`, `TestOverwriteDuringTransfer`, and the known issue `s3/rclone_listing_reopens_key`.
