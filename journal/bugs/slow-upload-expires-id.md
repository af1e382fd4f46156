# An upload that outlasts `write_id_retention` fails (open)

Found by the tester of the S3 gateway, a model. An SDK's PutObject gets 500 after its last byte, on its first try.

**Cause.** The write ID that the gateway derives from the invocation ID is dated by the request's signature.

**Tried.** The client queried the outcome every quarter of the retention during the upload, and moved the issue time to the start of each query that found none.
That let [a slow retry commit a second time](slow-retry-commits-twice.md), which is worse than a failed upload, so it was reverted.
Dating the commit by the present time has the same defect.

**Not tried.** Query at the start too, end the renewal for good at the first recorded outcome, and make `GetOutcome` compare with `computeOldestWriteMs`, as the commit does.
This needs a proof that no outcome is recorded and dropped between two successful queries, whatever the clocks, and also on servers of earlier releases.

**Test.** The scenario `s3/slow_upload_expires_id`, which is expected to fail. A fix must also pass `TestSlowRetryDoesNotCommitTwice`.
