package operations

import (
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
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
	for _, name := range []string{"storage-1", "storage-2"} {
		// The previous process may have logged the same refusal.
		require.NoError(t, os.Remove(d.joinPath("logs", name+".log")))
		d.launchNodes(name)
		d.waitForLog(name, "the metadata servers have lost their state")
		// The HTTP listener may start after that log line.
		var statusCode int
		d.waitUntil(func(t *assert.CollectT) {
			statusCode, _ = d.fetchURL(d.getServer(name).HTTPAddress, "/readyz")
			assert.NotZero(t, statusCode)
		})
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
