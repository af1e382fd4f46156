# An adoption preferred a stripe of an omitted history, and lost a live file

Found by a model that reviewed the code. A recovery undid the delete of a packed file, and was confirmed while one server was off.
That server kept a stripe into which the omitted history had rewritten the pack, without the file. The pack was then rewritten again, with the file.
After a second recovery the file was unreadable, although its stripe was intact. The confirmation would have deleted that stripe.

**Cause.** The search adopted the stripe with the most live bytes. In one history, that has all the spans of the others. Across two, it need not.
The Promela model misses this, because it protects only the spans that no history has deleted.

**Fix.** The search first prefers the stripes that hold the live bytes of the newest stripe found, by attempt ID, and only then the larger one.
The newest stripe belongs to the latest history, since an attempt's time is never below that of its shard's recovery. In one history, the choice is as before.

**Limits.** That order rests on the median clock of a recovery. The search must find a fragment of the newer stripe.

That order [has since been replaced](adoption-drops-file-of-stopped-servers.md) by a merge.

**Rejected.** Always the newest stripe: it drops files whose deletes were lost, although an older stripe has them.
The union of several stripes needs no clock, but a rewrite with several sources.

**Test.** `TestAdoptionKeepsFileThatAnEarlierRecoveryRestored`.

**Review.** A model that had not written the code read the fix, and found no defect beyond these limits.
