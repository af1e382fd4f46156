package mutants

import "testing"

func TestEachRuleOfWatchCatchUpHasAFailingTest(t *testing.T) {
	const (
		shardPackage = "./internal/metadata/shard"
		historyPath  = "internal/metadata/shard/commit_history.go"
		indexPath    = "internal/metadata/shard/manifest_index.go"
		scanPath     = "internal/metadata/watch_scan.go"
		sourcesTest  = "TestTicksIndexTheManifestsOfAnEarlierRevision"
	)
	requireFailingTests(t, map[string]testedRule{
		"history-begins-at-upgrade": {
			substitution{historyPath, "(t.stats.ObjectCount > 0)", "false"}, shardPackage, sourcesTest,
		},
		"history-has-only-current-versions": {
			substitution{historyPath, "object.GetVersion() == index", "object != nil"}, shardPackage, sourcesTest,
		},
		"deleted-generation-raises-bound": {
			substitution{historyPath, "history.FirstIndex = history.StartIndex", ""},
			shardPackage, "TestCommitHistoryKeepsOneToTwoGenerations",
		},
		"index-needs-backfill": {
			substitution{indexPath, " && s.GetStats().hasManifestIndex", ""}, shardPackage, sourcesTest,
		},
		"position-must-be-in-history": {
			substitution{historyPath, "max(bounds.FirstIndex, history.FirstIndex)", "0"},
			"./test/metadata", "TestCursorFromBeforeTheCommitHistoryMissesNothing",
		},
		"moved-shard-fails-no-other": {
			substitution{scanPath, "!hasLed() {\n\t\treturn nil", "!hasLed() {\n\t\treturn read.checkResult(nil)"},
			"./client", "TestWatchScanAnswersForTheShardsThatHaveNotMoved",
		},
		"first-request-confirms": {
			substitution{"internal/metadata/watch.go", "(q.request.WaitMs == 0) || ", ""},
			"./test/metadata", "TestUnconfirmedLeaderReportsNoRunToANewWatch",
		},
		"long-poll-accepts-progress": {
			substitution{"internal/client/watcher/watch_long_poll.go", " OnProgress: onProgress,", ""},
			"./client", "TestWatchWaitsWhileItsScanQueueMakesProgress",
		},
	})
}
