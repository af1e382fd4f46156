# A restore undid a rack rule, and status did not notice

Found by the tester of zones and settings, a model. It made a backup, lowered `max_fragments_per_rack` to 2, waited for the moves and restored the backup within `read_lease`.
The 4+2 stripes again had three fragments in a rack. `status` was healthy and said that a rack's loss is survived, `maintenance start rack` succeeded, and 24 of 24 gets failed without that rack.

**Cause.** The map kept the end of the relabeling, while the shards returned to the earlier locations. Those fragments still existed, so nothing searched for the moved ones. A changed `machine` or `rack` had the same gap.

**Fix.** The recovery of a shard marks each server that was ever relabeled as relabeling, at the recovery's epoch. The existing fence and scan then apply, and until they end, `status` and `maintenance` do not rely on those labels.
It only adds a check and ordinary moves, so it cannot release a fragment that the recovery keeps.

**Cost.** In a cluster whose rack limit was once lowered, every shard reads all its stripes after any shard's recovery.

**Test.** `TestRecoveryOfAShardRepeatsTheCheckOfTheRackRule`.
