package mutants

import "testing"

func TestRefusalOfEmptyClusterHasAFailingTest(t *testing.T) {
	requireFailingTests(t, map[string]testedRule{
		"map-without-disks": {
			substitution{
				"internal/cluster/routing/map_reply.go",
				"buckets []*protocol.Bucket) bool {", "buckets []*protocol.Bucket) bool { return true;",
			},
			"./test/metadata", "TestNewClientGetsNoAnswerFromEmptyCluster",
		},
	})
}
