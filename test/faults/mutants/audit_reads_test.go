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
				"answerLookup(forwarded.call, forwarded.caller,", "answerLookup(forwarded.call, nil,",
			},
			"./test/access", pathsTest,
		},
		"failed-log": {
			substitution{logPath, "w.isRetrying || isBlocked", "isBlocked"},
			"./internal/metadata/auditlog", "TestRetriesOfReadsEvictNoRecord",
		},
		"sync-before-reply": {
			substitution{logPath, "if p.batch != nil {", "if false {"},
			"./test/access", "TestStoppedServerLosesNoAnsweredRead",
		},
		"shares-of-owners": {
			substitution{"internal/metadata/auditlog/fair_eviction.go", "*total > shareBytes", "*total > 0*shareBytes"},
			"./internal/metadata/auditlog", "TestEvictionKeepsTheShareOfEachOwner",
		},
		"files-of-retries": {
			substitution{logPath, "w.files.fs.Remove(path)", "path"},
			"./internal/metadata/auditlog", "TestRetriesOfReadsEvictNoRecord",
		},
	})
}
