# A run that was failed back was never deleted or replaced

Found by a tester (a model), and caused by the guard that keeps the manifest of lost files. A run was published at the second site and failed back to a recovered cluster. After its removal there, `--delete-after` kept the copy for good.

**Cause.** The guard compared the versions in the manifest with the recovery's first index. They were indexes of the other cluster, and all below it.

**Fix.** A recovery cannot have unpublished a manifest that was committed after it. So the listed versions count only for a shard whose recovery is later than the manifest's generation. The stamps of the files count as before.

**Limit.** If only other shards were recovered, nothing orders the manifest and that recovery. Such a copy is kept and counted.

**Test.** `TestRunThatWasFailedBackIsDeletedLikeAnyOther`.

A reviewer (a model) has read the fix and repeated its reproduction, and found no defect.
