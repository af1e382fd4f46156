# An aborted write appeared after a recovery, if the log had been truncated

A model noted the gap with [the first fix](aborted-write-appears.md), and a simulation confirmed it. Only a leader logs a put. The next leader saves no term start,
and its log is truncated. A third aborts the put. After a recovery from the first, the object exists.

**Cause.** A leader took the term starts from its log alone, so the earliest saved position was beyond the survivor's entry.

**Fix.** It adds the positions that each replica already records for the detection of lost commits: the first applied empty entry of each of the last 256 terms.

**Safety argument.** The rule of the fence holds for any committed position (T, j), and is unchanged. A record is written only when a committed entry is applied; the fence's replay
writes none. A snapshot replaces the records together with the rows, and a new generation deletes them, so they belong to the leader's own history. They claim no previous
term, so a missing record excludes fewer entries, never more. Hence no acknowledged write is skipped.

**Cost.** 256 point reads per save, outside the event loop. A save fails, and the outcome stays unknown, if they do.

**Left open,** and [fixed later](term-start-gap-commits-aborted-write.md): over 32 missed terms, a term that began before revision 3, and a survivor whose last term committed nothing.

**Test.** `TestRecoveryCommitsNoAbortedWriteAfterLogTruncation` fails without the fix.
