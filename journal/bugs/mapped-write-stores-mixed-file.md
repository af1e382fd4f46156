# A file that was written through a mapping was stored as a mixture, on overlayfs and tmpfs

- **Found by** the tester of runs, a model.
- **Symptom:** `put` and `publish` exited with 0, and the object had pages of up to 22 generations.
- **Cause:** A granted lease and unchanged timestamps counted as proof that nobody wrote. On overlayfs a mapping holds only the
  upper file, which the lease does not cover. On tmpfs a store to a page that was read first changes no timestamp.
- **Fix:** A file on tmpfs, ramfs, hugetlbfs or overlayfs is always read again and compared. Doing so on overlayfs only for recent
  timestamps would not suffice, since its upper layer may be a tmpfs.
- **Cost:** On those file systems `put` and `verify` read a file twice, and `publish` four times. Each observation of a file adds
  one `fstatfs`. Neither was measured.
- **Test:** `TestRewriteThroughAMappingIsDetectedInMemoryAndOnOverlays`.
