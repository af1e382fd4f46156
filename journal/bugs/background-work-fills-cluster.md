# A re-coding or the rebuild of a zone filled the disks

Found by testers (models). With disks 70% full, the rebuild of one of three zones took all free space, and every put failed until the zone returned. A re-coding from 4+2 to 3+3 did the same at 80%.

**Cause.** Background writes could use every byte that puts can.

**Fix.** Each names a [reserve](../../docs/internals/repair.md#space-for-puts), which the disk enforces, counting the writes in flight. The map lags too far to enforce it, and only spares the leader a read in vain.

| Option for rebuilds | Verdict |
|---|---|
| A fixed reserve | Rejected. A cluster that is 95% full would never again repair one lost disk. |
| No reserve for a stripe without a spare fragment | Rejected. After the loss of a zone, no stripe has one. |
| Twice what remains to be rebuilt, up to 5% | Chosen. |

A shard knows only its own remainder, and multiplies it by the shard count. A shard that lags the others therefore overestimates it. A first test expected a repair of 4% of the data to end with 3% free, and failed in 2 of 6 runs for that reason. So a repair is only certain to end if it leaves 5.6% free, or 2.25 times its size on the servers that a stripe may use.

The remainder was first a share of the whole cluster. When a zone's servers were marked lost one after another, the end of the first repair then filled the one disk that its last stripes needed, and puts failed in 2 of 50 runs. Now at least half of the reserve stayed in 120 of 120. The test's puts took about that half, so it now makes five instead of eight.

`settings --recode` had also omitted retained versions from its estimate, and `bucket update` had none. Both now use one estimate from the buckets' sizes, which they fetch from the shards, and so fail while one has no leader. It omits open uploads, which only the reserve covers.

**Safety.** A refused write is a full disk, which every caller already handles. No stripe loses a fragment. Adoptions have no reserve, so a recovery is not affected.

**Cost.** A large repair that would fit into the last 5% now pauses, so its stripes stay degraded until the operator adds or frees space. Each background write costs a `statfs` and a goroutine. Puts pay nothing. A storage server of v0.5.0 ignores the reserve.

**Tests.** `TestRecodingOfRetainedVersionsThatCannotFitIsRefused`, `TestRebuildOfZoneLeavesSpaceForPuts`, `TestRecodingThatDoesNotFitLeavesSpaceForPuts`, `TestRecodingThatFreesSpaceLeavesSpaceForPutsMeanwhile`. `TestSmallRepairEndsOnNearlyFullCluster` excludes a fixed reserve.

A reviewer (a model) has read the fix and repeated its reproduction, and found no defect.

A second reviewer (a model) has read the change for the last stripes, and found no defect. The test with five puts failed 3 of 3 runs without a reserve. With eight, it passed 25 of 25.
