# A refused copy got 500 after a recovery

- **Found by** the tester of backup and recovery, a model.
- **Symptom.** After a recovery, an SDK's CopyObject got `500 InternalError` in place of 400, 404 or 412. By the code, that lasted for `write_id_retention` and an hour.
- **Cause.** The gateway records a refusal as an abort, and a recovered shard aborted no write whose commit it may have lost.
- **Fix.** From revision 3, the shard records such an abort if it has a receipt, and marks the row with fingerprint 1.
- **Safety argument.** The refusal is the result of a try against the recovered state, like the failed condition of a repeated put. The row keeps every other try from committing.
  `resolve` still answers "unknown" for a marked row, and `GetOutcome` "unrecorded", so neither reports a lost commit as aborted.
- **Cost.** None. A shard that is still at revision 2 answers as before.
- **Test.** `TestRecoveredShardRecordsRefusalWithoutReportingAbort` fails without the fix.
