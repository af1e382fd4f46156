# Excluded entries in many directories failed `publish`

Found by a reviewer (a model), before the release of [stable scans](../stable-scans.md). An excluded file was created in one of 500 directories every 5 ms, on ext4. `publish` exited with 1, and `--until` did not end. v0.5.0 succeeded.

**Cause.** A directory joined the watched listing only after a scan had found its change, and each of the 8 scans found another one.

**Fix.** Once a directory outside that listing has changed, the next one also covers every other directory that can be watched, up to half of the user's limit of watches.

**Safety.** The rule is the same: a listing counts only under a watch that reports no selected name.

**Cost.** In that case only, one more listing of each directory before each scan.

**Limit.** Beyond that many directories, and on a share, the command can still fail. The latter is a [known issue](../../docs/known-issues.md).

**Test.** `TestExcludedEntriesMayChangeInAnotherDirectoryBeforeEachScan` failed without the fix. `TestSnapshotToleratesOnlyChangesOfExcludedEntries` covers the watch.
