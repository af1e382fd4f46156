# A mount gave an unchanged directory a new time

Found by a reviewer, a model, before the release of [the fix](mount-directory-time-was-constant.md) that caused it. make rebuilt the targets of an unchanged directory, and remade an included makefile without end. v0.5.0 did neither.

**Cause.** A directory that the mount could not confirm had the present time. That was each one that no program had listed, each one of over 1,950 entries, and each one once paths had used up the budget for listings.

**A failed attempt.** A directory got its time at its first use, and a new one only from a listing that showed a change. A busy, large or unlisted directory then showed a new run late or never, so make reported "up to date". A reviewer, a model, undid that rule, since a wrong answer is worse than a rebuild.
A tester, a model, also found that a slow first listing kept the time of the open, which preceded a run in that listing (`first_listing_backdates_directory`).

**The rule now.** Each listing that is the first, or differs from the previous one, sets the time to its end. That time covers each change before the start of the latest listing. If both are over 0.1 s old, the answer is 0.1 s before the present. So the following decide only how often a rebuild is needless:

| Case | Rule |
|---|---|
| No program has listed the directory | A GETATTR without a LOOKUP in it within 50 ms is a `stat`. The mount then takes a first listing, if it has under 1,000 keys. So jobs that name their runs still cause none |
| Paths lead through it continuously | They use only half of each burst |
| It is large | The budget permits a debt |
| A confirmation is refused or fails | The record stays, so a later one restores the earlier time |

The end of a listing is read from the kernel's coarse clock, like the times of local files. With `time.Now`, the output of `ls DIR > FILE` could be older than the directory.

**Limits of the rule.** Two equal listings cannot show a change that was undone between them. And tar 1.35 compares an `fstat` before its read of a directory with one after its visit, so a thread that has read an open directory keeps the first time after its open, until a later listing differs.

**Cost.** Each listed directory that paths lead through takes 10 entries a second, and a mount 40, where a listing counts as 50 more. Those paths wait for it, up to 1 s. While a directory is open, the kernel does not cache its time.
The mount keeps a record for each directory outside runs. At 100,000 it forgets them, and each then gets a new time once.

**What stays open.** A busy or large directory still causes needless rebuilds, and the first listing can cause one. That is a [known issue](../../docs/known-issues.md).

| Rejected | Why |
|---|---|
| A listing for each `stat` | `fuse_permission` sends the same GETATTR. Without `default_permissions`, a cached name would bypass the mode of its directory for other users |
| A watch of each directory | It would send every mount the commits of all files below it |
| The present time, kept for each process | It ends the loop, but each make would still rebuild |

**Tests.** `TestDirectoryTimeIsNeverBeforeAChange` checks the rule against a model, over sizes, budgets, path walks, open handles, and slow or failing listings. It and `TestBusyDirectoryTimeFollowsItsEntries` failed with the attempt. Also `TestMount/make`, `TestUnchangedDirectoryKeepsItsTime`, `TestDirectoryTimeFollowsARemovalWithoutAListing`, `TestPathWalksCauseNoFirstListing`, `TestPathWalksLeaveBudgetForAStat`, `TestVisitKeepsItsTimeAfterAnEarlierChange`.

**Review.** A model that had not written the rule checked it against the code, and found no flaw. The tester's script for a slow first listing passes on a real mount.
