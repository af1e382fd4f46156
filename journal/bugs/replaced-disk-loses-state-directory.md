# A replaced disk took the node's state directory with it

The operations tester, a model, found it on real processes. After the online replacement of the disk that holds `data_directory`, a storage server saved no control state until it restarted.
`key revoke` failed after one such replacement, and `bucket update` after five of eight, while the status was healthy.

**Cause.** The agent created its directory only at the start. The code had a second bug: without the directory, the index of the term starts was absent, which passed for
the directory of an earlier release. The server then reported no term starts as its complete record.

**Fix.** Before each periodic save of the sync counts, a storage server checks for its `witness` file. If that is absent, it locks `data_directory` again, creates the agent's directory, and saves
an index of no genesis, the ballot state, the map and, last, the counts. An absent index counts as complete only beside a `witness` file.

**Safety argument.** The ballot state, the map and the counts are complete in memory, so nothing of them is forgotten. The term starts are only on disk. They are incomplete from the loss on:
first because `witness` is absent, then by the index, which is durable before that file is written. A crash in between leaves a directory that a start treats as new.
Nothing is created while the mount of the start is missing, so a disk that is only remounted hides no acknowledged save.
A disk that returns after another one has served in its place has old state files, as it has after a restart.

**Failed attempt.** The first version did not repeat a save of `witness` that had failed after its rename. The test of every failure point showed it.

**Cost.** One `stat` every 2 s. The server no longer counts toward a recovery's quorum of term starts, like one that restarted empty.

**Tests.** `TestLostDirectoryIsRestoredWithIncompleteTermStarts` and `TestControlStateIsRestoredOnlyOnMountedDisk` fail without the fix.
