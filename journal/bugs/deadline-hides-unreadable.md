# A get's deadline hid `ErrUnreadable`

Found by the tester of the recorded history, a model.

**Symptom.** With five of six storage servers dead, a get with a deadline below 30 s reported only a timeout.

**Cause.** The reader retries an unreadable stripe for `Config.Timeout`, and replaced any error with that of its ended context.

**Fix.** If the deadline ends the retries, the error is the last `ErrUnreadable`, and also matches `context.DeadlineExceeded`. A cancellation is reported as before.

**Safety argument.** Only the error of a read that has failed changes. No path returns other bytes.

**Cost.** None.

**Tests.** `TestDeadlineDuringRetryReportsUnreadableStripe` fails without the fix. Its deadlines fall into the reads, the delays and the lookups.
