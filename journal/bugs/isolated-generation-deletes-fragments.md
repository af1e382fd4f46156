# A replaced generation deleted fragments behind a partition

The tester of clocks and procedures, a model, cut off two metadata servers and three of eight storage servers, recovered the rest, and removed objects on the
old side. The recovered cluster listed them, and some were unreadable for good, although the recovery was never confirmed.

**Cause.** Only a storage server with the recovered map refuses the deletes of an old generation.

**Fix.** After a metadata server has read a batch of deletes or a `dead` verdict, it asks the storage servers for their maps. It releases the batch or the
verdict only if half of them answer, and none knows of a later recovery. Otherwise the deletes stay queued, and the verdict is `held`.

**Safety argument.** A generation is activated only after a majority of the storage servers has its map. Any half intersects that majority. So if
the poll passes, no new generation served when the fragment was found dead, and deleting it is at worst a lost delete from before the recovery.
The change only withholds deletes, and uses no clock.

**Cost.** Nothing is reclaimed while more than half of the storage servers are silent. Concurrent batches share a poll, and each metadata server sends at most
about 200 such requests a second. A batch thus waits for one round trip, and up to 5 ms per storage server. This was not measured on a large cluster.

**Test.** `TestIsolatedGenerationDeletesNothingOnItsOwnStorageServers` fails without the check of either the deletes or the verdicts.
