# A trigger outlived the reader of its output

Found by a tester (a model). `watch --json --exec ... | head -n 1` delivered one more run, and died of SIGPIPE before it saved its cursor.

**Cause.** Only the watch that prints had the checks for a broken pipe.

**Fix.** A trigger with `--json` uses them too. It finishes a delivery in progress and saves its cursor first. It handles SIGPIPE instead of ignoring it, since its command would inherit that.

**Test.** `TestTriggerEndsWithTheReaderOfItsOutputAndSavesItsCursor`.

A reviewer (a model) has read the fix, and found no defect.
