package mutants

import "testing"

func TestEachRuleOfQuotasHasAFailingTest(t *testing.T) {
	makeRule := func(packagePath string) func(path, original, replacement, testName string) testedRule {
		return func(path, original, replacement, testName string) testedRule {
			return testedRule{substitution{"internal/" + path, original, replacement}, packagePath, testName}
		}
	}
	ledgerRule := makeRule("./internal/metadata/quota")
	shardRule := makeRule("./internal/metadata/shard")
	clientRule := makeRule("./client")
	requireFailingTests(t, map[string]testedRule{
		"credit-size": ledgerRule("metadata/quota/round.go", "policy.QuotaBytes/creditDivisor", "policy.QuotaBytes",
			"TestCreditsOfAllServersStayWithinOnePercent"),
		"credit-policy": ledgerRule("metadata/quota/ledger.go", "(a.policy == policy) &&", "(policy != Policy{}) &&",
			"TestChangeOfThePolicyVoidsTheCredit"),
		"reservation": ledgerRule("metadata/quota/round.go", "a.admittedBytes-q.releasedBytes", "0",
			"TestUnappliedCommandDelaysAnotherWithoutRefusingIt"),
		"unreadable-usage": ledgerRule("metadata/quota/round.go", `q.answerAll(newRetryVerdict("the bucket has`,
			`q.answerAll(Verdict{}); _ = (newRetryVerdict("the bucket has`, "TestUnreadableUsageAdmitsOnlyTheCredit"),
		"recorded-refusal": shardRule("metadata/shard/quota.go",
			"t.recordOutcome(write, fingerprint, t.addReceipt(outcome, commit))",
			"t.result.Outcome, _ = outcome, fingerprint", "TestQuotaRefusalIsFinal"),
		"lost-outcome": shardRule("metadata/shard/quota.go", "t.mayHaveLostOutcome(write)", "false",
			"TestQuotaRefusalLeavesALostOutcomeUnknown"),
		"revision": shardRule("metadata/shard/quota.go", "t.command.Revision < protocol.Revision4", "false",
			"TestQuotaChangesNothingBelowRevision4"),
		"retained-overwrite": shardRule("metadata/shard/quota.go", "freedBytes = 0", "",
			"TestQuotaAllowsAnOverwriteThatAddsNothing"),
		"replaced-part": shardRule("metadata/shard/part.go", "if upload.StagedBytes > 0 {", "if false {",
			"TestStagedBytesFollowPartsAndMembers"),
		"retained-bytes": clientRule("protocol/quota.go", " + u.GetRetainedBytes()", "",
			"TestQuotaCountsAllShardsAndRetainedVersions"),
		"staged-bytes": clientRule("protocol/quota.go", " + u.GetStagedBytes()", "",
			"TestQuotaCountsPartsAndLetsTheirUploadComplete"),
		"large-retry": clientRule("client/objectio/put.go", "s.isCommittedUnderQuota(ctx)", "false",
			"TestQuotaKeepsTheOutcomeOfEachWriteID"),
		"staging-refusal": clientRule("client/objectio/quota.go", "if s.options.isZero() {", "if true {",
			"TestQuotaRefusalDeniesNoConcurrentCommitOfItsWriteID"),
		"run-check": makeRule("./test/metadata")("metadata/proposal_scheduler.go", "return !isRunCheck",
			"return !isRunCheck || true", "TestRecoveryChecksTheRunsOfAFullBucketAndKeepsItsQuota"),
		"administrator": clientRule("metadata/control/quota.go", "(update.QuotaBytes == nil)", "true",
			"TestQuotaNeedsAnAdministratorAndRevision4"),
	})
}
