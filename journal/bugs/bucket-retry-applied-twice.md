# An SDK's retry undid a later change of a bucket

Found by the tester of S3 versioning and grants, a model. After a lost response, the retry suspended versioning again, restored a removed rule, or deleted a re-created bucket.

**Cause.** Each try was a new request to the control group, with a new `known_epoch`.

**Fix.** The gateway derives a change ID from the invocation ID. From revision 3, the bucket's record keeps it in the same log entry as the change, also across a re-creation.
An update with a recorded ID changes nothing. A deletion uses the first try's `known_epoch`, and so gets its result. A creation uses the ID as its `request_id`.

**Limit.** The map keeps the cluster's latest 1,024 IDs, and none of a pruned tombstone; [rows now keep the others](bucket-retry-after-eviction.md). A CreateBucket that found the bucket records nothing.

**Cost.** About 16 KB of the map. An update that changes no setting now writes a log entry, if it has an ID.

**Tests.** `TestRetriedBucketUpdateLeavesLaterUpdate`, `TestRetriedCreationAndDeletionLeaveLaterBucketState`, `TestMapKeepsOnlyTheLatestBucketChanges`.
