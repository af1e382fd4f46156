package mutants

import "testing"

func TestEachRuleOfBatchesHasAFailingTest(t *testing.T) {
	const shardPackage = "./internal/metadata/shard"
	const packPath = "internal/metadata/shard/commit_pack.go"
	const admissionPath = "internal/metadata/batch.go"
	requireFailingTests(t, map[string]testedRule{
		"key-digest": {
			substitution{"internal/metadata/shard/garbage.go", "return position.addKeyDigest(key)", "return position"},
			shardPackage, "TestKeysWithOneVersionKeepSeparateReadLeases",
		},
		"distinct-keys": {
			substitution{"internal/metadata/shard/batch.go", "command.Key <= previousKey", "command.Key < previousKey"},
			shardPackage, "TestMalformedBatchIsRefused",
		},
		"last-key-of-range": {
			substitution{"internal/metadata/shard/batch.go", "lastKey).addByte(0)", "lastKey)"},
			shardPackage, "TestLargePackFindsAnExistingKeyAtEachPosition",
		},
		"cursor-after-write": {
			substitution{"internal/metadata/shard/store.go", "t.excludeFromCursors(key)", ""},
			shardPackage, "TestCursorSeesWritesAndEarlierKeys",
		},
		"pack-after-write": {
			substitution{"internal/metadata/shard/store.go", "clear(t.releasedPacks)", ""},
			shardPackage, "TestReleasedPackIsReadAgainAfterItsDeletion",
		},
		"outcomes-of-late-batch": {
			substitution{"internal/metadata/shard/batch.go", "makeKey(tableOutcomesV7)", "makeKey(tableOutcomesV8)"},
			shardPackage, "TestSharedReadsEqualPointReads",
		},
		"apply-after-failure": {
			substitution{"internal/metadata/multiraft/apply.go", "a.host.ctx.Err() != nil", "false"},
			"./internal/metadata/multiraft", "TestBatchTakesNoTaskAfterTheHostHasStopped",
		},
		"one-applier-per-group": {
			substitution{"internal/metadata/multiraft/apply_queue.go", " && !queued.isOwned {", " {"},
			"./internal/metadata/multiraft", "TestGroupHasOneApplierAtATime",
		},
		"pack-fence": {
			substitution{packPath, "return t.fenceAttempt(stripe.AttemptId, stripe.DiskIds)", "return nil"},
			shardPackage, "TestFencedPackCommitsNoMember",
		},
		"duplicate-releases-no-span": {
			substitution{packPath, "case isAccepted:", "case true:"},
			shardPackage, "TestPackLivesAsLongAsItsCommittedMembers",
		},
		"refused-member-dies": {
			substitution{packPath, "t.releaseSpan(span)", "_ = span"},
			shardPackage, "TestPackLivesAsLongAsItsCommittedMembers",
		},
		"retry-keeps-pack": {
			substitution{packPath, "if !slices.ContainsFunc(", "if true || !slices.ContainsFunc("},
			shardPackage, "TestPackFromAStaleMapStaysPending",
		},
		"own-pack-id": {
			substitution{packPath, "member.Span.PackId = stripe.AttemptId", ""},
			shardPackage, "TestPackLivesAsLongAsItsCommittedMembers",
		},
		"member-grant": {
			substitution{admissionPath, "s.authorizeCommand(view, caller, command), ", ""},
			"./test/access", "TestEachMemberNeedsItsOwnGrantAndIsAudited",
		},
		"member-shard": {
			substitution{admissionPath, "s.checkKeyShard(request), ", ""},
			"./test/access", "TestEachMemberNeedsItsOwnGrantAndIsAudited",
		},
		"member-create-grant": {
			substitution{admissionPath, "IsCreateOnly = command.IsCreateOnly", "IsCreateOnly = index < 0"},
			"./test/access", "TestEachMemberNeedsItsOwnGrantAndIsAudited",
		},
		"member-after-recovery": {
			substitution{"internal/metadata/command_proposer.go", "range command.SelectMembers() {", "range 0 {"},
			"./test/metadata", "TestRecoveryVoidsTheFenceOfEachMember",
		},
		"whole-entry-in-watch": {
			substitution{"internal/metadata/watch.go", "(change.Version != addedVersion)", "(addedVersion >= 0)"},
			"./test/metadata", "TestWatchReportsEachKeyOfABatchOnce",
		},
	})
}
