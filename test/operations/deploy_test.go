package operations

import (
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

func TestDeployWithOneCommandPerMachine(t *testing.T) {
	d := newDeployment(t)
	d.getServer(d.addServer(config.RoleGateway, 1)).Machine = "storage-1"
	d.runInit()
	for _, machine := range append(d.listNames(config.RoleMetadata), d.listNames(config.RoleStorage)...) {
		d.launchProcess(
			"start-"+machine, "start", d.joinPath("cluster"), "--machine", machine, "--log-dir", d.joinPath("logs"),
		)
	}
	d.waitUntilReady(d.listNames("")...)
	require.Len(t, d.waitUntilHealthy().Nodes, 8)
	load := d.startLoad()

	d.processes["start-storage-1"].Signal(syscall.SIGHUP)
	d.waitUntil(func(t *assert.CollectT) { assert.Contains(t, d.readLog("storage-1"), "reloaded") })
	require.False(t, d.processes["start-storage-1"].HasExited())

	for name, metricPrefix := range map[string]string{
		"metadata-1": "cpstore_metadata_", "storage-1": "cpstore_storage_", "gateway-1": "cpstore_",
	} {
		address := d.getServer(name).HTTPAddress
		statusCode, _ := d.fetchURL(address, "/healthz")
		require.Equal(t, http.StatusOK, statusCode, name)
		statusCode, metrics := d.fetchURL(address, "/metrics")
		require.Equal(t, http.StatusOK, statusCode, name)
		require.Contains(t, metrics, "\n"+metricPrefix, name)
	}
	load.finish()
}

func TestGatewayLogsTheWriteIDOfAFailedPut(t *testing.T) {
	d, load := deploy(t)
	name := d.addServer(config.RoleGateway, 1)
	d.runInit()
	d.launchProcess(name, "node", "--config", d.getNodePath(name), "--log-level", "debug")
	d.waitUntilReady(name)

	request, err := http.NewRequest(
		http.MethodPut, "https://"+d.getServer(name).Address+"/"+bucketName+"/key-0", strings.NewReader("refused"),
	)
	require.NoError(t, err)
	writeID := client.NewWriteID().String()
	request.Header.Set("If-None-Match", "*")
	request.Header.Set("X-Cpstore-Write-Id", writeID)
	credential, err := config.LoadClient(d.getClientPath())
	require.NoError(t, err)
	sigv4.NewSigner(
		credential.AccessKey, credential.SecretKey, "us-east-1",
	).Sign(request, sigv4.UnsignedPayload, time.Now())
	response, err := d.newHTTPClient().Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusPreconditionFailed, response.StatusCode)
	d.waitForLog(name, "write_id="+writeID)
	load.finish()
}

func TestGrow(t *testing.T) {
	d, load := deploy(t)
	names := []string{
		d.addServer(config.RoleStorage, 5), d.addServer(config.RoleMetadata, 4), d.addServer(config.RoleGateway, 1),
	}
	d.addDisk("storage-1")
	d.runInit()
	d.startNodes(names...)
	d.restartNode("storage-1")
	d.waitUntilHealthy()

	d.waitUntil(func(t *assert.CollectT) {
		assert.Positive(t, d.getNodeStatus("metadata-4").ReplicaCount)
		assert.Positive(t, d.getNodeStatus("storage-5").Disks[0].FragmentCount)
		assert.Positive(t, d.getNodeStatus("storage-1").Disks[1].FragmentCount)
	})
	statusCode, body := d.fetchURL(d.getServer("gateway-1").Address, "/"+bucketName)
	require.Equal(t, http.StatusForbidden, statusCode, body)
	load.finish()
}

func TestChangeAddresses(t *testing.T) {
	d, load := deploy(t)
	for _, name := range append(d.listNames(config.RoleMetadata), "storage-1") {
		address := d.allocateAddress()
		d.getServer(name).Address = address
		d.runInit()
		d.restartNode(name)
		d.waitUntilHealthy()
		require.Equal(t, address, d.getNodeStatus(name).Address)
	}

	// No address that the cluster formed with is left, and an emptied server must still rejoin.
	d.destroyNodes("metadata-1")
	d.startNodes("metadata-1")
	d.waitUntilHealthy()
	load.finish()
}

func (d *deployment) restartInTurn() {
	for _, name := range d.listNames("") {
		d.restartNode(name)
		d.waitUntilHealthy()
	}
}

func TestRollingRestart(t *testing.T) {
	d, load := deploy(t)
	d.restartInTurn()
	load.finish()
}

func TestRotateAccessKeys(t *testing.T) {
	d, load := deploy(t)
	oldPath := d.joinPath("old.toml")
	newPath := d.joinPath("new.toml")
	oldKey := decodeOutput[admin.Key](d, "key", "create", "pipeline", "--read", bucketName, "--output", oldPath)
	d.runSuccessfully("ls", bucketName, "--config", oldPath)
	d.runSuccessfully("key", "create", "pipeline", "--read", bucketName, "--output", newPath)
	d.runSuccessfully("key", "revoke", oldKey.ID)
	d.requireRefused(oldPath)
	d.runSuccessfully("ls", bucketName, "--config", newPath)

	firstPath := d.copyClientFile("first.toml")
	firstAdmin, err := config.LoadClient(firstPath)
	require.NoError(t, err)
	d.runSuccessfully("key", "create", "admin-2", "--admin", "--output", d.getClientPath())
	load.stop()
	load.resume()
	d.runSuccessfully("key", "revoke", firstAdmin.AccessKey)

	// The genesis in the metadata servers' files still holds the first key; neither init nor an empty server restores
	// it.
	d.runInit()
	d.destroyNodes("metadata-1")
	d.startNodes("metadata-1")
	d.waitUntilHealthy()
	d.requireRefused(firstPath)
	load.finish()
}

func TestRotateNodeSecretAndAuthority(t *testing.T) {
	d, load := deploy(t)
	oldClientPath := d.copyClientFile("old.toml")
	oldNode, err := config.LoadNode(d.getNodePath("storage-1"))
	require.NoError(t, err)
	for _, step := range []string{"add", "switch", "retire"} {
		d.runInit("--rotate", step)
		d.restartInTurn()
		if step == "add" {
			load.stop()
			load.resume()
		}
	}

	output := d.run("status", "--config", oldClientPath, "--request-timeout", "2s")
	require.NotZero(t, output.ExitCode)
	require.Contains(t, output.Stderr, "certificate")

	oldSecretConfig, err := config.LoadClient(d.getClientPath())
	require.NoError(t, err)
	oldSecretConfig.AccessKey = oldNode.GetClientConfig().AccessKey
	oldSecretConfig.SecretKey = oldNode.NodeSecrets[0]
	require.NoError(t, config.WriteFile(oldClientPath, oldSecretConfig))
	d.requireRefused(oldClientPath)
	load.finish()
}

func (d *deployment) copyClientFile(name string) string {
	contents, err := os.ReadFile(d.getClientPath())
	require.NoError(d.t, err)
	require.NoError(d.t, os.WriteFile(d.joinPath(name), contents, 0o600))
	return d.joinPath(name)
}

// requireRefused waits until the cluster refuses the credential of a client configuration.
func (d *deployment) requireRefused(path string) {
	d.t.Helper()
	d.waitUntil(func(t *assert.CollectT) {
		assert.Contains(t, d.run("ls", bucketName, "--config", path).Stderr, "authentication failed")
	})
}
