package mutants

import "testing"

func TestEachRuleOfRunsHasAFailingTest(t *testing.T) {
	const completenessPath = runsDirectory + "run_completeness.go"
	requireFailingTests(t, map[string]testedRule{
		"mark-needs-intent": {
			substitution{shardFencePath, "new(t.requiresIntent())", "new(true)"},
			"./client", "TestWatchOfRunsTrustsNoVersionNumberOfACopy",
		},
		"versions-count-only-before-marks": {
			substitution{completenessPath, "(current.IsRunCommit != nil) ||", "current.GetIsRunCommit() ||"},
			"./client", "TestWatchOfRunsTrustsNoVersionNumberOfACopy",
		},
		"runs-before-marks": {
			substitution{completenessPath, "(current.IsRunCommit != nil) ||", "true ||"},
			"./client", "TestWatchOfRunsReportsRunsFromBeforeTheUpgrade",
		},
		"claim-follows-content": {
			substitution{runsDirectory + "publish_claim.go", "_, _ = hasher.Write(record)", ""},
			"./client", "TestClaimBelongsToTheFiles",
		},
		"claim-timeout": {
			substitution{shardFencePath, "if t.isClaimIdle(intent) {", "if false {"},
			"./client", "TestInterruptedPublisherDelaysOtherFilesOnlyBriefly",
		},
		"multipart-content": {
			substitution{completenessPath, "if !haveSameBytes(stored, file) {", "if false {"},
			"./client", "TestWatchOfRunsComparesTheContentOfMultipartFiles",
		},
	})
}
