# An ignored backup of a later term was neither reported nor archived

- **Found by** a tester of recovery, a model, as a lead. It was reproduced in simulated time.
- **Symptom.** The survivor was a deposed leader with 100 uncommitted entries, and the backup had a put of the next term. After `recover --ignore-backup`,
  a repetition with `--backup` reported success, and the next backup would have replaced the last copy of that put.
- **Cause.** [The comparison](recover-ignores-newer-backup.md) used only the highest surveyed index. That also counts the log of a diverged replica that was discarded.
- **Fix.** The map records the term and index of the source, and a copy is also compared with them, in the order of an election.
- **Safety argument.** The source's index is at most the surveyed one, so every copy that was reported or archived still is. The result only refuses a
  repetition or keeps files. A source with lost commits records no term, since the operator has given up the other history.
- **Limit.** The map described only a group's latest recovery, which [has since been fixed](recovery-hides-its-predecessor.md).
- **Cost.** Two numbers per recovered group.
- **Test.** `TestIgnoredBackupOfALaterTermIsReportedAndArchived` fails without the fix.
