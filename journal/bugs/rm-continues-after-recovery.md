# A removal that spanned a recovery left a manifest without its files

- **Found by** the tester of backup and recovery, a model.
- **Symptom.** `rm --recursive` was paused while a restore undid its delete of the manifest. It then deleted most files, after the check of the runs, and exited with 0.
- **Cause.** A recovery voided the intents of committers, but not the fences of deleters. Expiry and `undelete --recursive` share that code.
- **Fix.** `runfence.Deleter` reads its map's epoch before its fences, and each delete carries it. The leader makes the condition fail if a shard was recovered since.
  `rm` then exits with 4, and expiry tries again in its next pass. `rm` and `undelete` refresh their map first.
- **Safety argument.** Fences that follow a map with the recovery reach the new generation, and see a restored manifest. Any other delete fails at a leader that has that map,
  and each server that serves during the check has it. One that committed before is seen by the check. This assumes, as for intents, that a leader does not stall between
  reading its map and appending the entry for as long as the recovery takes.
- **Cost.** One request for the map per call, which waits 2 s without a control leader. A recovery of any shard fails the deletes of the current page.
- **Tests.** `TestRemovalThatSpansRecoveryKeepsFilesOfRestoredManifest`. Expiry and `undelete` have no such test, and rely on that of the epoch in
  `TestDeleterFencesInnermostFirstAndDeletesOutermostFirst`.
