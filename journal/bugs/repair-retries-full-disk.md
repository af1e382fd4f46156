# Repair retried a full disk for ever

Found by a tester, a model.

**Symptom.** With a full rack of two small disks, the stripes of a lost server stayed degraded, and a drain never ended.

**Cause.** The map omits changes of free space below 256 KiB, so it showed room on both disks. The picker prefers the rack with the fewest
fragments of a stripe, and so chose them in every round. A put goes on to another disk after a refusal; a move did not.

**Fix.** The error of a rebuild or a copy names the disk that did not store its fragment, unless the cause is load. The metadata server avoids that
disk for a minute, in all its shards. A repair or a drain picks another target at once, up to 8 times. Rebalancing and demotion leave the fragment
for their next cycle. If no other disk is valid, a repair still tries the one that refused, so freed space is used without that minute's wait.

**Rejected.** A finer map would cost epochs, and would still miss a disk that refuses for another cause. A field in the successful reply would
make a v0.4.0 leader, which ignores it, commit a fragment that was never stored.

**Cost.** One entry per refusing disk, and about one wasted stripe read per such disk, metadata server and minute, or one burst of moves.

**Tests.** Without the fix, `TestRepairAvoidsDisksThatRefuse` left 18 and 28 of 40 stripes degraded after three repair delays, and
`TestDrainAvoidsDisksThatRefuse` did not finish its drain. In `TestRebalancingAvoidsDisksThatRefuse`, failed moves fell from 396 to 128.
The first version of the repair test passed without the fix, while the two disks still held fragments of earlier objects. Demotion has no test of its own.
