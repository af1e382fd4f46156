# A mirror with a narrow grant broke an enclosing run

Found by a tester (a model). Its key could not read a manifest above its prefix in an S3 store, and it deleted that run's files.

**Cause.** A 403 counted as an absent manifest.

**Fix.** A refusal keeps the object, and is a conflict. A cluster tells any writer below a manifest that it is absent, but S3 cannot, so there such a key needs grants on those manifests for overwrites and deletes.

**Test.** `TestUnreadableEnclosingManifestKeepsItsFiles`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change ran an overwrite and a delete with a grant two directories below the manifest. Both kinds of target kept the run whole, and reported a conflict.
