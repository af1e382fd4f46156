package repair_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const (
	flashPath = simcluster.DataDirectory + "/flash"
	// largeObjectBytes gives fragments of 512 KiB.
	largeObjectBytes = 2 << 20
	// flashBytes includes the store's reserve of 2 MiB, so flash is 70% used by 115 fragments of small objects.
	flashBytes, hardDiskBytes = 9 << 20, 256 << 20
)

// tieredServers gives each storage server flash and two hard disks, each with a capacity of its own.
type tieredServers struct {
	// isFull[class] makes the disks of a class report no free space.
	isFull [3]atomic.Bool
	// flashOnlyNames lists the servers without hard disks.
	flashOnlyNames []string
	// otherFlashBytes is the space that other files use on flash, by server name.
	otherFlashBytes map[string]uint64
}

func (s *tieredServers) configureCluster(options *simcluster.Options) {
	options.ConfigureServer = func(server *config.Server) {
		if server.Role != config.RoleStorage {
			return
		}
		server.Disks = []string{flashPath}
		server.DiskClasses = map[string]string{flashPath: "flash"}
		for _, path := range []string{simcluster.DataDirectory + "/hdd-1", simcluster.DataDirectory + "/hdd-2"} {
			if !slices.Contains(s.flashOnlyNames, server.Name) {
				server.Disks = append(server.Disks, path)
				server.DiskClasses[path] = "hdd"
			}
		}
	}
	options.ConfigureEnvironment = func(name string, environment *node.Environment) {
		if strings.HasPrefix(name, config.RoleStorage) {
			environment.FS = tieredFS{Memory: environment.FS.(*filesystem.Memory), servers: s, serverName: name}
		}
	}
}

type tieredFS struct {
	*filesystem.Memory
	servers    *tieredServers
	serverName string
}

func (f tieredFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: hardDiskBytes}
	class := placement.HardDisk
	usedBytes := uint64(f.GetAllocatedBytes(path))
	if path == flashPath {
		usedBytes += f.servers.otherFlashBytes[f.serverName]
		usage.TotalBytes = flashBytes
		class = placement.Flash
	}
	if !f.servers.isFull[class].Load() {
		usage.AvailBytes = usage.TotalBytes - min(usedBytes, usage.TotalBytes)
	}
	return usage, nil
}

// listDisks returns the disks of an object's first stripe.
func (f *fixture) listDisks(key string) (disks []*protocol.Disk) {
	for _, diskID := range f.lookUpStripe(key).DiskIds {
		disks = append(disks, f.router.View().Disk(diskID))
	}
	return disks
}

func (f *fixture) requireClass(key string, expected protocol.DiskClass) {
	f.t.Helper()
	for _, disk := range f.listDisks(key) {
		require.Equal(f.t, expected, disk.Class, "disk %d of %s", disk.Id, key)
	}
}

func TestFragmentsUseTheClassOfTheirSizeAndSpillOver(t *testing.T) {
	var servers tieredServers
	runWithCluster(t, servers.configureCluster, func(t *testing.T, f *fixture) {
		f.requireClass("object-39", placement.Flash)
		status, err := f.GetStatus()
		require.NoError(t, err)
		require.EqualValues(t, 8*flashBytes, status.Capacity.FlashTotalBytes)
		require.Equal(t, "flash", status.Nodes[len(status.Nodes)-1].Disks[0].Class)
		// The map shows the full disks only after the put.
		servers.isFull[placement.HardDisk].Store(true)
		startedAt := time.Now()
		f.putObject("large-spilled", largeObjectBytes)
		// One refused commit of a hard disk takes 2 ms, so the put has tried no second one.
		require.Less(t, time.Since(startedAt), 4*time.Millisecond)
		f.requireClass("large-spilled", placement.Flash)
		servers.isFull[placement.HardDisk].Store(false)
		time.Sleep(time.Minute)
		f.putObject("large", largeObjectBytes)
		f.requireClass("large", placement.HardDisk)
		// This is three times what flash holds, in less time than a move takes.
		f.putObjects("burst", 800)
		f.requireClass("burst-799", placement.HardDisk)
		f.requireReadable()
	})
}

func TestOldestObjectsMoveToHardDisksOfTheSameServers(t *testing.T) {
	configure := func(options *simcluster.Options) {
		new(tieredServers).configureCluster(options)
		// Rebalancing waits for repair_delay, and would move fragments between servers.
		options.Settings.RepairDelay.Duration = time.Hour
		options.Settings.StageTimeout.Duration = 30 * time.Second
	}
	runWithCluster(t, configure, func(t *testing.T, f *fixture) {
		time.Sleep(2 * time.Minute)
		f.requireClass("object-0", placement.Flash)
		flashDisks := f.listDisks("object-0")
		f.flipBit("object-0")
		for batchIndex := range 20 {
			f.putObjects(fmt.Sprint("batch-", batchIndex), 10)
			f.requireClass(fmt.Sprintf("batch-%d-9", batchIndex), placement.Flash)
			time.Sleep(20 * time.Second)
		}
		time.Sleep(2 * time.Minute)
		f.requireClass("batch-1-0", placement.HardDisk)
		f.requireClass("batch-16-0", placement.Flash)
		f.requireClass("object-0", placement.HardDisk)
		// Repair may have moved the corrupt first fragment.
		for index, disk := range f.listDisks("object-0")[1:] {
			require.Equal(t, flashDisks[index+1].NodeId, disk.NodeId)
		}
		f.requireReadable()
		require.Zero(t, f.checkCluster(true).DegradedStripeCount)
		// Single stripes still move, and their sources are orphans for a few seconds after their lease.
		f.WaitUntil(15*time.Second, func() error {
			orphanCount := f.checkCluster(false).OrphanFragmentCount
			if orphanCount > 0 {
				return fmt.Errorf("%d fragments are orphans", orphanCount)
			}
			return nil
		})
	})
}

func TestServerWithoutHardDisksMovesFragmentsToOtherServers(t *testing.T) {
	servers := tieredServers{flashOnlyNames: []string{"storage-1", "storage-2"}}
	runWithCluster(t, servers.configureCluster, func(t *testing.T, f *fixture) {
		servers.isFull[placement.Flash].Store(true)
		time.Sleep(3 * time.Minute)
		for index := range objectCount {
			var diskIDs []protocol.DiskID
			for _, disk := range f.listDisks(fmt.Sprint("object-", index)) {
				require.Equal(t, placement.HardDisk, disk.Class)
				diskIDs = append(diskIDs, disk.Id)
			}
			require.NoError(t, placement.ValidateStripe(f.router.View(), diskIDs))
		}
		f.requireReadable()
	})
}

func TestRepairAndRebalancingKeepTheClass(t *testing.T) {
	runWithCluster(t, new(tieredServers).configureCluster, func(t *testing.T, f *fixture) {
		for index := range 20 {
			f.putObject(fmt.Sprint("large-", index), largeObjectBytes)
		}
		f.getStorageNode(1).Kill()
		f.waitUntilRepaired(3 * repairDelay)
		f.AddNode(config.RoleStorage)
		time.Sleep(3 * repairDelay)
		addedClasses := map[protocol.DiskClass]bool{}
		for key, content := range f.objects {
			f.requireClass(key, placement.ChooseClass(len(content)/4))
			for _, disk := range f.listDisks(key) {
				if f.router.View().Node(disk.NodeId).Name == "storage-9" {
					addedClasses[disk.Class] = true
				}
			}
		}
		require.Len(t, addedClasses, 2)
		f.requireReadable()
	})
}

// Flash that also holds the hard disks' indexes has few fragments, but no room for more.
func TestRewriteKeepsTheClass(t *testing.T) {
	var servers tieredServers
	runWithCluster(t, servers.configureCluster, func(t *testing.T, f *fixture) {
		servers.isFull[placement.Flash].Store(true)
		time.Sleep(time.Minute)
		f.putObject("spilled", objectBytes)
		f.requireClass("spilled", placement.HardDisk)
		servers.isFull[placement.Flash].Store(false)
		time.Sleep(time.Minute)
		f.putObject("new", objectBytes)
		update := client.BucketUpdate{Coding: &client.Coding{DataFragments: 3, ParityFragments: 2}}
		require.NoError(t, f.store.UpdateBucket(t.Context(), bucket, update))
		time.Sleep(readLease)
		expected := map[string]protocol.DiskClass{"spilled": placement.HardDisk, "new": placement.Flash}
		for key, class := range expected {
			require.Len(t, f.listDisks(key), 5)
			f.requireClass(key, class)
		}
	})
}

func TestRebalancingDoesNotRefillFlashThatDemotionEmpties(t *testing.T) {
	servers := tieredServers{otherFlashBytes: map[string]uint64{"storage-1": flashBytes * 45 / 100}}
	runWithCluster(t, servers.configureCluster, func(t *testing.T, f *fixture) {
		countFlashObjects := func() (objectCount int) {
			for key := range f.objects {
				if f.listDisks(key)[0].Class == placement.Flash {
					objectCount++
				}
			}
			return objectCount
		}
		var unaffectedCount int
		view, err := f.router.Refresh(t.Context())
		require.NoError(t, err)
		nodeID := view.NodeByName("storage-1").Id
		for key := range f.objects {
			if !slices.ContainsFunc(f.listDisks(key), func(disk *protocol.Disk) bool { return disk.NodeId == nodeID }) {
				unaffectedCount++
			}
		}
		time.Sleep(5 * repairDelay)
		require.GreaterOrEqual(t, countFlashObjects(), unaffectedCount)
	})
}

func TestRebalanceOfFewFragmentsEnds(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 18 minutes")
	}
	var servers tieredServers
	runWithCluster(t, servers.configureCluster, func(t *testing.T, f *fixture) {
		servers.isFull[placement.Flash].Store(true)
		time.Sleep(15 * time.Minute)
		for range 3 {
			time.Sleep(time.Minute)
			require.EqualValues(t, 6*objectCount, f.checkCluster(false).FragmentCount)
		}
	})
}
