# `maintenance start` ignored fragments that an online disk lacked

Found by the tester of the operator's tools, a model.

**Symptom.** A disk had lost its segment files. The maintenance of m other servers was accepted, and 105 of 600 objects became unreadable.

**Cause.** Only offline disks and absent nodes were counted.

**Fix.** Each shard reports its suspect and unaudited disks, and the check counts them as unavailable. A leader of an earlier release names none, so it must count no degraded stripe.

**Cost.** Suspect disks count together even if they damage different stripes, so some safe maintenances wait for the repair.

**Tests.** `TestMaintenanceCountsOnlineDiskThatLacksFragments`.
