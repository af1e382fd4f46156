# --skip-existing omitted a run that was published after the command had started

- **Found by** the tester of runs, a model.
- **Symptom:** The watcher's link was down for its first 6 s, and a run of the third second was never reported.
- **Cause:** The watch took the end of each log whenever its leader first answered.
- **Fix:** The request carries the age of the watch, and the server answers with the position of that time from its change log, or
  refuses. The client repeats a request that took over 1 s. [Why it is safe](../../docs/internals/watch.md#why-it-is-safe) has the argument. An
  uncertainty of one request's transit time remains: without a common clock, no server can order a commit against a call that it
  has not yet heard of. Filtering by commit time was rejected, since it needs a scan and trusts wall clocks.
- **Cost:** The field `watch_age_ns`, and 24 bytes for each entry of the change log. A watch whose start spans a leader's restart
  fails, as does a start of over 1 s before revision 3.
- **Test:** `TestSkipExistingReportsCommitsDuringASlowStart`, `TestSkipExistingFailsIfTheChangeLogBeginsAfterTheCall`,
  `TestIndexAtATimeIsFoundOnlyWithinTheWindow`. The first committed 0.5 s after the call, inside that uncertainty, and failed 2 of 240 runs.
  It now commits just beyond the bound of 1 s, and still fails if slow requests are not repeated.
