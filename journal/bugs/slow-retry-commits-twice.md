# A slow retry committed a second time

Found by the tester of the latest fixes, a model. A PutObject committed, and another writer overwrote the key. The SDK's retry, signed 2 s later, uploaded for longer than
`write_id_retention`. It got 200 and replaced the later write, for 12 of 12 keys. No release had the bug.

**Cause.** The attempt to fix [the failure of slow uploads](slow-upload-expires-id.md) renewed the issue time whenever `GetOutcome` found no outcome, even after an earlier query had found one.
Its safety argument assumed that the query fails if an outcome may have been dropped. That is false: the query compares the request's issue time with the horizon,
which stops just above the newest record. A retry has a later issue time than its first try, so it stayed above the horizon, and a dropped outcome looked like none.
The attempt's test missed this, because its retry was signed at the time of the first commit.

**Fix.** The attempt is reverted.

**Safety.** The issue time is again that of the request's signature. The commit compares it with `computeOldestWriteMs`, which advances with the clocks,
so an upload that outlasts the retention gets `ErrWriteIDExpired`.

**Limit.** As in v0.3.0, a shorter retry is a new write if it reaches its commit after the first try's outcome has expired. That is the boundary of P4, which applies to the retry's end.
With a retention of 10 s, a retry that started after 8 s and uploaded for 8 s committed again for 4 of 4 keys, in both versions.

**Cost.** An SDK's upload that outlasts `write_id_retention` fails again, even on its first try.

**Test.** `TestSlowRetryDoesNotCommitTwice` gets 200 instead of 500 with the renewal.
