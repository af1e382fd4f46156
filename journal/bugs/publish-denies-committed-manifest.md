# `publish` exited with 130 or 6 after the commit of its manifest

Found by a tester (a model), in the history of a cluster under load. `publish --in-place` got SIGTERM and exited with 130, although watchers had already reported its run. That code promises that no manifest was added.

**Cause.** A publish of existing objects ends their wait for the manifest after its commit. A signal in that step gave 130, which also replaced the message that the run is committed. An outage gave 6, which means that the call did not commit.

**Fix.** A failure of that step is an `ErrOutcomeUnknown` (exit code 5) with the manifest's key and write ID. A deleted file still gives `ErrVersionChanged`. Repeating the command completes the step, as before.

**Test.** `TestFailedPublishOfExistingObjectsDeniesNoCommittedManifest` sends the signal, or starts the outage, at each round trip.
