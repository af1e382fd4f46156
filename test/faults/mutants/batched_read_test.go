package mutants

import "testing"

func TestEachRuleOfBatchedReadsHasAFailingTest(t *testing.T) {
	const serverPath = "internal/metadata/lookup_batch.go"
	const objectsDirectory = "internal/client/objectio/"
	const readPath = runsDirectory + "run_read.go"
	requireFailingTests(t, map[string]testedRule{
		"confirmation": {
			substitution{
				serverPath, "s.confirmScanShards(ctx, call, slices.Collect(maps.Keys(indexesByShard)))",
				`s.confirmShardsWith(ctx, slices.Collect(maps.Keys(indexesByShard)),
					func(_ context.Context, shardIDs []protocol.ShardID, done func(int, error)) error {
						for index, shardID := range shardIDs {
							done(index, s.shards[shardID].beginRead().checkResult(nil))
						}
						return nil
					})`,
			},
			"./client", "TestBatchedLookupFollowsANewLeader",
		},
		"moved-shard": {
			substitution{"internal/metadata/scan_queue.go", "read.checkResult(nil) != nil", "false"},
			"./client", "TestLeadershipMoveFailsNoQueuedRead",
		},
		"grant-of-each-key": {
			substitution{serverPath, "if !scope.ContainsKey(key) {", "if (index == 0) && !scope.ContainsKey(key) {"},
			"./test/access", "TestEachMemberNeedsItsOwnGrantAndIsAudited",
		},
		"read-lease": {
			substitution{objectsDirectory + "read_batch.go", "Settings().ReadLease())", "Settings().ReadLease()*9)"},
			"./client", "TestBatchedReadNeedsItsLease",
		},
		"redirected-shard": {
			substitution{objectsDirectory + "lookup_batch.go", "isAnswered &&", "(isAnswered || true) &&"},
			"./client", "TestBatchedLookupFollowsANewLeader",
		},
		"listed-content": {
			substitution{readPath, "&& (checkRunObject(*info, nil, *w.files[index]) == nil)", ""},
			"./client", "TestBatchedVerifyAndDownloadFindAReplacedFile",
		},
		"failed-read": {
			substitution{readPath, "isMatched: isRead,", "isMatched: true,"},
			"./client", "TestFileThatABatchCannotReadIsNotTakenForVerified",
		},
		"error-of-early-sync": {
			substitution{"internal/base/localfile/staging.go", ", tree.earlySyncs.Wait())", ")"},
			"./internal/base/localfile", "TestEarlySyncReplacesNoSyncAndLosesNoError",
		},
		"sync-of-small-file": {
			substitution{"internal/base/localfile/tree_content_linux.go", "err = syncDescriptor(descriptor)", ""},
			"./internal/base/localfile", "TestWriteContentReportsAFailedSyncOfTheWholeContent",
		},
		"end-of-page": {
			substitution{objectsDirectory + "list_observed.go", "LastKey < page.LastKey", "LastKey > page.LastKey"},
			"./client", "TestRunOfManyPagesIsVerifiedAndRemoved",
		},
	})
}
