# An overwrite broke a copied run in a cluster

Found by a tester (a model). `--overwrite` replaced a mutable file of a run that an S3 tool had copied to the target.

**Cause.** A cluster relied on the immutability of a run's files. Only the S3 target read the manifests above a key.

**Fix.** The guard reads them for both. A fence would also abort the mirror's own commit of that run, and is not needed. It costs one get for each directory above a batch's overwrites.

**Test.** `TestOverwriteKeepsFileOfCopiedRun`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change mirrored a prefix two directories below the copied manifest, with `--overwrite`. Both kinds of target kept the file, and reported a conflict.
