package mutants

import "testing"

func TestEachRefusalOfEarlierReleasesHasAFailingTest(t *testing.T) {
	const fileName, packagePath = "internal/rpc/release.go", "./internal/rpc"
	requireFailingTests(t, map[string]testedRule{
		"earlier-client": {
			substitution{fileName, "(hello.GenesisId != nil)", "true"},
			packagePath, "TestClientWithoutGenesisIDIsRefused",
		},
		"earlier-node": {
			substitution{fileName, "!c.omitsGenesisID", "true"},
			packagePath, "TestNodeWithoutGenesisIDReachesOnlyRecoveryMethods",
		},
		"earlier-server": {
			substitution{fileName, "(acceptance.GenesisId != nil)", "true"},
			packagePath, "TestServerWithoutGenesisIDIsRefused",
		},
		"earlier-resumed-server": {
			substitution{fileName, "h.isResumed()", "false"},
			packagePath, "TestServerWithoutGenesisIDIsRefused",
		},
	})
}
