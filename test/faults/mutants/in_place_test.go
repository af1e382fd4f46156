package mutants

import "testing"

func TestEachRuleOfPublishInPlaceHasAFailingTest(t *testing.T) {
	const inPlacePath = runsDirectory + "in_place.go"
	requireFailingTests(t, map[string]testedRule{
		"final-listing": {
			substitution{inPlacePath, "return p.checkUnchanged(ctx)", "return nil"},
			"./client", "TestPublishInPlaceDetectsAChangeAfterTheRenewals",
		},
		"listing-before-renewals": {
			substitution{inPlacePath, "err = p.checkUnchanged(ctx)", ""},
			"./client", "TestPublishInPlaceLeavesObjectsMutableWhileAWriterIsActive",
		},
		"intent": {
			substitution{inPlacePath, "commitManifest(ctx, condition,", "commitManifest(ctx, objectio.Condition{},"},
			"./client", "TestRemovalBeforeTheCommitInPlaceLeavesNoRun",
		},
		"immutable-files": {
			substitution{inPlacePath, "renewals, true)", "renewals, false)"},
			"./client", "TestRunPublishedInPlaceIsLikeAnyOther",
		},
		"claim": {
			substitution{inPlacePath, "protocol.InPlaceSourceID,", "0,"},
			"./client", "TestPublishInPlaceRefusesUnfinishedUploads",
		},
	})
}
