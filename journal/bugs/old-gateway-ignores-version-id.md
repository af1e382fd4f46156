# A gateway of v0.2.0 read and deleted the wrong version

Found by the tester of the operator's tools, a model.

**Symptom.** With versioning enabled in mid-upgrade, `versionId=null` read and deleted the current version.

**Cause.** Only the metadata servers' revision was checked, and v0.2.0 takes `null` for the current version.

**Fix.** A bucket's versioning cannot change while such a gateway is in the map, up or down.

**Cost.** A retired gateway must be drained first. A gateway of v0.2.0 that is added afterwards still has the bug.

**Tests.** `TestUpgradeRefusesWhatOldNodesIgnore`.
