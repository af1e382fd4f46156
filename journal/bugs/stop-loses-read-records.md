# Stopping a server with a full audit disk lost records of served reads

Found by the tester of audited reads, a model.

**Symptom.** With one `audit_log_directory` full, the server was stopped with SIGTERM, as the manual advised. Of 176 successful gets, 8 were in no log, and no message said so.

**Cause.** A server answers reads until its first failed write. Closing the log ended the retries, and counted the records in a metric of the exiting process.

**Fix.** `Close` writes the unsynced and queued reads to `DATA_DIRECTORY/audit`, also if the log is blocked. If that fails too, it logs their number.

**Cost.** Up to 2 s more for such a stop.

**Tests.** `TestCloseSavesUnwrittenReads`.
