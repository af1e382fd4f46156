# Older clients could not put after disk replacements

Found by the tester of the upgrade from v0.3.0, a model.

**Symptom.** After m + 1 replacements, their puts failed with `staged data expired`, although enough other servers remained.

**Cause.** The shards [limit a stripe's fragments on provisional disks](returned-disks-hide-puts.md) to m. An older picker does not know
that, and one stripe above the limit fails the whole attempt.

**Fix.** A fragment's write says whether its client observes the limit. If it does not, only the provisional disks of m servers accept it,
which every storage server derives from the map. The others return `UNAVAILABLE`, and every release then picks another disk.

The present picker could fail too, by spending the limit on servers that also have other disks. It now picks again with those first.

**Rejected.** Exempting older clients from the limit would let a remount hide their puts again.

**Cost.** A refused fragment is sent twice. The shards still check each stripe, so older clients can still fail while the servers with
those disks run an older release, or if one of the m servers fails before the map shows it.

**Tests.** `TestUpgradeKeepsOldWritersWorkingAfterDiskReplacements`, `TestProvisionalDisksOfMServersAcceptOldClients`,
`TestPickLeavesTheLimitToServersWithoutAnotherDisk`.
