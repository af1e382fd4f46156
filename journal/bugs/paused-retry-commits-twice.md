# A retry committed twice after a pause of its gateway

Found by a tester (a model). With a retention of 16.65 s and a pause of half of that, 13 of 120 keys lost an acknowledged put. About half got 500, which an SDK retries.

**Cause.** After [a gap in the renewals](slow-retry-commits-twice.md), the try relied on the shard's horizon alone. That compares two clocks: the outcome has the time of the shard's last tick,
and the try that of the gateway. In between, the shard has dropped the outcome and still accepts the try. A later retry has a new signature, so no horizon stops it.

**Fix.** A put, copy or delete with a derived ID has a deadline on the gateway's monotonic clock: half a retention after the request's start or its last renewal.
The commit's steps end there, so it bounds their proposal deadline. Any failure after it, and any expired derived ID, gets `520 WriteOutcomeUnknown`. botocore and the SDKs for Go, Java and JavaScript
retry only 500, 502, 503, 504 and (botocore) 509; this was checked against the sources of botocore and the SDK for Go. They retry any error in a long copy's status 200, so a copy also aborts its ID with that code, and its retries get it too.

**Safety.** Let S be the start of the request or of its last renewal. An outcome that existed at a renewal has a date of at least the try's issue time, as before. One that is recorded after S lasts for a retention
of shard time, less one tick interval, and shard time runs no faster than real time. The leader appends the commit before S plus half a retention, or never. So the commit precedes the tick that drops
that outcome, whatever the wall clocks are and wherever the gateway pauses. A completion needs no deadline, since its first commit closes the upload.

**Cost.** No request, and no change of a shard. A try that stalls for 12 h at the default retention now fails; before, it could commit for 24 h.

**Tried.** A deadline of the commit's context. That replaces the client's step timeout, so a put on a slow link no longer failed after 30 s, as `TestFailedPutOnSlowLinkLeavesLaterPut` showed.
A check after the upload, or a later date of the row, would each leave a window: a pause after the check, or a gateway's clock that is ahead.

**Limits.** A retry that starts over a retention after the commit is a new write, also if its client has missed the 520: `TestKnownIssueRetryAfterRetentionCommitsAgain`.
A suspension of the gateway's machine stops its monotonic clock, which leaves only the horizon.

**Tests.** `TestTryDoesNotCommitHalfARetentionAfterLastRenewal`, `TestDelayedDeleteDoesNotCommitHalfARetentionAfterItsStart`, `TestRetryOfCopyWithUnknownOutcomeDoesNotCommit`, `TestSlowTryFailsAfterGapInRenewals`.

**Review.** A model that had not written the change checked the argument against the code, and found no flaw. `TestSlowTryFailsAfterGapInRenewals` is as strict as before.

**A retry after the retention.** An invocation ID has no time, so once its outcome is dropped, the request equals a retry whose first try never arrived. Only outcomes that are kept for ever separate them.
That argument is a reviewer's (a model). A second one agrees: the only other rule refuses both, and so every retry whose first try was lost.
