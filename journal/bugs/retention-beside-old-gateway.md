# A retention was accepted beside a gateway of v0.2.0

Found by the tester of the upgrade from v0.3.0, a model.

**Symptom.** `--retain` succeeded while such a gateway ran, which [reads and deletes the wrong version](old-gateway-ignores-version-id.md).

**Cause.** The check compared the `versioning` field, but a retention enables versioning too.

**Fix.** It compares the effective versioning.

**Cost.** A retention cannot begin or end until that gateway is upgraded or drained. Its length can change.

**Tests.** `TestRetentionIsRefusedBesideGatewayOfRevision1`, `TestUpgradeRefusesWhatOldNodesIgnore`.
