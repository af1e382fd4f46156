package mutants

import "testing"

func TestRulesForNewStripesHaveFailingTests(t *testing.T) {
	const metadata = "./test/metadata"
	keptCoding := substitution{
		"internal/protocol/span.go", "if sizeBytes > int(s.DataFragmentCount)*MaxFragmentBytes {", "if false {",
	}
	requireFailingTests(t, map[string]testedRule{
		"upload-follows-coding": {keptCoding, metadata, "TestUploadFromPipeSpansALowerDataFragmentCount"},
		"put-follows-coding":    {keptCoding, metadata, "TestPutOfOneStripeSpansALowerDataFragmentCount"},
		"pack-follows-coding":   {keptCoding, metadata, "TestPlannedPacksFollowALowerDataFragmentCount"},
		"disk-refuses-plaintext": {
			substitution{"internal/storage/handlers.go", "(request.IsPlaintext)", "(false)"},
			"./client", "TestRunningPutEncryptsAfterTheChangeOfObjectLayout",
		},
		"shard-refuses-plaintext": {
			substitution{"internal/metadata/command_proposer.go", "(hasPlaintextStripe(command))", "(false)"},
			"./client", "TestShardRefusesNewPlaintextInObjectLayout2",
		},
		"spread-before-commit": {
			substitution{"internal/metadata/propose_concentrated.go", "if !hasMarks {", "if !hasMarks && false {"},
			metadata, "TestLateCommitKeepsZoneSurvival",
		},
		"lost-stripe-is-aborted": {
			substitution{
				"internal/metadata/propose_concentrated.go",
				"if !s.repair.IsStagedStripeLost(s.ctx, view, stripe) {", "if true {",
			},
			metadata, "TestLateCommitIntoALostZoneIsRefused",
		},
	})
}
