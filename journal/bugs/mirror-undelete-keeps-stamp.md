# An undeleted version kept its stamp

Found by a tester (a model). An `undelete` at the second site was overwritten by the failback's last step. After a failback, one at the first site was never mirrored, with exit code 0.

**Cause.** The restored metadata said that the mirror had written the version.

**Fix.** A version that an undelete or the permanent deletion of its successor has made current has no stamp. The mirror decides that from fields that every lookup has, so it covers existing data, and the shard still decodes no metadata.

**Test.** `TestFailbackReportsEachChangeAtSecondSite`, `TestUndeleteAfterFailbackIsMirrored`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change uncovered a failed-back version by the permanent deletion of its successor. The mirror copied it.
