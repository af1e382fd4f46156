# A packed file that never committed keeps its space while too few machines are up (open)

Found by a reviewer (a model). With 4+2 on six machines and one of them down, none of eight such packs was rewritten in 10 minutes. So the other five kept that space beyond the 15 minutes of P6.

**Cause.** The file shares its fragments with committed ones, so only a new stripe frees it. That needed k + m machines, like a put.

**Fix.** Half a read lease after the pack's first death, the rewrite also tries fewer data fragments, the widest coding first, if the result is smaller than the present stripe. With the defaults the old stripe is gone about 10 minutes after the refusal.

**Safety.** It is the ordinary rewrite, with its checks. The stripe keeps its parity and the placement rule, so it survives as many losses.

**Cost.** The pack stays narrower: 3+2 takes 11% more than 4+2 would have after the outage. The delay spares a restart that cost, unless an earlier delete has started the pack's clock.

**Why the rest is open.** If 3+2 of the live bytes is larger than the 4+2 stripe, no coding with two parity fragments on five machines frees anything, and less parity would weaken saved files. That space returns when the outage ends.

**Test.** `TestAbortedFileOfPackIsReclaimedWithTooFewMachines`, whose long outage I saw fail without the fix. `TestKnownIssueAbortedFileOfPackWaitsForAStripeOfMachines` shows the rest.

**Review.** A model that had not written the fix has read it, and found no defect. With real processes, the runs stayed readable during the rewrites, with two servers down, after the restore of an earlier backup, and after a repair.
