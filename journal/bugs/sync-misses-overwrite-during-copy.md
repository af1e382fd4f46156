# `aws s3 sync` misses an overwrite during its copy

Found by the tester of the S3 gateway, a model. If the source is overwritten with the same size before a multipart copy completes, every later sync leaves the old content.

**Cause.** The tool compares only size and date. The copy's `LastModified` is the time of its commit, which follows the overwrite.

**Open.** Dating an object at the start of its upload was considered, and not implemented. Version listings need dates that ascend in commit order, and
`If-Modified-Since` and expiry use the same time. A backdated version would look unmodified, and expire early.
A check of the source at the completion, and finer dates, [were tried](../range-guard-limits.md#aws-s3-sync-keeps-an-outdated-copy).

**Test.** The known issue `s3/sync_misses_overwrite_during_copy`.
