# A nearly full bucket slowed the other buckets of its gateway

Found by the tester of quotas, a model, on a running cluster.

**Symptom.** With 30 metadata servers, 400 S3 writers of a nearly full bucket left 8 writers of another bucket 450 and
372 puts in 6 s, with medians of 101 and 145 ms. Beside 400 writers of a bucket without a quota, they made 2,128 and 2,489.

**Cause.** Without credit, a commit waits for the next round, up to 5 ms for each metadata server. A client takes 150 ms
for congestion, and shrinks its window for that server's commits, which all buckets share.

**Fix.** The leader reports the wait in `CommandResult.quota_wait_ms`, and the client subtracts it from the latency.
Ignoring such answers altogether would have left a cluster of nearly full buckets without congestion control.
The field is in no log entry or outcome. The writers then made 2,431, 1,563 and 1,505 puts, against 2,772, 1,765
and 2,189, on a loaded machine.

**Cost.** A copy of the result of a commit that has waited. It still holds its slot meanwhile.

**Tests.** `TestWaitForAQuotaDelaysNoOtherBucket`.
