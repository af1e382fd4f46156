# Replicas diverged after a restart beside a commit record

Found by a tester (a model) in the last check of recorded histories, before the release. Under power loss, two shards reported that their replicas differ, and `status` stayed degraded. No reply was wrong.

**Cause.** The count of a shard's [commit records](../commit-records.md), which lets a removal skip the shard, changed in memory without a save of the state row. A replica that restarted or got a snapshot before the next tick loaded the earlier count.
With too low a count, `rm --recursive` could also miss a record.

**Fix.** Both changes of the count save the row, in the entry's own batch.

**Safety.** The count is again a function of the applied entries alone. No release has written it.

**Cost.** One more row in each entry that adds or removes a record: two for a publish with a run upload, so 6,000 for 3,000 such publishers, over all shards.

**Test.** Each entry that a test of the package `shard` applies is now followed by a comparison of the saved state with that in memory. Four tests of commit records failed without the fix. No other field differed.

The fault harness had reported diverged replicas too: in one simulation under the race detector, and in three runs of mutants. Ten more runs of that simulation did not, so that this was their cause is inferred.

**Review.** That tester has read the fix, and found no defect. Its script, a rolling restart beside publishers, failed 2 of 2 runs before the fix and passed 4 of 4 with it.
