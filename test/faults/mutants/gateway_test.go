package mutants

import "testing"

const (
	gatewayPackage      = "./internal/gateway"
	identityRenewalFile = "internal/gateway/identity_renewal.go"
	guardDirectory      = "internal/metadata/rangeguard/"
)

func TestEachRuleOfSlowRetriesHasAFailingTest(t *testing.T) {
	requireFailingTests(t, map[string]testedRule{
		"query-at-start": {
			substitution{identityRenewalFile, `if attempt != "attempt=1" {`, `if attempt == "none" {`},
			gatewayPackage, "TestSlowRetryDoesNotCommitTwice",
		},
		"extended-outcome": {
			substitution{identityRenewalFile, "if outcome.Kind != objectio.OutcomeUnrecorded {", "if false {"},
			gatewayPackage, "TestSlowTryDoesNotRepeatConcurrentTry",
		},
		"gap-in-renewals": {
			substitution{identityRenewalFile, "return time.Since(r.renewedAt) < r.retention/2", "return true"},
			gatewayPackage, "TestSlowTryFailsAfterGapInRenewals",
		},
	})
}

func TestEachRuleOfLostSessionsHasAFailingTest(t *testing.T) {
	requireFailingTests(t, map[string]testedRule{
		"removal-row": {
			substitution{"internal/metadata/shard/succession.go", "previous = t.findRemoval()", ""},
			gatewayPackage, "TestLostSessionIsRefusedInRecreatedKey",
		},
		"shrunk-object": {
			substitution{guardDirectory + "guard.go", " || g.isRecent(object.GetShrunkUnixMs())", ""},
			gatewayPackage, "TestRepeatedGetIsRefusedIfSessionIsLostAfterObjectShrank",
		},
		"restored-small-version": {
			substitution{guardDirectory + "loss.go", " || c.mayHaveOpenedBeforeRecovery()", ""},
			"./test/metadata", "TestRepeatedGetIsRefusedIfRecoveryRestoresSmallVersion",
		},
		"listing": {
			substitution{guardDirectory + "listing.go", "case mayCreate && loss.", "case false && loss."},
			gatewayPackage, "TestListingDoesNotHideLostSession",
		},
		"deferred-open": {
			substitution{guardDirectory + "lookup.go", " || loss.mayHaveLostOtherContent()", ""},
			gatewayPackage, "TestOpenAfterLostSessionIsDeferredLikeReopen",
		},
		"listed-content": {
			substitution{guardDirectory + "lookup.go", "stored.MayUseOldSize && stored.HasSameParts(l.session)",
				"stored.MayUseOldSize"},
			gatewayPackage, "TestScanStartsInListedContentAfterLostSession",
		},
		"known-session": {
			substitution{guardDirectory + "lookup.go", "isListed := stored.IsLossPresumed && ", "isListed := "},
			gatewayPackage, "TestListingLetsNoRangeOfOpenFileContinueInOtherVersion",
		},
	})
}

func TestEachRuleOfFirstOpensHasAFailingTest(t *testing.T) {
	const callFile = "internal/metadata/lookup_first_open.go"
	requireFailingTests(t, map[string]testedRule{
		"copy": {
			substitution{guardDirectory + "first_open.go", "func(_ int64, err error) { done(err) })",
				"func(int64, error) {}); done(nil)"},
			gatewayPackage, "TestFirstOpenSurvivesCrashRightAfterReply",
		},
		"round": {
			substitution{callFile, "err = o.call.checkProvisionalRound(err)", "err = nil"},
			gatewayPackage, "TestDeposedLeaderAnswersNoFirstOpen",
		},
		"unrecorded-removal": {
			substitution{callFile, "if c.provisionalRead.machine.GetStats().MayLackRemovals {", "if false {"},
			gatewayPackage, "TestRepeatedGetOfRecreatedKeyIsRefusedDuringAnUpgrade",
		},
		"one-version": {
			substitution{guardDirectory + "first_open.go", " || !hasHadOneVersion(l.Response.Object)", ""},
			gatewayPackage, "TestOpenAfterLostSessionIsDeferredLikeReopen",
		},
	})
}

func TestEachRuleOfSharedReadsHasAFailingTest(t *testing.T) {
	requireFailingTests(t, map[string]testedRule{
		"version": {
			substitution{"internal/gateway/response_body.go",
				"version: info.Version, writeID: info.WriteID, checksum: info.Checksum,", ""},
			gatewayPackage, "TestConcurrentGetsShareOnlyTheSameRangeOfOneVersion",
		},
		"failed-fetch": {
			substitution{"internal/gateway/sharedread/group.go", "if err == nil {", "if true {"},
			gatewayPackage + "/sharedread", "TestFailedFetchDeliversNothingToJoinedRead",
		},
	})
}
