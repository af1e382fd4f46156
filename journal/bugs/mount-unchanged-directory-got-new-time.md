# A mount gave an unchanged directory a new time

Found by a reviewer, a model, before the release of [the fix](mount-directory-time-was-constant.md) that caused it. make rebuilt the targets of an unchanged directory, and remade an included makefile without end. v0.5.0 did neither.

**Cause.** A directory that the mount could not confirm had the present time. That was each one that no program had listed, each one of over 1,950 entries, and each one once paths had used up the budget for listings.

**Fix.** A directory gets its time at its first use, and a new one only from a listing that shows a change. The budgets decide only how soon that is found.

| Case | Rule |
|---|---|
| No program has listed the directory | A GETATTR without a LOOKUP in it within 50 ms is a `stat`. The mount then takes a first listing, if it has under 1,000 keys. So jobs that name their runs still cause none |
| The first listing | It counts as a change if a run or an object in it was committed after the first use, by the cluster's clock |
| Paths lead through it continuously | They use only half of each burst, and wait for no listing |
| It is large | The budget permits a debt |
| A thread has it open | That thread does not see a change that the first listing after its open finds, so tar does not fail for an earlier change |

**Cost.** Each listed directory that paths lead through takes 10 entries a second, and a mount 40, where a listing counts as 50 more. It took none once its budget had ended.
The mount keeps a record for each directory outside runs. At 100,000 it forgets them, and each then gets a new time once.

**What stays open.** On a busy or large directory, a change shows late, which is a [known issue](../../docs/known-issues.md). In v0.5.0 it never showed.

| Rejected | Why |
|---|---|
| A listing for each `stat` | `fuse_permission` sends the same GETATTR. Without `default_permissions`, a cached name would bypass the mode of its directory for other users |
| A watch of each directory | It would send every mount the commits of all files below it |
| The present time, kept for each process | It ends the loop, but each make would still rebuild |

**Tests.** `TestMount/make` failed without the fix. `TestUnchangedDirectoryKeepsItsTime`, `TestDirectoryTimeFollowsARemovalWithoutAListing`, `TestPathWalksCauseNoFirstListing`, `TestPathWalksLeaveBudgetForAStat`, `TestVisitKeepsItsTimeAfterAnEarlierChange`.
