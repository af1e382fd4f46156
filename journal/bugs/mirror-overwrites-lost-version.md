# A mirror replaced the only copy of a version that a recovery had lost

Found by a tester (a model). A leader crashed with uncommitted entries, the others acknowledged puts at those indexes, and the cluster was then recovered from the former leader. The next write of such a key replaced its copy without a conflict, and the failback called the others deleted. A known issue had the same effect after two recoveries.

**Cause.** The mirror took a version for lost only between the source's last index and the first index of the latest recovery. That omits the overwritten indexes, and every earlier recovery.

**Fix.** `Recovery.MayHaveLostEntry` is the one rule. It follows the lineage of the recorded recoveries, and each records `first_overwritten_index`. That is the start of the next committed term if the source's last term precedes it, and otherwise the index after the source's last applied entry.

**Safety.** An entry is in the present history exactly if, at each recovery of the lineage, it is at most the source's last index and not overwritten. An abandoned generation lies above the source's index of its successor, so it is lost too. Where the bound is too low, the mirror reports a needless conflict, or a failback restores a version that a user has deleted since. The field changes nothing that a recovery keeps.

**Limit.** v0.5.0 recorded neither, so the mirror knows only the last of its recoveries.

**Cost.** A few bytes in the map for each recovered shard.

**Tests.** `TestRecoveryRecordsVersionsAtOverwrittenIndexesAsLost`, `TestWriteAfterTwoRecoveriesReplacesNoLostVersion`.

A reviewer (a model) has read the fix, and found that [lost commits need another rule](failback-restores-deleted-after-lost-commits.md).
