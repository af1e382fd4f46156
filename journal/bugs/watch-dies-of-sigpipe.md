# A watch died of SIGPIPE

Found by the tester of the command line, a model.

**Symptom.** `watch | head -n 1` exited with 141 if it had more lines to print. The manual promises 0.

**Cause.** The watch checked for a broken pipe only between batches, so a write within a batch raised SIGPIPE.

**Fix.** It ignores SIGPIPE, and succeeds at `EPIPE`. As before, it saves the cursor within a batch only after SIGINT or SIGTERM.

**Cost.** None.

**Tests.** `TestWatchWithUnprintedLinesSucceedsAtABrokenPipe`.
