package mutants

import "testing"

func TestEachRuleOfTheMirrorHasAFailingTest(t *testing.T) {
	newRule := func(fileName, original, replacement, testName string) testedRule {
		return testedRule{substitution{"internal/" + fileName, original, replacement}, "./internal/mirror", testName}
	}
	requireFailingTests(t, map[string]testedRule{
		"create-if-absent": newRule("mirror/target_cluster.go", "options.IfAbsent = w.previous.isAbsent()", "",
			"TestPausedProcessWritesNoOlderVersion"),
		"replace-if-unchanged": newRule("mirror/target_cluster.go", "options.IfVersion = w.previous.Version", "",
			"TestPausedProcessWritesNoOlderVersion"),
		"abort-other-uploads": newRule("mirror/target_s3_fence.go", "range listing.Uploads",
			"range listing.Uploads[:0]", "TestLateCompletionFailsAfterETagHasReturned"),
		"confirm-after-aborts": newRule("mirror/target_s3_fence.go", "return t.confirmObject(ctx, w.previous)",
			"return nil", "TestLateCompletionFailsAfterRewriteOfEqualContent"),
		"confirm-before-delete": newRule("mirror/target_s3.go", "t.confirmObject(ctx, object)", "ctx.Err()",
			"TestLateDeleteLeavesNewerCopy"),
		"create-if-still-absent": newRule("mirror/target_cluster.go", "options.Condition = w.previous.ifStillAbsent",
			"", "TestPausedProcessCreatesNoDeletedKey"),
		"renewed-absence-needs-source": newRule("mirror/target_cluster.go", "(w.confirmSource(ctx, w.source) == nil)",
			"(w != nil)", "TestLongTransferRenewsAbsenceOnlyOfCurrentVersion"),
		"upload-precedes-confirmation": newRule("mirror/target_s3_fence.go", "err = w.confirmSource(ctx, w.source)", "",
			"TestPausedProcessCreatesNoDeletedKey"),
		"abort-before-delete": newRule("mirror/target_s3.go", "t.abortUploads(ctx, object.Key, nil)", "ctx.Err()",
			"TestLateCompletionCreatesNoDeletedKey"),
		"abort-manifest-uploads": newRule("mirror/target_s3_fence.go", "t.abortUploads(ctx, manifestKey, ownUploadID)",
			"ctx.Err()", "TestLateManifestFollowsNoChangeOfItsFiles"),
		"leftover-is-never-absent": newRule("mirror/copy.go", "if !m.isTargetCluster() && !runfence",
			"if false && !runfence", "TestPausedProcessWritesNoEarlierFileWhileLeftoverIsReplaced"),
		"expired-removal-mark": {
			substitution{"internal/metadata/shard/removals.go", "(mark.Period < t.getFirstRemovalPeriod())", "false"},
			"./internal/metadata/shard", "TestRemovalMarkDetectsLaterRemovalOfItsKey",
		},
		"compare-after-delete": newRule("mirror/sweep.go", "s.restoreCurrentKeys(ctx, objects)", "nil",
			"TestLateDeleteLeavesNewerCopy"),
		"later-result-stays": newRule("mirror/status.go", "(it.lockSequence < p.lockSequence)", "false",
			"TestLateBatchKeepsConflictOfLaterTry"),
		"same-run-needs-same-entries": newRule("mirror/same_run.go", "(sourceHash != targetHash)",
			"((sourceHash != targetHash) && false)", "TestRunPublishedAtBothSitesIsNoConflict"),
		"commit-on-intent": newRule("mirror/run.go", "r.manifest.condition = condition", "",
			"TestPausedCommitOfRunFailsAfterRemovalOfItsFiles"),
		"run-needs-all-files": newRule("mirror/run.go", "r.lackingCount++", "",
			"TestIncompleteRunGetsNoManifest"),
		"foreign-content-stays": newRule("mirror/decide.go", "case !isFromTarget:", "case false:",
			"TestOtherContentIsReportedAndKept"),
		"stamp-is-verified": newRule("mirror/decide.go", "err = m.verifyStamp(ctx, object)", "",
			"TestOtherContentIsReportedAndKept"),
		"lost-version-stays": newRule("mirror/decide.go", "case isOwnCopy && !isOlderCopy:", "case false:",
			"TestRecoveredSourceDestroysNoCopy"),
		"lost-key-stays": newRule("mirror/sweep.go", "if isAtRisk(object) {", "if isAtRisk == nil {",
			"TestRecoveredSourceDestroysNoCopy"),
		"failback-keeps-later-version": newRule("mirror/decide.go", "(object.Version >= sourceStamp.version)", "false",
			"TestFailoverAndFailback"),
		"delete-needs-delay": newRule("mirror/sweep.go", ">= s.options.DeleteDelay.Milliseconds()", ">= 0",
			"TestDeletesNeedRequestAndDelay"),
		"listed-file-stays": newRule("client/runs/copy.go", "if errorsByKey[object.Key] == nil {", "if true {",
			"TestDeletesNeedRequestAndDelay"),
	})
}
