# A hard disk's rebuild removed a summary that alone located a small fragment

The Raft tester, a model, suspected it from [an earlier fix](transient-summary-error-destroys-fragments.md). It was reproduced on a simulated file system, with a read error
of the summary, and a fragment of at most 4 KiB that a hole separates from its damaged header. The fragment stayed absent after the error had ended.

**Cause.** A rebuild on a hard disk punches no single pages. It dropped them from the unexplained pages before it decided whether the summary was needed.

**Fix.** It drops them after that decision.

**Safety.** The change only keeps more summaries, and punches no additional page.

**Cost.** If the error is permanent, a dead header now also keeps that segment's file.

**Test.** `TestTransientSummaryErrorOnHardDiskDestroysNoSinglePageFragment` fails without the fix.
