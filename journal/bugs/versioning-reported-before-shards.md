# GetBucketVersioning reported a status that some shard did not apply

Found by a tester (a model) in the code. After a PutBucketVersioning that failed with 503, the answer was `Enabled`, although a shard's leader with an old map could still destroy an overwritten version.

**Cause.** The answer came from the map. Only a successful change waits for every shard.

**Fix.** Before it answers, a gateway has every shard confirm the policy, with the `SyncBucket` of a change. It remembers the confirmed epoch, and concurrent requests share one round.

**Cost.** One log entry on each shard for each gateway, bucket and change, or start of the gateway. That first call gets 503 while a shard is unavailable. A bucket that has never been versioned needs none.

**Limit.** The native `GetBucket` still describes the map. `UpdateBucket` reports that case as an unknown outcome, and must be repeated.

**Test.** `TestVersioningIsReportedOnlyOnceEveryShardAppliesIt`.
