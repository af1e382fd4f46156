# `recover` ended its check of the runs without the unreadable manifests

- **Found by** the tester of backup and recovery, a model.
- **Symptom.** With 5 of 11 storage servers down, `recover` printed "not checked" and exited with 0. Once they were back, manifests without files were served.
  While manifests were withheld, `status` did not say so.
- **Cause.** The check took `ErrUnreadable` for final. But a server can return, and a shard can adopt fragments that moved after its copy.
- **Fix.** The check handles all other manifests and then fails, so the flag stays. `status` reports that as an outage, and `status --wait` waits.
- **Safety argument.** The flag is cleared only by a run that has read every manifest of a known format, or by `--skip-run-check`.
- **Cost.** One manifest whose fragments are gone, as after a lost removal, withholds all others until the operator removes it or passes that option.
- **Tests.** `TestRunCheckDoesNotEndWhileManifestIsUnreadable`, `TestRunCheckEndsOnceUnreadableManifestsAreAdoptedOrRemoved`, and
  `TestRecoveryServesNoManifestWithoutItsFiles` for `status`.
