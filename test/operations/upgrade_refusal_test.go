//go:build upgrade

package operations

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

// runWithExecutable is run with another release of the command.
func (d *deployment) runWithExecutable(executable string, arguments ...string) testcluster.Output {
	previousExecutable := d.executable
	defer func() { d.executable = previousExecutable }()
	d.executable = executable
	return d.run(arguments...)
}

// The recover of v0.3.0 cannot activate a replica of this release, so it must not fence any.
func TestUpgradeRefusesOldRecoverBeforeAnyChange(t *testing.T) {
	for _, lostGroups := range []string{"control group", "shards"} {
		t.Run(lostGroups, func(t *testing.T) {
			d := newDeployment(t)
			releasedExecutable := buildRelease(t, unsupportedCommit)
			require.NoError(t, os.RemoveAll(d.joinPath("cluster")))
			d.inventory.Settings.ShardCount = 10
			d.addServer(config.RoleMetadata, 4)
			d.addServer(config.RoleMetadata, 5)
			d.runInit()
			d.startNodes(d.listNames("")...)
			d.waitUntilHealthy()

			view := d.fetchView()
			hostsControlGroup := map[protocol.NodeID]bool{}
			for _, replica := range view.Group(protocol.ControlGroupID).Replicas {
				hostsControlGroup[replica.NodeID()] = true
			}
			var lostNames []string
			for _, name := range d.listNames(config.RoleMetadata) {
				if hostsControlGroup[view.NodeByName(name).Id] == (lostGroups == "control group") {
					lostNames = append(lostNames, name)
				}
			}
			lostNames = lostNames[:2]
			for _, name := range lostNames {
				d.processes[name].Kill()
			}

			output := d.runWithExecutable(releasedExecutable,
				"recover", "--config", d.getNodePath("metadata-1"), "--accept-data-loss")
			require.NotZero(t, output.ExitCode)
			assert.Contains(t, output.Stderr, "run recover of v0.6.0")
			d.startNodes(lostNames...)
			require.Zero(t, d.waitUntilHealthy().UnconfirmedRecoveryShardCount)
			require.False(t, d.fetchView().HasRecoveryAfter(0))
		})
	}
}

// TestUpgradeFromUnsupportedReleaseNeedsFullStop requires an error with the upgrade step for each pair of processes
// of v0.3.0 and this release, and then follows that step.
func TestUpgradeFromUnsupportedReleaseNeedsFullStop(t *testing.T) {
	unsupportedExecutable := buildRelease(t, unsupportedCommit)
	d := newDeploymentOf(t, unsupportedExecutable)
	gatewayName := d.addServer(config.RoleGateway, 1)
	d.runInit()
	d.startNodes(d.listNames("")...)
	d.waitUntilHealthy()
	verifyObject := d.putRandomObject()

	d.executable = testcluster.Executable
	assert.Contains(t, d.run("ls", bucketName).Stderr, protocol.UpgradeAdvice)
	d.processes["metadata-1"].Stop()
	d.launchNodes("metadata-1")
	d.waitForLog("metadata-1", protocol.UpgradeAdvice)
	assert.NotZero(t, d.runWithExecutable(unsupportedExecutable, "status", "--wait", "5s").ExitCode)

	d.stopAllNodes()
	lateNames := []string{"metadata-3", "storage-4", gatewayName}
	isLate := func(name string) bool { return slices.Contains(lateNames, name) }
	d.startNodes(slices.DeleteFunc(d.listNames(""), isLate)...)
	d.waitUntil(func(t *assert.CollectT) { assert.Equal(t, protocol.MinRevision, d.getRevision()) })
	assert.Contains(t, d.runWithExecutable(unsupportedExecutable, "ls", bucketName).Stderr, "upgrade the client")
	for _, name := range lateNames {
		d.executable = unsupportedExecutable
		d.launchNodes(name)
		d.waitForLog(name, protocol.UpgradeAdvice)
		d.executable = testcluster.Executable
		d.restartNode(name)
	}
	d.waitUntilHealthy()
	d.waitUntil(func(t *assert.CollectT) { assert.Equal(t, protocol.LatestRevision, d.getRevision()) })
	verifyObject()
}

// putRandomObject creates the bucket and a striped object with the command, and returns a check of its content.
func (d *deployment) putRandomObject() (verifyObject func()) {
	d.runSuccessfully("bucket", "create", bucketName)
	content := newRandomContent(1 << 20)
	require.NoError(d.t, os.WriteFile(d.joinPath("content"), content, 0o600))
	d.runSuccessfully("put", d.joinPath("content"), bucketName+"/reads")
	return func() {
		d.runSuccessfully("get", bucketName+"/reads", d.joinPath("downloaded"))
		downloaded, err := os.ReadFile(d.joinPath("downloaded"))
		require.NoError(d.t, err)
		require.Equal(d.t, content, downloaded)
	}
}
