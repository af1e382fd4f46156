package mutants

import "testing"

func TestEachRuleOfRunsHasAFailingTest(t *testing.T) {
	const classPath = runsDirectory + "run_class.go"
	requireFailingTests(t, map[string]testedRule{
		"mark-needs-intent": {
			substitution{shardFencePath, "new(t.requiresIntent() || isInherited)", "new(true || isInherited)"},
			"./client", "TestWatchOfRunsTrustsNoVersionNumberOfACopy",
		},
		"versions-count-only-before-marks": {
			substitution{classPath, "case !isRecorded &&", "case (true || isRecorded) &&"},
			"./client", "TestWatchOfRunsTrustsNoVersionNumberOfACopy",
		},
		"runs-before-marks": {
			substitution{classPath, "case !isRecorded &&", "case false && isRecorded &&"},
			"./client", "TestWatchOfRunsReportsRunsFromBeforeTheUpgrade",
		},
		"claim-follows-content": {
			substitution{runsDirectory + "publish_claim.go", "_, _ = hasher.Write(record)", ""},
			"./client", "TestClaimBelongsToTheFiles",
		},
		"claim-timeout": {
			substitution{shardFencePath, "if t.isClaimIdle(intent) && ", "if false && "},
			"./client", "TestInterruptedPublisherDelaysOtherFilesOnlyBriefly",
		},
		"multipart-content": {
			substitution{runsDirectory + "run_match.go", "return matchChecksum(actual.Checksum, file), nil",
				"return FileMatches, nil"},
			"./client", "TestWatchOfRunsComparesTheContentOfMultipartFiles",
		},
	})
}
