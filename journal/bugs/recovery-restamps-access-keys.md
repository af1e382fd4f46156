# A recovery ended the reads of a deleted bucket

A tester (a model) deleted an object and its bucket during a `get`, and recovered the control group. The `get` failed with "version N predates the creation of bucket B".

**Cause.** A shard hides a deleted bucket's versions from access keys that were created later. The leader took a key's `epoch` for its creation, but a recovery gives every record a new epoch.

**Fix.** Whatever changes a key's epoch first saves it in `creation_epoch`, unless that is set. A key that is never changed stores nothing more.

**Safety.** The value is that which the shard compared before the recovery, so a later key stays excluded. A recovery by v0.5.0 has left only the later epoch, which errs toward a refusal.

**Test.** `TestRecoveryChangesNoAccessToDeletedBucket`.

**Review.** A model that had not written the change read it and the other uses of a key's epoch, and found no defect.
