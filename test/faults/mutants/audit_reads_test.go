package mutants

import "testing"

func TestEachRuleOfAuditedReadsHasAFailingTest(t *testing.T) {
	const logPath = "internal/metadata/auditlog/reads.go"
	const pathsTest = "TestEveryLookupPathRecordsItsCaller"
	requireFailingTests(t, map[string]testedRule{
		"provisional-reply": {
			substitution{"internal/metadata/lookup_call.go", " || l.server.auditsReads(l.request.BucketId)", ""},
			"./test/access", pathsTest,
		},
		"forwarded-lookup": {
			substitution{
				"internal/metadata/lookup_forwarding.go",
				"recordLookup(forwarded.caller,", "recordLookup(nil,",
			},
			"./test/access", pathsTest,
		},
		"failed-log": {
			substitution{logPath, "w.isRetrying || isBlocked", "isBlocked"},
			"./test/access", "TestReadsAreRefusedWhileTheirLogFails",
		},
		"unwritten-reads": {
			substitution{logPath, "slices.Concat(w.unsyncedReads, w.queue)", "slices.Concat(w.queue)"},
			"./internal/metadata/auditlog", "TestCloseSavesUnwrittenReads",
		},
		"files-of-retries": {
			substitution{logPath, "w.files.fs.Remove(path)", "path"},
			"./internal/metadata/auditlog", "TestRetriesOfReadsEvictNoRecord",
		},
	})
}
