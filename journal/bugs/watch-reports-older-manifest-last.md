# watch --runs reported an older manifest of a key after the newer one

Found by the tester of runs, a model.

**Cause.** Only a reported event ended the key's pending manifests. If the newer version became pending too, the two checks could finish in any order.

**Fix.** A new pending manifest ends the older ones of its key.

A lead of the same tester also held: the partial replies of a watch revealed a manifest while a recovery had not checked the runs. Both kinds of
reply now pass the same check.

**Tests.** `TestWatchOfRunsReportsNoPendingManifestAfterALaterOne` and `TestRecoveryServesNoManifestWithoutItsFiles`.
