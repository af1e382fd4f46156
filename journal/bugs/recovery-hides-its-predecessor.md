# A later recovery hid what an earlier one had omitted

Found by a tester (a model), in two forms.

- After two recoveries, `backup` replaced the last copy of 200 puts that the first had omitted, without an archive.
- `recover` accepted a backup of the history that a confirmed recovery had omitted. Its packs had been re-coded in that history, and the confirmation had deleted those stripes.
  All 24 files became unreadable, although their first stripes were intact: those have no header by which a search could find them.

**Cause.** The map described only a group's latest recovery, and `recover` never compared its backup with it.

**Fix.** `Recovery.predecessors` keeps 16 earlier ones. A recovery's source index names the generation that it continues, so the recoveries form a lineage.
`backup` archives a copy that any recovery of the present lineage has omitted. `recover` refuses one that the lineage of the latest confirmed recovery has omitted,
unless it has `--accept-abandoned-backup`: that may be the only copy. Before a confirmation nothing has been deleted, so a recovery can still be repeated from a later backup.

**Safety argument.** Both checks only keep files or refuse. Generations have disjoint index ranges, so a copy in a later generation than a recovery is never omitted by it.
A copy from before the oldest recorded recovery counts as omitted once an ancestor has been dropped. The first version dropped the oldest
record, so a restore that was interrupted 17 times refused its own backup; `TestInterruptedRestoreIsRepeatable` found that.

**Cost.** About 30 bytes in the map for each earlier recovery of each group, at most 125 KB for 256 shards. A recovery by v0.5.0 records no predecessors.

**Tests.** `TestBackupThatAnEarlierRecoveryOmittedIsArchived`, `TestRecoveryRefusesBackupThatAConfirmedRecoveryOmitted`, and `backup/lineage_test.go`.

**Review.** A model that had not written the change checked the argument against the code, and found no defect. After two restores, control replicas of v0.5.0 and of this release showed no divergence.
