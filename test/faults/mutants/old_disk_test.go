package mutants

import "testing"

const (
	multiraftDirectory = "internal/metadata/multiraft/"
	multiraftPackage   = "./" + multiraftDirectory
)

// unanimityRemoval lets a plain quorum decide.
var unanimityRemoval = substitution{
	multiraftDirectory + "tally.go", "|| !l.host.options.Witnesses.Exist() {", "|| true {",
}

func TestEachRuleForOldDisksHasAFailingTest(t *testing.T) {
	makeRule := func(fileName, original, replacement, testName string) testedRule {
		removal := substitution{multiraftDirectory + fileName, original, replacement}
		return testedRule{removal, multiraftPackage, testName}
	}
	requireFailingTests(t, map[string]testedRule{
		"witnessed-commit": {unanimityRemoval, multiraftPackage, "TestOldDiskWithWitnessedCommitIsDetected"},
		"witnessed-vote": makeRule("tally.go", "index = voteIndex", "l.step(g, &m.message); return",
			"TestOldDiskWithWitnessedVoteIsDetected"),
		"verification": makeRule("verification.go", "if recordedCount > syncCount {", "if false {",
			"TestResumedStoreIsDetectedAfterItsCopyHasRun"),
		"unverified-response": makeRule("verification.go", "return unverifiedCount", "",
			"TestUnverifiedOldDiskIsDetectedLater"),
		"frozen-count": makeRule("verification.go", "l.log.FreezeStoreCount()", "",
			"TestUnverifiedOldDiskIsDetectedLater"),
		"fenced-count": makeRule("witness_requests.go", "delete(counts, storeID)", "_ = storeID",
			"TestAcknowledgementOfEarlierStartIsRefused"),
		"unverified-leader": makeRule("confirmation.go", "return h.IsVerified()", "return true",
			"TestUnverifiedStoreCompletesNoQuorumOfRead"),
		"unverified-confirmation": makeRule("confirmation.go", "header.syncCount != unverifiedCount", "true",
			"TestUnverifiedStoreCompletesNoQuorumOfRead"),
		"vote-incarnation": makeRule("forgotten_responses.go", "m.isRejection = true", "",
			"TestVoteIsNotRepeatedForOldDisk"),
		"sole-voter": makeRule("membership.go", "return (len(c.voters) > 1) &&", "return true ||",
			"TestOldDiskOfFormerSoleVoterServesNothing"),
		"sole-voter-read": makeRule("confirmation.go", "return batch.isWitnessed", "return h.IsVerified()",
			"TestSoleVoterServesNoReadAfterItsCopyHasRun"),
		"sole-outgoing-voter": makeRule("membership.go", " && (len(c.outgoingVoters) != 1)", "",
			"TestOldDiskOfFormerSoleVoterServesNothing"),
		"heartbeat-commit": makeRule("loop.go", "g.limitHeartbeatCommit(m)", "", "TestOldDiskLosesNoUnanimousCommit"),
		"forgotten-entries": makeRule("forgotten_responses.go", "l.stepDown(g)", "",
			"TestOldDiskLosesNoUnanimousCommit"),
	})
}
