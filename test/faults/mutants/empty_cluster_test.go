package mutants

import "testing"

func TestRefusalOfEmptyClusterHasAFailingTest(t *testing.T) {
	requireFailingTests(t, map[string]testedRule{
		"map-without-disks": {
			substitution{"internal/client/objectio/calls.go", "if (err == nil) && isInUse(view)", "if err == nil"},
			"./test/metadata", "TestNewClientGetsNoAnswerFromEmptyCluster",
		},
	})
}
