# A paused sweep deleted a run that was published again

Found by a tester (a model). The follower had no lag, and the target lacked the manifest for a day.

**Cause.** A manifest that differed only in its versions was neither written nor renewed, so the condition of the delayed delete held.

**Fix.** A cluster renews it, and an S3 store gets the source's bytes. The sweep compares each deleted key again in both.

**Test.** `TestRunPublishedAgainCancelsDeleteOfItsManifest`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change paused three sweeps of 100 runs in a bucket without a retention, and published those again. The target cluster ended with every file and manifest.
