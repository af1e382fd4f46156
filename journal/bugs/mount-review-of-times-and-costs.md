# A mount's inputs were newer than new outputs, and three costs were too high

A reviewer, a model, found the first and the last bug. A tester, also a model, reported the other two. Only the last is in v0.5.0.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A directory was newer than a file that had just been touched. Recent Snakemake versions fail a job for that, according to their source; none was run | An [unconfirmed directory](mount-directory-time-was-constant.md) had the present time | It has that of 0.1 s before the request. The kernel caches it for at most 0.1 s, so it still covers each change that is 0.2 s old | `TestUnconfirmedDirectoryIsOlderThanANewOutput` |
| `diff -r` of 50 files below 128 directories took 8.4 s, and in v0.5.0 1.0 s | The kernel now repeats a path's lookups after 5 ms. Each started a goroutine for every ancestor, so a path took longer than that | An ancestor whose observation is recent enough and decides its class needs no goroutine. The same `diff` takes 1.1 s. Each figure is one run on a loaded machine | `TestObservedAncestorsNeedNoGoroutine` |
| A reader of 10 files in each directory of 100 fetched the whole run | Each directory earned 16 files for each that was read, even if the previous ones had been skipped | The factor is 2 while the walks of a run hold more skipped files than they have read. In simulation, it fetches 267 of 1,000 files | `TestWalksThatSkipMostFilesFetchLess` |
| The cache of manifests could reach three times its intended size | A run of one file counted as 3 entries of 250 bytes, and takes 2,290 bytes | Each tree counts 8 more entries | `TestTreeCacheCountsTheOverheadOfSmallRuns` |

**Cost.** A program that skips a large directory and returns to it gets a slower read-ahead until it has caught up. A reader that jumps beyond all fetched files still wastes up to 16 for each one.

A `stat` over 0.1 s after the output's last write still finds an unconfirmed directory newer. A [later fix](mount-unchanged-directory-got-new-time.md) confirms more directories.

A second reviewer (a model) has read the fix, and found no defect.
