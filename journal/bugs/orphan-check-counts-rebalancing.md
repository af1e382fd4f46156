# The orphan check took a rebalance for a leak

`make faults` at `3e07b14d` failed on real processes with seed 75101: no `fsck` found 0 orphans within 60 s of the load's end. The counts were
42 to 681. The check was wrong, and the store is unchanged except for one reply field.

**Cause.** The check waited for a moment without any orphan. But a moved fragment is one twice: the new copy until the log entry, and the old
copy from the end of its lease until its delete. The last fault, `returned-disks`, swapped two of five disks 6 s before the load ended. Both shards then
rebalanced until the shutdown 80 s later, in one pass each, of 2,490 and 2,455 moves. That is about the rate limit for two targets, 34 small fragments a
second for each leader. The harness's own final deletes added the last and largest counts. A pass is logged only when it ends, so the logs showed nothing
during the wait. The first guess, re-coding or a rewrite of packs, has no support in them.

**Evidence.** A count does not show an age, so the failed run cannot exclude that a few of its orphans were late as well. Two further runs of the seed had no
rebalance at their end, and passed in 4 s and 7 s (the second with only `returned-disks`). A build patched to rebalance continually had 13 to 280 orphans in 33 of 34 scans during 67 s
without a client. One scan, at 56 s, had none. No orphan was older than 4 s, and after the first 3 s none was in two scans.

**Fix.** `COUNT_ORPHANS` also returns the IDs, and `waitForOrphans` limits the age of each orphan, with the same 60 s or 15 min. An orphan of the first
scan dates from the end of the load, and a later one from the start of the previous scan. The check ends at a scan without orphans, as before, or
once all that appeared within the limit are gone. The final check for empty disks is unchanged. There are two differences:

- An orphan that appears after the load has the whole limit, as the promise says, and not only the remainder.
- Background work that never ends no longer fails this check. It did so only by chance, as the scan at 56 s shows. `TestSimulatedFragmentMovesEnd` checks that moves end.

The check needs servers that return the IDs: with older ones, only a scan without orphans passes.

**Mutants.** `collector-capacity` is still detected, but by the gauges. No mutant depended on this check, so `late-abort` is new: its collector aborts
after four times `stage_timeout`, and the first seed reports an orphan of 15 min.

**Rejected.** Pausing the rebalancer changes the workload, and leaves repairs, rewrites and deletes. Counting only IDs from before the load's end
still counts the old copy of each move. Starting after the background work would extend the limit.
