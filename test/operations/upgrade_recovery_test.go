//go:build upgrade

package operations

import (
	"testing"

	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

// v0.3.0 writes the backup, the cached maps and the moved fragments.
func TestRecoverFromBackupBeforeUpgrade(t *testing.T) {
	releasedExecutable := testcluster.BuildProgram(t, extractReleasedSource(t, revision2Commit), "./cmd/cpstore")
	runRecoveryFromOldBackup(newDeploymentOf(t, releasedExecutable))
}
