# `publish --until` waited for its own output file

Found by a reviewer (a model), before the release of the [wait for writers](until-commits-during-rsync.md). With `nohup.out` in the run's directory, and newer than the marker, the command never ended.

**Cause.** It waited until no process had that file open, and was one of them.

**Fix.** The file of its standard output or error does not count, in any process, since the calling shell may hold it too.

**Limit.** A `tee` into the directory still delays the commit. The warning names the file, which must be excluded.

**Test.** `TestFindOpenFileOmitsTheOutputOfThisProcess` failed without the fix.
