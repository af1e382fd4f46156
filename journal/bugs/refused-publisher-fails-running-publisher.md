# A repeated, refused `publish` makes the running one exit with 6

Found by the tester of the command line, a model. A conflicting `publish` was repeated every 0.5 s beside one of 30,000 files.
That one failed with "objects of the run were being deleted", although none was.

**Cause.** Before it advises a delete, the refused publisher aborts the manifest's intent, so that no delayed commit follows the delete.
It cannot tell a running publisher from an interrupted one. Each abort costs the running one a try, of 4.

**Changed.** The error names both causes. That did not end the failure.

**Rejected, without a trial.**

- Not counting a try that found no deleted file: the publisher never ends while the loop's period is shorter than its check of all files.
- Keeping the intent and giving the advice: a delayed manifest could commit without the deleted file.
- Giving no advice while an intent is open: the usual case, a repetition after `ErrFileChanged`, would lack it for `stage_timeout`.

**Fix.** The conflicting publisher [waits for the claim](../publish-claims.md) of the running one, and so sends no fence.

**Test.** `TestLoopOfConflictingPublishersDoesNotInterruptRunningOne` fails without the fix.
