# A drain moved replicas onto servers in maintenance

Found by a tester (a model). With one rack in maintenance, the drain of a server in another gave groups two of three voters in that rack. Its stop then left half of the shards without a leader.

**Cause.** The balancer excluded servers in maintenance only from optional moves, and not from the replacement of a draining or lost replica.

**Fix.** A replacement, new or reinstated, may be in maintenance only if the group's other healthy members outside maintenance are a majority. Otherwise it goes to another server, or waits.

**Cost.** Such a group can have two replicas in one rack until the maintenance ends, when the balancer separates them.

**Test.** `TestDrainKeepsAMajorityOutsideMaintenance`.

**Review.** A model that had not written the change read it, and found no flaw.
