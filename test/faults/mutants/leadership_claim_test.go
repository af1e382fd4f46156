package mutants

import "testing"

func TestEachRuleOfClaimsHasAFailingTest(t *testing.T) {
	const clientPath = "internal/cluster/routing/lookup_claim.go"
	const serverPath = "internal/metadata/lookup_claim.go"
	const hostPackage = "./internal/metadata/multiraft"
	const hostPath = "internal/metadata/multiraft/leadership_claim.go"
	const deposedLeaderTest = "TestClaimOfDeposedLeaderIsNotDelivered"
	checkQuorum := func(original, replacement string) testedRule {
		removal := substitution{"internal/protocol/leadership_claim.go", original, replacement}
		return testedRule{removal, "./internal/protocol", "TestClaimNeedsAQuorumOfItsFollowers"}
	}
	checkHost := func(original, replacement, testName string) testedRule {
		return testedRule{substitution{hostPath, original, replacement}, hostPackage, testName}
	}
	const votersTest = "TestClaimRequiresAMajorityOfPlainVoters"
	const verificationTest = "TestUnverifiedStoreTakesNoPartInAClaim"
	requireFailingTests(t, map[string]testedRule{
		"confirmation": {
			substitution{clientPath, "claim.IsConfirmedBy(replies)", "len(replies) >= 0"},
			"./test/metadata", deposedLeaderTest,
		},
		"claim-of-refusal": {
			substitution{
				clientPath, "if (claim == nil) || isRetryable(err) {",
				"if (claim != nil) && !isRetryable(err) { return true, err } else {",
			},
			"./test/metadata", deposedLeaderTest,
		},
		"claim-of-reply": {
			substitution{"internal/metadata/lookup_call.go", "l.response.LeadershipClaim = l.claim", ""},
			"./test/metadata", deposedLeaderTest,
		},
		"interrupted-follower": {
			substitution{serverPath, "if s.member.IsUninterrupted() {", "if true {"},
			"./test/metadata", "TestInterruptedServerReportsNoTerm",
		},
		"term":                checkQuorum("(r.Term < term)", "(r.Term != term)"),
		"other-leader":        checkQuorum("!hasOtherLeader", "(!hasOtherLeader || true)"),
		"voter":               checkQuorum("(reply.ReplicaId == replicaID)", "(replicaID > 0)"),
		"store":               checkQuorum("(reply.StoreId == c.FollowerStoreIds[index])", "(index >= 0)"),
		"majority":            checkHost("uint32(len(voters) / 2)", "1", votersTest),
		"joint":               checkHost("(len(view.configuration.outgoingVoters) == 0) &&", "", votersTest),
		"sole-voter":          checkHost("&& (len(voters) > 1)", "", votersTest),
		"earlier-terms":       checkHost("view.isLeader &&", "view.isElected &&", votersTest),
		"unverified-leader":   checkHost("|| !h.IsVerified() {", "{", verificationTest),
		"unverified-follower": checkHost("if !h.IsVerified() {", "if false {", verificationTest),
		"fenced-follower":     checkHost("|| !g.mayConfirmReads()", "", "TestFencedOrConflictingReplicaReportsNoTerm"),
	})
}
