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
