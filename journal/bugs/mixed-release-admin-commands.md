# Admin commands were silently weaker under leaders of v0.2.0

Found by the tester of the operator's tools, a model.

**Symptom.** `fsck --list-unreadable` listed nothing, and `maintenance start` checked nothing.

**Cause.** Those leaders send no list of versions, and have no check.

**Fix.** Both commands fail and name the release; the second accepts `--force`.

**Cost.** None after the upgrade.

**Tests.** `TestUpgradeRefusesWhatOldNodesIgnore`.
