//go:build upgrade

package operations

import "testing"

// The released binary writes the copy and moves the fragments.
func TestRecoverFromCopyBeforeUpgrade(t *testing.T) {
	runRecoveryFromOldCopy(newDeploymentOf(t, buildProgram(t, extractReleasedSource(t), "./cmd/cpstore")))
}
