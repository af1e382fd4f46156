package operations

import (
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const exitUnavailable = 6

func TestLostMajorityReturns(t *testing.T) {
	d, load := deploy(t)
	load.stop()
	d.processes["metadata-1"].Kill()
	d.processes["metadata-2"].Kill()
	require.Equal(t, exitUnavailable, d.run("stat", bucketName+"/key-0", "--request-timeout", "2s").ExitCode)
	d.startNodes("metadata-1", "metadata-2")
	load.resume()
	d.waitUntilHealthy()
	load.finish()
}

func TestRecoverFromLostMajority(t *testing.T) {
	d, load := deploy(t)
	load.stop()
	// The survivor has caught up, so this recovery must lose nothing.
	d.waitUntilHealthy()
	d.destroyNodes("metadata-1", "metadata-2")
	recoverCommand := []string{"recover", "--config", d.getNodePath("metadata-3"), "--accept-data-loss"}
	require.Contains(t, d.run(recoverCommand...).Stderr, "locked by another process")
	d.processes["metadata-3"].Kill()
	require.Contains(t, d.run(recoverCommand[:3]...).Stderr, "LOST")

	require.Contains(t, d.runSuccessfully(recoverCommand...), "LOST")
	d.startNodes("metadata-3")
	d.startNodes("metadata-1", "metadata-2")
	d.waitUntilHealthy()
	load.finish()

	// The groups have three voters again.
	d.destroyNodes("metadata-3")
	load.resume()
	d.startNodes("metadata-3")
	d.waitUntilHealthy()
	load.finish()
}

func TestRecoverFromOldCopy(t *testing.T) { runRecoveryFromOldCopy(newDeployment(t)) }

// runRecoveryFromOldCopy follows the numbered steps of "A metadata majority is lost" in docs/operations.md.
// d.executable runs the cluster until the loss, and the present binary afterwards.
func runRecoveryFromOldCopy(d *deployment) {
	t := d.t
	d.addServer(config.RoleGateway, 1)
	d.runInit()
	d.startNodes(d.listNames("")...)
	d.waitUntilHealthy()
	d.runSuccessfully("settings", "--stage-timeout", "5s")
	load := d.startLoad()
	load.stop()
	require.NoError(t, os.WriteFile(d.joinPath("content"), testutil.GenerateBytes(100_000), 0o600))
	d.runSuccessfully("put", d.joinPath("content"), bucketName+"/deleted")
	d.waitUntilHealthy()
	d.processes["metadata-1"].Stop()
	require.NoError(t, os.CopyFS(d.joinPath("copy"), os.DirFS(d.getServer("metadata-1").DataDirectory)))
	d.startNodes("metadata-1")

	// The copy lacks a delete, a put, two new servers and two drains.
	d.runSuccessfully("rm", bucketName+"/deleted")
	d.runSuccessfully("put", d.joinPath("content"), bucketName+"/lost")
	addedNames := []string{d.addServer(config.RoleStorage, 5), d.addServer(config.RoleStorage, 6)}
	d.runInit()
	d.startNodes(addedNames...)
	d.retireNode("storage-1")
	d.retireNode("storage-2")
	if d.executable != testcluster.Executable {
		d.executable = testcluster.Executable
		for _, name := range d.listNames(config.RoleStorage) {
			d.restartNode(name)
		}
	}

	// Steps 1 to 4.
	d.processes["gateway-1"].Stop()
	d.destroyNodes(d.listNames(config.RoleMetadata)...)
	require.NoError(t, os.Mkdir(d.getServer("metadata-3").DataDirectory, 0o700))
	d.runSuccessfully("recover", "--config", d.getNodePath("metadata-3"), "--accept-data-loss", d.joinPath("copy"))
	d.startNodes("metadata-3", "metadata-1", "metadata-2")
	// Step 5.
	d.waitUntil(func(t *assert.CollectT) { assert.Contains(t, d.run("status").Stdout, "; 0 are searching") })
	require.Contains(t, d.run("confirm-recovery").Stderr, "the recovery is incomplete")
	// Step 6.
	output := d.run("fsck").Stdout
	require.Contains(t, output, "unreadable: "+bucketName+"/deleted")
	require.Contains(t, output, " 1 unreadable objects")
	d.runSuccessfully("rm", bucketName+"/deleted")
	d.runSuccessfully("drain", "node", "storage-1")
	d.runSuccessfully("drain", "node", "storage-2")
	// Steps 7 and 8.
	d.startNodes("gateway-1")
	require.NotZero(t, d.waitUntilHealthy().UnconfirmedRecoveryShardCount)
	require.NotZero(t, decodeOutput[admin.CheckResult](d, "fsck").OrphanFragmentCount)
	d.runSuccessfully("confirm-recovery")

	d.waitUntil(func(t *assert.CollectT) {
		assert.Zero(t, decodeOutput[admin.CheckResult](d, "fsck").OrphanFragmentCount)
	})
	require.NotContains(t, d.runSuccessfully("status"), "recovery:")
	load.finish()
}

func TestStorageServersRefuseAClusterThatFormedAgain(t *testing.T) {
	d, load := deploy(t)
	load.stop()
	metadataNames := d.listNames(config.RoleMetadata)
	for _, name := range metadataNames {
		d.processes[name].Kill()
	}
	for _, name := range metadataNames {
		require.NoError(t, os.Rename(d.getServer(name).DataDirectory, d.joinPath(name)))
	}
	d.startNodes(metadataNames...)

	// Two storage servers keep running, one restarts, and one also loses its cached map.
	d.processes["storage-1"].Stop()
	d.destroyNodes("storage-2")
	d.launchNodes("storage-1", "storage-2")
	for _, name := range []string{"storage-1", "storage-2"} {
		d.waitForLog(name, "the metadata servers have lost their state")
		statusCode, _ := d.fetchURL(d.getServer(name).HTTPAddress, "/readyz")
		require.Equal(t, http.StatusServiceUnavailable, statusCode)
	}
	require.Len(t, decodeOutput[admin.Status](d, "status").Nodes, len(metadataNames))

	d.destroyNodes(append(metadataNames, "storage-2")...)
	for _, name := range metadataNames {
		require.NoError(t, os.Rename(d.joinPath(name), d.getServer(name).DataDirectory))
	}
	d.startNodes(metadataNames...)
	d.destroyNodes(d.listNames(config.RoleStorage)...)
	d.startNodes(d.listNames(config.RoleStorage)...)
	d.waitUntilHealthy()
	load.finish()
}
