# Disks whose writes hung counted as unreadable

Found by the tester of storage faults, a model.

**Symptom.** With frozen file systems every get succeeded, but `fsck` reported unreadable objects, and repair skipped exactly those stripes.

**Cause.** `CHECK_FRAGMENTS` was admitted at the write gate, which is closed while writes hang.

**Fix.** It and `LIST_FRAGMENTS` use the read gate. While writes hang, a verification does not record its result, which would wait for the disk.

**Cost.** None.

**Tests.** `TestFrozenDiskAnswersChecks`.
