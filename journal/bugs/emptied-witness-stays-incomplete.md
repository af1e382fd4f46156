# An emptied witness stayed incomplete, and the next restart stopped the cluster

Found by a model that reviewed [the fix for emptied witnesses](emptied-witnesses-pass-old-disk.md), in the simulator. One of two storage servers was replaced in a cluster with one metadata server.
The cluster served, but its next restart, at any later time, needed `accept_emptied_witnesses`.

**Cause.** A transfer that finds a loss records it in the map, and only a transfer that sees this record completes the members. That one waited for the backoff of failed transfers.
The record ends once every replica has caught up, which was sooner. So the leader recorded the loss again and again, which v0.5.0 does too.

**Fix.** A new epoch of the witness group starts a transfer without the backoff.

**Safety.** Only the time of a transfer changes. Transfers may be repeated at any time.

**Cost.** At most one more transfer for each epoch of the group.

**Test.** `TestOnlyMetadataServerRestartsAfterWitnessReplacement`, which failed in 16 of 20 runs without the fix.
