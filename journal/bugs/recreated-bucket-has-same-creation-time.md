# A bucket that was created again had the creation time of its predecessor

`TestRecreatedSourceBucketDeletesNothing` failed in 151 of 960 runs with random scheduling: the mirror deleted a copy from the earlier bucket.

**Cause.** Mirrors and watch cursors distinguish the buckets of one name by their creation time. The simulator created both within one millisecond, as a clock that is set back can.

**Fix.** The control leader gives a bucket a later creation time than that of its name's tombstone.

**Safety.** Only comparisons for equality and displays read that time. The leader computes it before the proposal, so no log entry changes its meaning.

**Cost.** None: the leader had looked up the tombstone already.

**Tests.** `TestCreationTimesOfOneNameIncreaseWithAnyClock`. With the fix, the mirror's test passed 960 runs.
