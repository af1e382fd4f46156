# An accepted drain or re-coding never ended on disks with other files

Found by a tester (a model), before the release of the [reserve for puts](background-work-fills-cluster.md) that caused it. On file systems that other files filled to two thirds, the work stopped with a sixth to a third of the usable space free.

**Cause.** The commands' checks counted the stored and free bytes of a disk, and the reserve was a share of its whole file system. A drain's check also left 4.8% free, where a rebuild pauses at 5.6%.

**Fix.** The disks and the shards take the reserve from the stored and free bytes too. A drain needs 6% of headroom.

**Safety.** Only the point at which background work pauses changes, and only on such disks. Segment overhead makes the reserve slightly smaller on all of them.

**Tests.** `TestAcceptedDrainEndsBesideForeignFiles` and `TestAcceptedRecodingEndsBesideForeignFiles` failed without the fix. Both of the tester's scripts pass.

**Review.** A model that had not written the change found no defect, and saw both scripts pass. The shards have the full map, so `stored_bytes` is never omitted there.
