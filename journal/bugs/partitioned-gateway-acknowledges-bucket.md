# A partitioned gateway acknowledged a deleted bucket

Found by the tester of recorded histories, a model.

**Cause.** Bucket requests used `GetBucket`, which answers from the cached map after 2 s without the control group.

**Fix.** Reads of versioning, CORS and lifecycle rules need the control group. CreateBucket and HeadBucket, which tools send before
their uploads, ask a shard instead if it does not answer. A deletion seals every shard first, so a shard that answers proves that the bucket exists.

**Cost.** Those three reads get 503 while the control group is down. ListBuckets still uses the cached map.

**Test.** `TestPartitionedGatewayConfirmsNoCachedBucketState`.
