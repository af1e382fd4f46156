# `undelete --recursive` reported an outage as a missing version

Found by the tester of the command line, a model. With a multipart file in the run and more than m storage servers down, the command exited with 3 instead of 6.

**Cause.** `summarizeProblems` took every problem but a conflict for a missing version.

**Fix.** The error is an `ErrUnreadable`, unless a version is also missing. Only the classification changes: the writes and the rollback of `--version-id` are the same.

**Cost.** None.

**Test.** `TestUndeletePrefixReportsOutageInsteadOfMissingVersion` fails without the fix.
