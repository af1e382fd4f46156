# A sweep deleted a run 0.6 s after its removal

Found by a tester (a model). The run had been removed, restored and removed again, without a sweep in between.

**Cause.** A delay belonged to a key and a stamp, which the restore did not change.

**Fix.** It also belongs to the copy's version and renewal, and to the log index of the source's latest removal. A batched lookup returns that from the removal rows, or from the delete marker once those have expired. It only reads, so it needs no revision, and a server of v0.5.0 omits it. While the source has other content, only a removal of the copy's own counts, or a run that changes daily would never be replaced.

A return that no mirror has seen, in a bucket without a retention, and whose removal is over an hour old at the next sweep, has left no record. The upgrade restarts each delay once.

**Test.** `TestEachRemovalStartsItsOwnDelay`, `TestDeleteMarkerShowsLatestRemovalAfterItsRowHasExpired`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change found that the lookup only reads, and showed two gaps, which are known issues. One is the expired record. The other is a run that was published again, removed and replaced between two sweeps: its removed manifest lists other versions, and so does not count as the copy's own.
