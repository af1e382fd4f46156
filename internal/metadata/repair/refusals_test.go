package repair_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// storeReserveBytes is the part of a small disk that a store does not use for fragments.
const storeReserveBytes = 2 << 20

// fixedUsageFS reports the usage that getUsage returns, whatever it stores.
type fixedUsageFS struct {
	*filesystem.Memory
	getUsage func() vfs.DiskUsage
}

func (f fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return f.getUsage(), nil }

// fullRack describes three racks. The picker prefers the two small disks of "old" for a stripe that has none of them.
type fullRack struct{ freeBytes atomic.Uint64 }

func (r *fullRack) configureCluster(options *simcluster.Options) {
	racks := slices.Concat([]string{"old", "old"}, slices.Repeat([]string{"middle"}, 5), []string{"new", "new"})
	getRack := func(name string) string { return racks[name[len(name)-1]-'1'] }
	options.StorageCount = len(racks)
	options.ConfigureServer = func(server *config.Server) {
		if server.Role == config.RoleStorage {
			server.Rack = getRack(server.Name)
		}
	}
	options.ConfigureEnvironment = func(name string, environment *node.Environment) {
		if !strings.HasPrefix(name, config.RoleStorage) {
			return
		}
		environment.FS = fixedUsageFS{Memory: environment.FS.(*filesystem.Memory), getUsage: func() vfs.DiskUsage {
			return map[string]vfs.DiskUsage{
				"old":    {TotalBytes: 5 << 20, AvailBytes: storeReserveBytes + r.freeBytes.Load()},
				"middle": {TotalBytes: 256 << 20, AvailBytes: 256 << 20},
				"new":    {TotalBytes: 1 << 30, AvailBytes: 1 << 30},
			}[getRack(name)]
		}}
	}
}

// runBesideFullRack runs test after the old rack has filled up by a step that is too small for the map.
func runBesideFullRack(t *testing.T, test func(*testing.T, *fixture)) {
	const recordedFreeBytes = 260 << 10
	var rack fullRack
	rack.freeBytes.Store(recordedFreeBytes)
	runWithCluster(t, rack.configureCluster, func(t *testing.T, f *fixture) {
		// Moves off the old rack would change its stored bytes, and with them its free space in the map.
		for key := range f.objects {
			_, err := f.store.Delete(t.Context(), bucket, key, client.DeleteOptions{})
			require.NoError(t, err)
		}
		clear(f.objects)
		time.Sleep(3 * readLease)
		rack.freeBytes.Store(8 << 10)
		time.Sleep(15 * time.Second)
		f.putObjects("object", objectCount)
		view, err := f.router.Refresh(t.Context())
		require.NoError(t, err)
		for _, disk := range view.Disks() {
			if view.Node(disk.NodeId).Rack == "old" {
				require.EqualValues(t, recordedFreeBytes, disk.FreeBytes)
			}
		}
		test(t, f)
	})
}

func TestRepairAvoidsDisksThatRefuse(t *testing.T) {
	runBesideFullRack(t, func(_ *testing.T, f *fixture) {
		f.getStorageNode(3).Kill()
		f.waitUntilRepaired(3 * repairDelay)
		f.requireReadable()
	})
}

func TestDrainAvoidsDisksThatRefuse(t *testing.T) {
	runBesideFullRack(t, func(t *testing.T, f *fixture) {
		require.NoError(t, admin.DrainNode(t.Context(), f.router, "storage-3"))
		time.Sleep(3 * repairDelay)
		view, err := f.router.Refresh(t.Context())
		require.NoError(t, err)
		require.Nil(t, view.NodeByName("storage-3"), "the drained server must have been removed")
		f.requireReadable()
	})
}

func TestRebalancingAvoidsDisksThatRefuse(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 1
		options.Settings.ReplicaCount = 1
		options.ConfigureEnvironment = func(name string, environment *node.Environment) {
			usage := vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: 32 << 20}
			if name == "storage-9" {
				usage.AvailBytes = storeReserveBytes
			}
			if strings.HasPrefix(name, config.RoleStorage) {
				getUsage := func() vfs.DiskUsage { return usage }
				environment.FS = fixedUsageFS{Memory: environment.FS.(*filesystem.Memory), getUsage: getUsage}
			}
		}
	}
	runWithCluster(t, configure, func(t *testing.T, f *fixture) {
		const cycleCount, burstMoveCount = 4, 32
		f.putObjects("more", 4*objectCount)
		time.Sleep(2 * repairDelay)
		f.AddNode(config.RoleStorage)
		time.Sleep(cycleCount * repairDelay)
		failedCount := f.sumRepairMetric("failed_rebuilds")
		require.Positive(t, failedCount)
		// A cycle starts about one burst of moves before the first refusal arrives. It has three bursts to move.
		require.Less(t, failedCount, 2*cycleCount*burstMoveCount)
	})
}
