# `verify` reported "too many open files" as a difference

Reported by a tester, a model. With a low `ulimit -n`, `verify` exited with 1 for an intact directory.

**Cause.** Every error for a local entry became a problem of that entry.

**Fix.** `EMFILE` and `ENFILE` end the scan and the comparison with `ErrUnavailable`, exit code 6. `publish` shares the scan.

**Cost.** None.

**Test.** `TestExhaustedDescriptorsAreNoDifference` fails without the fix. It covers the comparison; the scan was checked only with
`publish --dry-run` under `ulimit -n 8`. A first attempt tested the comparison's error for `EMFILE`, which its conversion does not keep.
