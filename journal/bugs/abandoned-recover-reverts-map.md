# The map of a failed `recover` later replaced the live map

The tester of clocks and procedures, a model, cut off a run whose map had reached one storage server, and started the lost servers again.
When that storage server returned, a new bucket vanished and a revoked key worked. After replacements of the metadata servers, all three quarantined their stores.

**Cause.** The map took effect on one node, and its epoch outranked all that the live group could reach.
[Ballots](concurrent-recover-deletes-shards.md) are the fix: returning servers either install such a map before they serve, or void it.

**Tests.** `TestAbandonedMapHasNoEffectAfterTheLostServersReturn` and `TestDecidedMapFencesTheServersThatReturn`.
