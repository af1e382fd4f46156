# A run with over 100,000 changed files was never replaced

Found by a tester (a model). No delete was even pending.

**Cause.** The sweep took its immutable copies from the bounded set of conflicts, which the files had filled before their manifest.

**Fix.** It compares every manifest, at the cost of one more lookup at each site for each.

**Test.** `TestConflictsOfFilesDoNotHideTheirManifestFromSweep`. [The design](../mirror.md) has the safety argument and the cost.
