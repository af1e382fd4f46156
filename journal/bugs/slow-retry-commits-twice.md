# A slow retry committed a second time

Found by the tester of the latest fixes, a model. A PutObject committed, and another writer overwrote the key. The SDK's retry, signed 2 s later, uploaded for longer than
`write_id_retention`. It got 200 and replaced the later write, for 12 of 12 keys. No release had the bug.

**Cause.** The attempt to fix [the failure of slow uploads](slow-upload-expires-id.md) renewed the issue time whenever `GetOutcome` found no outcome, even after an earlier query had found one.
Its safety argument assumed that the query fails if an outcome may have been dropped. That is false: the query compares the request's issue time with the horizon,
which stops just above the newest record. A retry has a later issue time than its first try, so it stayed above the horizon, and a dropped outcome looked like none.
The attempt's test missed this, because its retry was signed at the time of the first commit.

**First fix.** The attempt was reverted. That left two faults: [a slow first try failed](slow-upload-expires-id.md), and a retry that started within the retention and ended after it
committed again. With a retention of 10 s, one that started after 8 s and uploaded for 8 s did so for 4 of 4 keys.

**Fix.** A put or a copy with a derived ID is decided at its start. The gateway queries the outcome before it reads the body, unless the SDK marks the request as its first try, and again after each eighth of the retention.
If it finds one, it resolves the ID with the present time, which makes the shard keep the outcome for another period. It then advances the issue time of its commit, but only if the previous renewal
began less than half a period ago on its monotonic clock. After a longer gap it never renews again.

**Safety.** The shard keeps an outcome for at least the retention period of shard time, which never runs faster than real time. Claim: if an outcome has existed since the request began,
the shard does not drop it while it accepts the current issue time T.

- It existed at the renewal that set T. That renewal resolved the ID with T, so the row's time is at least T, and the horizon that drops the row also refuses T.
- It was recorded after that renewal's query began. Then the row has at least the time of the shard's last tick, which may precede T by one tick interval. The next renewal extends it.
  If all renewals fail for a whole retention period, a commit within that last interval is exposed, as is that of any writer whose clock is so far ahead. [A deadline](paused-retry-commits-twice.md) now ends such a try.
- It cannot have been recorded and dropped between two renewals, since they are less than half a period apart. No outcome precedes the signature of a first try, which counts as the first renewal.

The commit itself is unchanged, and so compares the content with the recorded outcome. Servers of v0.4.0 have all that this needs.

**Rejected.** Answering from the outcome without a commit: it has no ETag, and a retry with other bytes would get 200. A query before every put: it would add a read to each small put of an SDK.

**Limits.** The start of a delete or a completion is the end of its XML body. If the outcome expires between the query and the resolve, that try fails, and the ID is aborted.

**Cost.** A read for each retry, and a log entry if it finds an outcome. Nothing for a first try that is shorter than 3 hours, at the default retention. Only the key's shard takes part.

**Tests.** `TestSlowRetryDoesNotCommitTwice`, `TestSlowTryDoesNotRepeatConcurrentTry`, `TestSlowTryFailsAfterGapInRenewals`, each with a mutant.
