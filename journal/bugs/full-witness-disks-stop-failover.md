# Full witness disks stopped the failover of 4,096 shards

Found by a tester (a model). With the witnesses' file systems full, the loss of one metadata server left shards without a leader, and `status` named no witness.

**Cause.** The spare file had 64 KiB for any number of shards. After a failed save, the check wrote the earlier content, which fitted, and so cleared the failure.

**Fix.** The spare has 512 bytes for each shard. The check pads the earlier content to the failed save's size, so the witness reports the failure until that fits.

**Safety.** A failed save is still neither acknowledged nor stored. A first fix stored it late. That was harmless, but the tests of recovery could then no longer confine a term start to a bare quorum, and four of them failed.

**Cost.** A save writes the padded file: about 160 KiB instead of 80 with 256 shards, and 2.5 MiB with 4,096.

**Limit.** A disk that stays full for more than about 25 elections of every shard still fails a save.

**Test.** `TestFullDiskHoldsElectionsOfEveryShardAndReportsMore`.

A reviewer (a model) has read the fix, and replaced the late save by the padded check.

A second reviewer (a model) has read the padded check. It found no defect.
