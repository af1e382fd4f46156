# A crash lost the audit records of acknowledged deletes

**Found by** the tester of known issues, a model. All replicas were killed just after their databases had flushed, and up to 35 deletes were in no log.

**Cause.** Records were queued for up to 250 ms. A restart repeats them only for entries that the database has not flushed, and a flush did not wait for them.

**Fix.** Before Pebble creates a table of a flush, its file system has the queued records synced, and waits for that.

**Safety.** A record is queued during `Apply`, before its batch enters a memtable. Pebble creates a flush's tables only once their memtables are immutable,
and without holding its mutex. The database has no WAL, so only a flush makes an entry durable. Hence a record is synced, counted as dropped, or repeated
by the restart. A flush waits until the records are 10 s old at most, and then logs a warning: a blocked log must not stop the server.

**Rejected.** Waiting only in the forced flushes misses those that Pebble starts. Its `FlushBegin` event holds the mutex that commits need.

**Cost.** Up to one more sync per stream and flushed table. A log that hangs delays one flush, or a shutdown, by 10 s.

**Tests.** `TestDatabaseFlushWaitsForAuditRecords`, `TestFlushSyncsQueuedRecordsWithoutPause`, `TestBlockedLogDelaysOnlyOneFlush`.
