# A listing ignored the first signal while its pipe was full

Found by the tester of the command line, a model.

**Symptom.** `ls` into a pipe that nobody read needed a second SIGTERM.

**Cause.** The first signal only cancels the context, which does not interrupt a blocked write.

**Fix.** On Linux, `ls` polls its output before each write, as `watch` does, and exits with 130 if that is full after a signal.

**Cost.** One `poll` per 4 KiB of output. The pipe may end in a partial line. Commands other than `ls`, `watch` and `get` still need a second signal at a full pipe.

**Tests.** `TestListStopsAtASignalWhileItsPipeIsFull`.
