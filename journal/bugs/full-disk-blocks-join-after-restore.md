# A server with a full disk that had missed a restore never joined

- **Found by** a model, with the fix that [saves omitted commits](returning-server-deletes-later-commits.md).
- **Symptom.** The server stayed out of all groups, even after `confirm-recovery`.
- **Cause.** Its start fenced the old replica, which needs a flush. That waited for the space that only the replica's removal frees, and no later map was applied meanwhile.
- **Fix.** As for [replaced replicas](full-disk-blocks-fence.md), the server decides before it applies any log. While no flush fits, it removes the replicas of earlier
  generations that the map no longer keeps, and waits instead of fencing the others. Free space or the confirmation ends the wait.
- **Safety.** The rule for a removal is unchanged, and the map is saved first. The server waits only while each of those shards has a leader in its new generation, so
  `recover` does not need it as a source. A waiting server neither votes nor serves.
- **Cost.** None while a flush fits. Otherwise the server also waits if the fence would just have fitted, with all of its groups.
- **Tests.** `TestServerWithFullDiskJoinsOnceTheRestoreIsConfirmed` was the expected failure. `TestServerWithFullDiskSavesItsLaterCommitsOnceTheyFit` shows that the wait deletes nothing.

A reviewer (a model) has read this, and found no fault. If only some of the new generations answer, the server still waits in the fence until it has space.
