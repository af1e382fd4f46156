# A frozen disk stopped serving reads at the first uncached segment

Found by the tester of storage, a model.

**Symptom.** Under `fsfreeze`, gets of old objects blocked. The disk then counted as hung for reads, and 15 of 15 gets failed.

**Cause.** Reads opened segments with `O_RDWR`, which waits for the thaw unless the kernel has the name cached. The monitor counted that call, and the probe's, as a read.

**Fix.** The cache of segments holds read-only descriptors. Holes are punched through a separate descriptor, and a writable open counts as a write.

**Safety.** Reads return the same bytes of the same files. The writable descriptor must have the cached one's file ID, so a hole reaches the same file as before. The sync after a hole still uses the cached descriptor: `fdatasync` applies to the inode, and reports a write-back error to every descriptor that was open at the time.

**Cost.** One more open and close for each batch of holes in a segment; not measured.

**Tests.** `TestFrozenDiskServesSegmentThatIsNotOpen`. The simulated file system refuses changes through a read-only descriptor.
