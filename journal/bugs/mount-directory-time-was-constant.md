# A directory's time in a mount hid a new run

Found by a tester, a model. make reported "up to date" after a second run had been published into its input directory.

**Cause.** The store has no time for a prefix, so each directory outside runs had that of the mount's start.

**Fix.** The time is the present, unless a listing of the last 0.1 s has confirmed the entries of an earlier time. So an unknown state causes a rebuild, and never a missed one.
Only a directory that a program has opened is confirmed, and only until a confirmation is refused. Jobs that name their runs therefore send no further request.

| Rejected | Why |
|---|---|
| Always the present | Each make would rebuild, and tar fails for a directory whose time changes during its visit |
| A listing for each GETATTR | The kernel's permission checks send the same request, so each absolute path would list the bucket. The budget allows a mount 10 entries a second, about the lookups of one reader |
| The newest commit time | It misses removals, and a commit may become visible after a later time has been reported |

**Cost.** Each lookup of such a directory is followed by a local GETATTR. After a listing, up to 40 confirmations delay the paths through that directory, by at most 1 s each.

**Tests.** `TestDirectoryTimeFollowsItsEntries`, `TestDirectoryTimeIsAnsweredInAnOutage`.

**Review.** A reviewer, a model, has read this, and [moved the present back by 0.1 s](mount-review-of-times-and-costs.md). find, du, rsync, git, `os.walk`, and tar 1.34 and 1.35 work. make could remake an included makefile without end, which is [now rarer](mount-unchanged-directory-got-new-time.md).
