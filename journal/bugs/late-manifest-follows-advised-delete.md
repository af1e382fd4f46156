# A delayed manifest followed the delete that `publish` had advised

Found by the tester of recorded histories, a model. A `publish` ended with its manifest's commit in transit. The next one, with a changed file,
advised deleting that object. The manifest then committed without it.

**Cause.** The advice followed a read of the manifest's key, which left the intent open. A delete of a single key fences nothing.

**Fix.** Before it advises a delete, `publish` fences each manifest key that could list the object, and then reads that run. It advises none if an intent stays open.
A create grant on the manifest's key now suffices to abort its intent: that grant can already occupy the key.

**Safety.** A commit that precedes the fence in the key's log is seen by the read. One that follows it, from an earlier call, names an aborted intent.

**Cost.** One log entry per directory of a conflicting object. A concurrent publisher repeats its renewals.

**Test.** `TestPublishAbortsIntentsBeforeAdvisingDelete`.
