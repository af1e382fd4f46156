//go:build upgrade

package operations

import (
	"testing"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

// The previous release writes the backup, the cached maps and the moved fragments.
func TestRecoverFromBackupBeforeUpgrade(t *testing.T) {
	runRecoveryFromOldBackup(newDeploymentOf(t, buildRelease(t, previousCommit)))
}

func TestUpgradeRestoresBackupOfUnsupportedRelease(t *testing.T) {
	d := newDeploymentOf(t, buildRelease(t, unsupportedCommit))
	d.startNodes(d.listNames("")...)
	d.waitUntilHealthy()
	verifyObject := d.putRandomObject()
	d.runSuccessfully("backup", d.joinPath("backup"))
	d.destroyNodes(d.listNames(config.RoleMetadata)...)
	d.stopAllNodes()

	d.executable = testcluster.Executable
	d.launchNodes(d.listNames(config.RoleStorage)...)
	d.startNodes(d.listNames(config.RoleMetadata)...)
	d.runRecover("--backup", d.joinPath("backup"), "--accept-data-loss")
	d.waitUntilSearchEnds()
	d.confirmRecovery()
	verifyObject()
}
