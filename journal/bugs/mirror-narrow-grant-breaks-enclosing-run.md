# A mirror with a narrow grant broke an enclosing run

Found by a tester (a model). Its key could not read a manifest above its prefix in an S3 store, and it deleted that run's files.

**Cause.** A 403 counted as an absent manifest.

**Fix.** A refusal keeps the object, and is a conflict. A cluster tells any writer below a manifest that it is absent, but S3 cannot, so there such a key needs grants on those manifests for overwrites and deletes.

**Test.** `TestUnreadableEnclosingManifestKeepsItsFiles`. [The design](../mirror.md) has the safety argument and the cost.
