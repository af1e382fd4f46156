package mutants

import "testing"

func TestEachGuardAgainstSilentLossHasAFailingTest(t *testing.T) {
	requireFailingTests(t, map[string]testedRule{
		"manifest-after-fatalf": {
			substitution{"internal/base/filesystem/manifest_guard.go", "g.failure.Store(&err)", ""},
			"./internal/metadata/multiraft", "TestFlushAfterFatalfDoesNotReachTheManifest",
		},
		"shorter-lifetime": {
			substitution{"internal/cli/bucket.go", "Versions = !isForced", "Versions = false"},
			"./internal/cli", "TestShorterRetentionNeedsForceWhileVersionsAreRetained",
		},
	})
}
