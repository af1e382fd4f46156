package testutil

import "testing"

// RequireKnownIssue ends a test named TestKnownIssue*, which has the build tag known and reproduces an open bug.
// It fails unless isReproduced. A failure of an earlier assertion means that the scenario broke.
func RequireKnownIssue(t testing.TB, isReproduced bool, symptom string) {
	t.Helper()
	if !isReproduced {
		t.Fatalf("the scenario ran without the symptom %q. If the bug is fixed, make this a regular test", symptom)
	}
	t.Logf("expected failure: %s", symptom)
}
