package metadata_test

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const (
	firstDiskPath  = simcluster.DataDirectory + "/disk-1"
	secondDiskPath = simcluster.DataDirectory + "/disk-2"
)

func configureTwoDisks(options *simcluster.Options) {
	options.StorageCount = 8
	options.ConfigureServer = func(server *config.Server) {
		if server.Role == config.RoleStorage {
			server.Disks = []string{firstDiskPath, secondDiskPath}
		}
	}
}

// getDiskStatus returns the newest disk at a path.
func (f *fixture) getDiskStatus(nodeName, path string) (found admin.DiskStatus) {
	status, err := f.GetStatus()
	require.NoError(f.t, err)
	for _, node := range status.Nodes {
		for _, disk := range node.Disks {
			// A replaced disk is listed beside its successor until the stripes are counted and complete.
			isPredecessor := (disk.State == "replaced") && (found.Path == path)
			if (node.Name == nodeName) && (disk.Path == path) && !isPredecessor {
				found = disk
			}
		}
	}
	require.Equal(f.t, path, found.Path)
	return found
}

func TestFrozenDiskDelaysNoRepairAndNoRead(t *testing.T) {
	runSimulation(t, configureTwoDisks, func(t *testing.T, f *fixture) {
		f.putFullStripes("before-", 40)
		thawed := make(chan struct{})
		thaw := sync.OnceFunc(func() { close(thawed) })
		defer thaw()
		f.GetNode("storage-1").GetFileSystem().SetFaultHook(func(operation filesystem.Operation, path string) error {
			// Simulated time stops while a goroutine waits for one of Pebble's mutexes.
			isFrozen := strings.HasPrefix(path, firstDiskPath) && !strings.Contains(path, "/index")
			if isFrozen && (operation != filesystem.OperationRead) {
				<-thawed
			}
			return nil
		})
		f.restartOn(f.GetNode("storage-2"), filesystem.NewMemory())
		f.requireContents()
		f.putFullStripes("during-", 10)
		time.Sleep(15 * time.Second)
		frozen := f.getDiskStatus("storage-1", firstDiskPath)
		require.True(t, frozen.IsOffline)
		require.Equal(t, "active", frozen.State)
		require.Contains(t, frozen.OfflineReason, "hung")

		// Only a complete repair leaves every stripe with k fragments. The frozen disk has some of them.
		stopped := []*simcluster.Node{f.GetNode("storage-3"), f.GetNode("storage-4")}
		for _, node := range stopped {
			node.Kill()
		}
		f.requireContents()
		f.startNodes(stopped...)
		thaw()
		f.requireHealthWithin(30 * time.Second)
	})
}

func TestDiskChangesReopenNoOtherDisk(t *testing.T) {
	runSimulation(t, configureTwoDisks, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 20)
		node := f.GetNode("storage-1")
		memory := node.GetFileSystem()
		requireDisk := func(path string, expectedOpenCount uint64) protocol.DiskID {
			t.Helper()
			time.Sleep(10 * time.Second)
			disk := f.getDiskStatus("storage-1", path)
			require.False(t, disk.IsOffline, disk.OfflineReason)
			require.Equal(t, expectedOpenCount, f.refreshView().Disk(disk.ID).OpenCount)
			return disk.ID
		}
		originalID := requireDisk(firstDiskPath, 1)

		// The slot formats a new store. The original may have been rolled back when it returns.
		require.NoError(t, memory.Rename(firstDiskPath, "/original"))
		require.NotEqual(t, originalID, requireDisk(firstDiskPath, 1))
		require.NoError(t, memory.Rename("/original", firstDiskPath))
		require.Equal(t, originalID, requireDisk(firstDiskPath, 2))

		// The refusal of another node's disk does not affect the disk that is added with it.
		for _, path := range []string{"/added", "/foreign"} {
			require.NoError(t, filesystem.CreateDirectory(memory, path))
		}
		otherMemory := f.GetNode("storage-2").GetFileSystem()
		require.NoError(t, vfs.CopyAcrossFS(otherMemory, firstDiskPath+"/FORMAT", memory, "/foreign/FORMAT"))
		reloaded := node.Config
		reloaded.Disks = []string{firstDiskPath, secondDiskPath, "/foreign", "/added"}
		require.NoError(t, node.GetRunning().Reload(reloaded))
		requireDisk("/added", 1)
		f.WaitUntil(10*time.Second, func() error {
			reason := f.getDiskStatus("storage-1", "/foreign").OfflineReason
			if !strings.Contains(reason, `belongs to node "storage-2"`) {
				return fmt.Errorf("the offline reason is %q", reason)
			}
			return nil
		})
		requireDisk(secondDiskPath, 1)
		f.requireContents()
	})
}

func TestServerStartsWithAnotherNodesDisk(t *testing.T) {
	runSimulation(t, configureTwoDisks, func(t *testing.T, f *fixture) {
		node := f.GetNode("storage-1")
		node.Kill()
		otherMemory := f.GetNode("storage-2").GetFileSystem().Clone()
		_, err := vfs.Clone(otherMemory, node.GetFileSystem(), firstDiskPath, "/foreign")
		require.NoError(t, err)
		node.Config.Disks = []string{"/foreign", firstDiskPath, secondDiskPath}
		require.NoError(t, node.Start())
		time.Sleep(20 * time.Second)
		require.Contains(t, f.getDiskStatus("storage-1", "/foreign").OfflineReason, `belongs to node "storage-2"`)
		require.False(t, f.getDiskStatus("storage-1", firstDiskPath).IsOffline)
		require.False(t, f.getDiskStatus("storage-1", secondDiskPath).IsOffline)
		require.False(t, f.getDiskStatus("storage-2", firstDiskPath).IsOffline)
	})
}

func TestReadOnlyDiskIsASourceOfItsOwnRepair(t *testing.T) {
	runSimulation(t, configureTwoDisks, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 40)
		memory := f.GetNode("storage-1").GetFileSystem()
		memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
			if strings.HasPrefix(path, firstDiskPath) && (operation != filesystem.OperationRead) {
				return syscall.EROFS
			}
			return nil
		})
		time.Sleep(15 * time.Second)
		require.Contains(t, f.getDiskStatus("storage-1", firstDiskPath).OfflineReason, "read-only file system")
		f.GetNode("storage-2").Kill()
		f.GetNode("storage-3").Kill()
		f.requireContents()

		// Only a complete repair, also of the read-only disk, leaves every stripe with k fragments.
		time.Sleep(f.refreshView().Settings().RepairDelay() + time.Minute)
		memory.SetFaultHook(nil)
		require.NoError(t, memory.RemoveAll(firstDiskPath))
		f.GetNode("storage-4").Kill()
		f.GetNode("storage-5").Kill()
		time.Sleep(5 * time.Second)
		f.requireContents()
	})
}
