# An upload that outlasts `write_id_retention` failed

Found by the tester of the S3 gateway, a model. An SDK's PutObject gets 500 after its last byte, on its first try.

**Cause.** The write ID that the gateway derives from the invocation ID is dated by the request's signature.

**Tried.** The client queried the outcome every quarter of the retention during the upload, and moved the issue time to the start of each query that found none.
That let [a slow retry commit a second time](slow-retry-commits-twice.md), which is worse than a failed upload, so it was reverted.
Dating the commit by the present time has the same defect.

**Fix.** The renewal starts with the request, extends any outcome that it finds, and ends for good after a gap. [That entry](slow-retry-commits-twice.md) has the argument.
An `x-cpstore-write-id` contains its time, so its upload must still end within the period.

**Test.** `TestFirstTryMayOutlastRetention`.
