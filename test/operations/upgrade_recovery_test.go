//go:build upgrade

package operations

import (
	"testing"
)

// The earlier release writes the backup, the cached maps and the moved fragments.
func TestRecoverFromBackupBeforeUpgrade(t *testing.T) {
	t.Parallel()
	for release, commit := range map[string]string{"v0.3.0": unsupportedCommit, "v0.4.0": previousCommit} {
		t.Run(release, func(t *testing.T) { runRecoveryFromOldBackup(newDeploymentOf(t, buildRelease(t, commit))) })
	}
}
