# Each tick of each shard visited every bucket with a retention

Found by a tester (a model). With 3,000 such buckets, an idle metadata server needed five times the processor time.

**Cause.** A leader compared each stored policy with the map before each tick, and each replica looked for due versions in each of those buckets.

**Fix.** The comparison is repeated only if the map or a stored policy has changed. The search visits only the buckets with retained rows.

With 1,400 such buckets in every shard, an idle server used 22% of a core before and 7 to 10% afterwards, against 8% without buckets.

**Safety.** A tick expires the same rows: the new set contains every bucket that the old loop did not skip, and the result is still sorted. The set is rebuilt from the rows at each load, and nothing is stored.

**What remains.** A bucket's creation still takes time in proportion to the map, which lists all buckets: three batches of 700 took 8, 12 and 15 s.

**Test.** `TestIdleTickVisitsNoBucketWithoutRetainedRows`.

A reviewer (a model) has read the fix, and found no fault. Only the load and `updateBucket` change a cached row, and both index it, so replicas whose sets differ still select the same buckets.
