# A crash lost the audit records of answered reads

Found by a tester (a model): after SIGKILL, 4 to 7% of 1,000 answered gets had no record.

**Cause.** A read's record was only queued before the reply, and synced every 250 ms.

**Fix.** The reply waits for the sync. The stream of reads has no pause between its batches, so concurrent reads share a sync. A failed write, or one that is blocked for 10 s, refuses the waiting reads.
An unsynced record now belongs to an unanswered read, so the [fallback directory](stop-loses-read-records.md) of a stopping server is gone. The fault harness no longer excuses a crash.

**Safety.** The change only delays a reply or replaces it by a retryable error, as the network can. Lookups and `ExtendRead` wait in a goroutine of their own, so no Raft or connection goroutine blocks.

**Cost.** One or two syncs of latency for each audited lookup, and one goroutine. A server has at most one such sync in progress, whatever the number of clients and shards. While its log is blocked,
audited reads stall for up to 10 s before its shards move. Other buckets share only the disk.

**Limit.** Refusals are still synced every 250 ms, since they disclose nothing.

**Tests.** `TestStoppedServerLosesNoAnsweredRead` and `TestReadIsDurableOrRefused`, which replace the weaker `TestStoppedServerLosesOnlyItsLatestReads` and `TestCloseSavesUnwrittenReads`.

**Review.** A model that had not written the change found no flaw. The tester's script passed in three of three runs, and so did the short fault tests in one. `TestReadsAreRefusedWhileTheirLogFails` is stricter about the refusal,
but no longer checks that a refused read has no record, which is not promised any more. The model measured `bench --workload peak-static --mix stat=1 --audit-reads` for 5 s, in three alternating runs.
Three metadata servers and the generator shared six cores and a virtual disk with other load, so only large differences count.

| In flight | | Lookups a second | Median, ms | p99, ms |
|---|---|---|---|---|
| 1 | before | 3,499; 2,896; 3,358 | 0.20; 0.25; 0.23 | 2.7; 3.0; 2.6 |
| 1 | after | 543; 394; 284 | 1.14; 1.90; 1.33 | 7.5; 8.0; 55 |
| 256 | before | 28,526; 28,717; 26,611 | 7.1; 7.3; 7.8 | 36; 36; 38 |
| 256 | after | 30,443; 42,116; 25,721 | 7.1; 5.3; 8.0 | 29; 18; 43 |
