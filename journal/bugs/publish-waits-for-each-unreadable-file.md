# After a restore, `publish` rewrote 16 files in each timeout

Found by a tester (a model). A backup held a run of 1,000 files whose fragments were reclaimed since. Publishing it again rewrote 48 files in 100 s.

**Cause.** Each read of an object from before the recovery retried for the whole request timeout.

**Fix.** The reads of one pass share that timeout, as those of the run check do. After it, a read that fails twice for lack of fragments leads to the rewrite.

**Cost.** An object that is only briefly unreadable may then be rewritten with the same bytes.

**Test.** `TestPublishWaitsOnceForAllFilesThatARecoveryLeftUnreadable`.

A reviewer (a model) has read this, and found no fault.
