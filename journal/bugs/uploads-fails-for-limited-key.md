# `uploads` stopped at the first item that its key may not use

Found by a tester (a model). With a read grant on another bucket, `uploads list` printed nothing. Beside another key's run upload, `uploads abort` kept the caller's own.

**Cause.** Both loops returned at their first error.

**Fix.** A listing of all buckets skips those that refuse it or have been deleted. An abort continues, and then exits with 1 for the run upload that remains.

**Test.** `TestUploadsCommandsSkipWhatTheKeyMayNotUse`.

A reviewer (a model) has read this, and found no fault.
