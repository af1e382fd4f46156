# A refused purge made deleted runs current again

Found by a tester (a model). In a bucket with a retention, boto3's `object_versions.delete()` with a write grant raised nothing, and `watch --runs` reported a removed run.

**Cause.** DeleteObjects deletes a key's newest entry last, and did so even if the deletes of its versions had been refused. A write grant may delete the marker, but no version.

**Fix.** If a permanent delete of the key is refused, the newest entry is kept and gets the same code. A request that names only the marker still undeletes.

**Cost.** No request. A refused target that names no entry keeps the newest one too.

**Test.** `TestRefusedPurgeKeepsNewestDeleteMarker`. The tester's script printed the list `Deleted`, which the response now lacks; a copy that accepts its absence passes the same checks.

**Review.** A model that had not written the change found the script's copy as strict as the original, and ran a purge of a key with three markers, which stayed deleted.
