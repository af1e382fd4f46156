package mutants

import "testing"

func TestEachRuleOfDerivedKeysHasAFailingTest(t *testing.T) {
	const formatPath = "internal/protocol/derived_key.go"
	const mapPath = "internal/cluster/clustermap/derived_key.go"
	const access = "./test/access"
	requireFailingTests(t, map[string]testedRule{
		"secret-ignores-id": {
			substitution{formatPath, "derivedSecretLabel + childID", "derivedSecretLabel"},
			access, "TestDerivedKeyCannotBeWidened",
		},
		"child-extends-expiry": {
			substitution{formatPath, "ownExpiresAt.Before(expiresAt)", "true"},
			access, "TestDerivedKeyCannotBeWidened",
		},
		"unknown-restriction": {
			substitution{formatPath, " || (len(derivation.unknownFields) > 0)", ""},
			"./internal/protocol", "TestInvalidDerivationIsRefused",
		},
		"child-widens-grants": {
			substitution{mapPath, ", checkInclusion(key.Grants, grant))", ")"},
			access, "TestDerivedKeyCannotBeWidened",
		},
		"inherited-administrator": {
			substitution{mapPath, "Id: id,", "Id: id, IsAdmin: root.IsAdmin,"},
			access, "TestDerivedKeyIsNoAdministrator",
		},
		"connection-outlives-key": {
			substitution{"internal/rpc/derived_key.go", "remainingLifetime, c.close", "remainingLifetime, func() {}"},
			access, "TestExpiryEndsOpenConnections",
		},
		"request-after-expiry": {
			substitution{"internal/cluster/routing/router.go", "r.CheckKeyExpiry(keyID)", "error(nil)"},
			access, "TestExpiryIsCheckedForEachRequest",
		},
		"s3-transfer-after-expiry": {
			substitution{"internal/gateway/grants.go", "g.router.CheckKeyExpiry(g.keyID)", "error(nil)"},
			access, "TestExpiryStopsS3Download",
		},
		"unconfirmed-clock": {
			substitution{"internal/cluster/routing/derived_key.go", "if !hasClusterTime {", "if false {"},
			access, "TestRestartWithWrongClockRevivesNoKey",
		},
		"s3-flow-per-derived-key": {
			substitution{"internal/gateway/handler.go", "keyID: rootKeyID}", "keyID: keyID}"},
			"./internal/gateway", "TestDerivedKeysShareTheFlowOfTheirRoot",
		},
		"connections-per-derived-key": {
			substitution{"internal/rpc/server.go", "TryAcquire(rootKeyID,", "TryAcquire(c.keyID,"},
			"./internal/rpc", "TestDerivedKeysShareTheLimitsOfTheirRoot",
		},
	})
}
