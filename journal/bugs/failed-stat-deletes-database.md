# One failed `stat` at a start deleted the metadata database

Found by a developer, a model, who checked whether a fault during a [salvage](two-bit-errors-stop-all-shards.md) can lose rows. A test
failed each write and `stat` of a start in turn, and then restarted with and without a power loss. A scheduled salvage lost nothing.
A start without one lost every row. No release has the salvage.

**Cause.** Any error but "not found" counted as the existence of a file. So an `EIO` for `damaged/` started a salvage, whose first step
deleted `state/` as an unfinished copy. The Raft log reveals a missing database, so the server would then be quarantined.

**Fix.** The error fails the start, here and in the two checks that took it for corruption. The copy has its
[own directory](quarantine-fills-metadata-disk.md), so nothing deletes `state/`. There is no cost.

**Tests.** `TestFailedOperationAtOpenLosesNoRow` and `TestFailedOperationDuringSalvageLosesNoRow`.
