# A bucket's retry was applied twice after 1,024 later changes

Found by a tester (a model). The changes took 4 s, less than boto3's read timeout. The retry suspended versioning again, or deleted a re-created bucket.

**Cause.** [The change IDs](bucket-retry-applied-twice.md) were only in the map, which every process holds, and so were evicted by count. A creation's ID ended with its bucket's record.

**Fix.** From revision 5, the log entry of each creation, update and deletion with an ID also writes a row of the control group. The leader looks there for an ID that the map lacks.
If the bucket is absent, the client sends the deletion with the name, so that a retry gets 204. The map keeps its 1,024 IDs for gateways of v0.5.0, and for a recovery from a saved map.

**Safety.** The row is written by the delta that applies the change, and only at that delta's base epoch. The leader reads rows after a linearizable read, and proposes one batch at a time;
the draft holds the IDs of its own batch. So each request sees every earlier ID. A row is deleted only once the proposer has known its epoch as committed for `write_id_retention` on its monotonic clock.
No wall clock takes part, and a restart only delays the expiry. Below revision 5 no entry has the new fields, so all replicas keep equal rows.

**Cost.** Two small rows and one point read for each bucket request of an SDK; nothing for clients or shards. An entry that adds rows deletes up to 256 expired ones, and adds at most 128.
A leader that is restarted more often than the retention deletes none.

**Rejected.** A larger map: each of 3,000 clients would hold it. Archiving an ID at its eviction: one draft can record and evict it.

**Limits.** An ID from before revision 5 is only in the map. The retry of an update gets 404 if the bucket has been deleted since.

**Tests.** `TestBucketRetriesAreRecognizedAfterManyLaterChanges`, `TestChangeRowsAreDeletedUpToExpiredEpoch`, `TestEpochExpiresOnlyAfterRetention`.

**Review.** A model that had not written the change checked the argument against the code, and found no flaw.
