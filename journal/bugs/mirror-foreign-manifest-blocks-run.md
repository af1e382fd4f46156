# Another program's `manifest.json` blocked a run

Found by a tester (a model). It had `"format_version": 4`, and every command exited with 1.

**Cause.** The mirror decoded each key of that name, and took an unknown version for a later release's.

**Fix.** It uses `GetManifestOrigin` and `MatchFile`. An ordinary file is not decoded, and an unknown format is an error only in a published manifest, also for the sweep.

**Test.** `TestRunWithAnotherProgramsManifestIsCopiedAndDeleted`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change put seven kinds of foreign or malformed manifest inside and outside a run. Copies, overwrites and sweeps succeeded for both kinds of target.
