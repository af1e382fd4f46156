# A test of full metadata disks raced with a compaction

Found by the fixer of upgrades, a model: `TestRefusedPutsStopStagingAndAreReclaimed` failed in about one run of seven, with one stripe unreclaimed.

**Cause.** The test fills the disks, and then shrinks each to 2 MiB of free space. In the failed runs, two servers had no free byte from that instant on. A full host compacts every 10 s, and
those passes can coincide with the test's whole minutes. So a compaction that had been admitted before the shrinking probably took the rest. That is the documented case in which another program takes the reserve:
writes wait, and so does reclamation. `TestMetadataDisksWithoutAnyFreeSpaceFailNoRead` covers it.

**Fix.** The test lets the work of that instant end before it shrinks the disks. No simulated time passes, and no limit or assertion has changed.

**Test.** It failed 6 of 40 runs before, and 0 of 80 afterwards.
