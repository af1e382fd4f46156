# Versions outlived the acknowledged end of a retention

Found by the tester of S3 versioning, a model. After `bucket update --retain 0`, an older version could become current, and a new retention kept all the others.

**Cause.** Only ticks removed expired versions, some time after the update had succeeded.

**Fix.** The `SyncBucket` of an update also removes a batch of due versions, and the client repeats it until a batch is not full. It removes what a
tick would, by the same function, so each version still gets its read lease. Without any retention it omits the tick's margin of 1 s, which only
protects a lifetime. The expiry cursor keeps no sequence within the present shard time, since rows can still be added there.
A stored cutoff was rejected: every read, listing and counter would have to apply it.

**Cost.** Two protocol fields. The update takes one log entry for each 256 due versions of a shard. Older clients and revisions return early, as before.

**Test.** `TestShorterRetentionHasRemovedVersionsWhenAcknowledged`.
