package mutants

import "testing"

func TestEachRuleOfRunUploadsHasAFailingTest(t *testing.T) {
	const (
		shardPackage = "./internal/metadata/shard"
		shardPath    = "internal/metadata/shard/run_upload.go"
		recordPath   = "internal/metadata/shard/commit_record.go"
		statePath    = "internal/base/localfile/state.go"
		stagedPath   = runsDirectory + "publish_staged.go"
		resolverPath = runsDirectory + "commit_resolver.go"
		untilPath    = runsDirectory + "until.go"
		endTest      = "TestEveryEndOfARunUploadReleasesItsMembers"
	)
	requireFailingTests(t, map[string]testedRule{
		"commit-names-content": {
			substitution{shardPath, "Equal(content.Checksum, commit.Object.Checksum)", "Equal(nil, nil)"},
			shardPackage, "TestCommitOfMembersNamesTheirContent",
		},
		"discard-names-record": {
			substitution{shardPath, "bytes.Equal(checksum, runUpload.CommitRecord.GetChecksum())", "true"},
			shardPackage, "TestAbortWithAChecksumRemovesOnlyThatCommitRecord",
		},
		"commit-takes-member": {
			substitution{shardPath, "if result.Outcome.GetVersion() == t.index {", "if result == nil {"},
			shardPackage, "TestMembersAreInvisibleUntilCommitted",
		},
		"staging-is-fenced": {
			substitution{shardPath, "err = t.fenceAttempt(stripe.AttemptId, stripe.DiskIds)", ""},
			shardPackage, "TestAbortedPackIsNotStaged",
		},
		"recovery-closes-run-uploads": {
			substitution{"internal/metadata/shard/recovery.go",
				"t.closeRunUploads(t.makeKey(tableRunUploads), math.MaxUint64)", ""},
			shardPackage, endTest,
		},
		"release-follows-cursor": {
			substitution{shardPath, "addUint64(t.index+1)", "addUint64(t.index)"},
			shardPackage, "TestRunUploadsThatExpireInOneTick",
		},
		"recovery-voids-fence": {
			substitution{"internal/metadata/run_check.go", "isOutdated(condition.GetFenceMapEpoch())", "false"},
			"./test/metadata", "TestRecoveryVoidsTheFenceOfEachMember",
		},
		"owner-of-abort": {
			substitution{"internal/metadata/run_upload.go",
				"return s.authorizePrefixDeletion(view, keyID, command.BucketId, name.Prefix)", "return nil"},
			"./client", "TestAbortOfARunUpload",
		},
		"change-time": {
			substitution{runsDirectory + "tracker.go", "later.IsChangedSince(", "later.IsModifiedSince("},
			"./client", "TestPublishUntilDetectsChangesThatKeepSizeAndTime",
		},
		"inode-number": {
			substitution{untilPath, "file.isRenumbered || ", ""},
			"./client", "TestPublishUntilDistinguishesContentsWithOneTimestamp",
		},
		"stat-after-read": {
			substitution{
				"internal/base/localfile/small_file_linux.go", " && !convertStatus(&status).IsChangedSince(s)", "",
			},
			"./internal/base/localfile", "TestSettledStateRevealsEveryLaterWrite",
		},
		"conclusive-time": {
			substitution{statePath, ".Add(s.getTimestampResolution() + clockTick)", ""},
			"./client", "TestPublishUntilDistinguishesContentsWithOneTimestamp",
		},
		"read-again-without-change-time": {
			substitution{untilPath, "&& !file.state.HasChangeTime()", "&& false"},
			"./client", "TestPublishUntilReadsAgainWithoutAChangeTime",
		},
		"end-of-mapping": {
			substitution{runsDirectory + "tracker.go", "state.MayBeMapped != file.state.MayBeMapped", "false"},
			"./client", "TestPublishUntilDetectsWritesThroughAMapping",
		},
		"dirty-pages": {
			substitution{"internal/base/localfile/dirty_pages_linux.go", "dirtyBytes := countDirtyBytes(descriptor)",
				"dirtyBytes := int64(0)"},
			"./client", "TestPublishUntilDetectsWritesThroughAMapping",
		},
		"scan-before-commit": {
			substitution{stagedPath, "err := p.verifyDirectory(ctx)", "var err error"},
			"./client", "TestPublishUntilOutlastsChangesAfterTheMarker",
		},
		"marker-in-final-scan": {
			substitution{runsDirectory + "marker.go", "err = errMarkerRemoved", `info, err = os.Stat(".")`},
			"./client", "TestPublishUntilFailsIfItsMarkerIsRemoved",
		},
		"unanswered-commit": {
			substitution{untilPath, "if (err != nil) && (len(f.unansweredCommits) > 0) {", "if false {"},
			"./client", "TestPublishUntilKeepsAnUnknownOutcomeOfItsCommit",
		},
		"record-needs-intent": {
			substitution{recordPath, "!isOpen || (intent.Index != chunk.IntentIndex)", "!isOpen"},
			shardPackage, "TestCommitRecordsOfAPrefixAgree",
		},
		"records-agree": {
			substitution{recordPath, "if hasOtherFiles && (", "if hasOtherFiles && false && ("},
			shardPackage, "TestCommitRecordsOfAPrefixAgree",
		},
		"abort-needs-idleness": {
			substitution{shardPath, "(*abort.LastActiveMs != runUpload.LastActiveMs)", "false"},
			shardPackage, "TestPreparedRunUploadIsAbortedOnlyIfStillIdle",
		},
		"abort-needs-absent-record": {
			substitution{resolverPath, "(recordID == nil)", "(true || (recordID == nil))"},
			"./client", "TestIdleCommitOutlastsAnOutage",
		},
		"discard-aborts-resolver": {
			substitution{recordPath, "(intent.SourceId == protocol.CommitRecordSourceID)", "false"},
			shardPackage, "TestRemovalOfACommitRecordAbortsOnlyTheIntentOfItsResolver",
		},
		"resolver-checks-record": {
			substitution{resolverPath, "\t\tif !recordID.HasChecksum(", "\t\tif false && !recordID.HasChecksum("},
			"./client", "TestResolverCommitsNoManifestAfterARemoval",
		},
		"unrecorded-members": {
			substitution{runsDirectory + "publish_record.go", "p.stager.upload.ForgetUnrecordedMembers()", ""},
			"./client", "TestEarlierReleaseDoesNotCompleteTheRecordOfARemovedRun",
		},
		"record-awaits-disks": {
			substitution{"internal/client/objectio/run_upload_record.go", "if listed.AwaitsDisks {", "if false {"},
			"./client", "TestRetryWaitsForTheDisksOfARecordedCommit",
		},
		"resumed-record-is-unknown": {
			substitution{runsDirectory + "publish_record.go", "p.hasResumedRecord = true", ""},
			"./client", "TestRetryThatHasFinishedARecordDoesNotDenyThat",
		},
		"staging-without-deletes": {
			substitution{stagedPath, "(!mayDelete || p.isWriteOnce())", "mayDelete && false"},
			"./client", "TestGrowingFileDoesNotBlockAPrefixWithoutDeletes",
		},
	})
}
