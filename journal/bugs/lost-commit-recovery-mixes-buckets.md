# The recovery of lost commits put objects into another bucket

Found by the tester of the metadata fixes, a model. The [suspension](short-rollback-loses-commits.md) introduced it, so no release has it.

**Symptom.** A rollback lost the creation of bucket `private`, and the other replicas gave its ID to `public`. After the holder's return and `recover`, `private` was gone, and a key
with a grant only on `public` read its object. Likewise, a bucket deletion after the rollback made `recover` delete the holder's objects of that bucket, unreported.

**Cause.** The shards continued from the holder, but the map from the latest cached one, which belongs to the discarded history.

**Fix.** `recover` refuses in both cases, and names the cause:

- A replica of the control group has lost commits.
- A shard's holder has objects of a bucket whose deletion it has missed. The holder reports those buckets in the survey. `--discard-damaged-replicas` gives the objects up.

**Safety argument.** The change only adds refusals. Every step of a run checks them before it acts. The holder lists the buckets by the condition under which its activation would empty them.
A survey follows the fence and precedes the activation, so it also covers the entries that the fence applies. After a refusal there, the other replicas are passive and intact.

**Rejected.** Starting from the holder's map is not enough. The shards without lost commits, and the storage servers, keep the bucket and disk IDs of the other history,
and a key that was revoked after the rollback would return. Undoing the suspension would let a snapshot overwrite the holder unreported again.

**Cost.** One field in the survey. If the control group has lost commits, those of the shards cannot be recovered either, even if the two maps do not conflict.
They remain in the holder's data directory.

**Limit.** The first refusal needs a control replica that [detects its lost commits](short-rollback-loses-commits.md#limits) and answers. Otherwise an ID can still be assigned twice, which [the shards detect](bucket-id-is-assigned-twice.md).

**Tests.** `TestRecoveryRefusesLostCommitsOfControlGroup` and `TestRecoveryRefusesToDeleteLostCommitsWithTheirBucket` fail without the check. The tester's script now stops at the refusal.
