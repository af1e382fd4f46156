package mutants

import "testing"

func TestEachRuleOfDeferredAuditRecordsHasAFailingTest(t *testing.T) {
	const recoveryPath = "internal/metadata/multiraft/recovery.go"
	requireFailingTests(t, map[string]testedRule{
		"fence-logs-uncommitted-entries": {
			substitution{
				recoveryPath, "h.applyUncommittedEntries(batch, g, entries[committedCount:])",
				"applyCommands(batch, g.stateMachine, entries[committedCount:]...)",
			},
			"./test/metadata", "TestReplacedReplicaLogsNoUncommittedDelete",
		},
		"activation-omits-deferred-records": {
			substitution{recoveryPath, "err = h.performDeferredEffects(g)", "err = nil"},
			"./test/metadata", "TestRecoveryLogsUncommittedDeleteThatTakesEffect",
		},
		"activation-omits-deferred-map-changes": {
			substitution{recoveryPath, "err = h.performDeferredEffects(g)", "err = nil"},
			"./test/metadata", "TestRecoveryLogsUncommittedMapChangeThatTakesEffect",
		},
	})
}
