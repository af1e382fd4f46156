# A second loss of flash took the hard disks offline

Found by the tester of storage, a model.

**Symptom.** A healthy hard disk was offline for 0, 10 and 30 s after three failures of the flash with its index, and was then repaired.

**Cause.** The loss of an external index was subject to the backoff for the hard disk's own failures.

**Fix.** The hard disk reopens at once. The backoff instead keeps its index off flash. That also bounds the reopenings: the failed store discards its link to the index, and an index on the hard disk cannot fail in this way.

**Cost.** After repeated losses the index stays on the hard disk for up to 1 h, even if the server has other flash.

**Tests.** `TestHardDiskStaysOnlineAfterRepeatedLossOfIndex`.
