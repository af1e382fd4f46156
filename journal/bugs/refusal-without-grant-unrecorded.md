# A key without a grant could try to watch or delete an audited bucket without a record

Found by the tester of audited reads, a model.

**Symptom.** `watch`, `bucket delete` and `bucket update --audit-reads=false` by a key without any grant on the bucket left no `refuse` record, although `get` and `ls` did.

**Cause.** The client reported a bucket that its map lacks only in `ResolveBucket`, which these commands do not use.

**Fix.** `GetBucket` and the changes of a bucket report it too.

**Cost.** One request, of at most 1 s, before such an error.

**Tests.** `TestAuditedBucketRecordsNativeRequests`.
