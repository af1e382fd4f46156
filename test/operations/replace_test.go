package operations

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
)

func TestReplaceFailedDisk(t *testing.T) {
	d, load := deploy(t)
	oldDiskID := d.getNodeStatus("storage-1").Disks[0].ID
	path := d.getServer("storage-1").Disks[0]
	d.processes["storage-1"].Stop()
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, os.Mkdir(path, 0o700))
	d.startNodes("storage-1")
	d.waitUntilHealthy()

	disks := d.getNodeStatus("storage-1").Disks
	require.Len(t, disks, 1)
	require.NotEqual(t, oldDiskID, disks[0].ID)
	load.finish()
}

func TestUnmountedDiskStaysOfflineAndCanBeDrained(t *testing.T) {
	d, load := deploy(t)
	d.addDisk("storage-1")
	d.runInit()
	path := d.getServer("storage-1").Disks[0]
	diskID := d.getNodeStatus("storage-1").Disks[0].ID

	d.processes["storage-1"].Stop()
	require.NoError(t, os.Rename(path, d.joinPath("unmounted")))
	d.startNodes("storage-1")
	d.waitUntil(func(t *assert.CollectT) { assert.True(t, d.getNodeStatus("storage-1").Disks[0].IsOffline) })
	require.NoDirExists(t, path)
	require.Contains(t, d.readLog("storage-1"), "mount the disk")
	output := d.run("status", "--wait", "3s")
	require.Equal(t, 1, output.ExitCode)
	require.Contains(t, output.Stderr, "1 offline disks")

	require.NoError(t, os.Rename(d.joinPath("unmounted"), path))
	d.restartNode("storage-1")
	d.waitUntilHealthy()
	disks := d.getNodeStatus("storage-1").Disks
	require.Len(t, disks, 2)
	require.Equal(t, diskID, disks[0].ID)

	d.runSuccessfully("drain", "disk", fmt.Sprint(diskID))
	d.waitUntilHealthy()
	d.getServer("storage-1").Disks = d.getServer("storage-1").Disks[1:]
	d.runInit()
	d.restartNode("storage-1")
	require.Len(t, d.getNodeStatus("storage-1").Disks, 1)
	load.finish()
}

func TestReplaceServersUnderNewNames(t *testing.T) {
	d, load := deploy(t)
	names := []string{
		d.addServer(config.RoleStorage, 5), d.addServer(config.RoleStorage, 6), d.addServer(config.RoleMetadata, 4),
		d.addServer(config.RoleGateway, 1),
	}
	d.runInit()
	d.startNodes(names...)
	for _, name := range []string{"storage-1", "metadata-1", "gateway-1"} {
		d.retireNode(name)
	}
	// A server that is dead is drained in the same way.
	d.destroyNodes("storage-2")
	d.retireNode("storage-2")
	load.finish()
}

func TestReplaceServersUnderTheirOldNames(t *testing.T) {
	d, load := deploy(t)
	d.destroyNodes("storage-1", "metadata-2")
	path := d.getServer("storage-1").Disks[0]
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, os.Mkdir(path, 0o700))
	d.startNodes("storage-1", "metadata-2")
	d.waitUntilHealthy()
	load.finish()
}

func TestDirectoryOfAnotherClusterIsRefused(t *testing.T) {
	d, load := deploy(t)
	load.stop()
	d.runSuccessfully("init", d.joinPath("inventory.toml"), d.joinPath("other"))
	requireRefusal := func(name string) {
		d.processes[name].Stop()
		output := d.run("node", "--config", d.joinPath("other", "nodes", name+".toml"))
		require.Equal(t, 1, output.ExitCode)
		require.Contains(t, output.Stderr, "belongs to cluster")
	}
	requireRefusal("metadata-1")
	requireRefusal("storage-1")
	// The disk names its cluster too.
	d.destroyNodes("storage-1")
	requireRefusal("storage-1")

	d.destroyNodes("storage-1")
	d.startNodes("metadata-1", "storage-1")
	d.waitUntilHealthy()
	load.finish()
}
