package metadata_test

import (
	"cmp"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/buildinfo"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func configureSpareServers(options *simcluster.Options) {
	options.StorageCount = 8
	options.MetadataCount = 4
	options.Settings.RepairDelay.Duration = 10 * time.Second
	configureShortTimers(options)
}

func (f *fixture) setMaintenance(name string, duration time.Duration) {
	selector := admin.NodeSelector{Kind: "node", Label: name}
	_, err := admin.SetMaintenance(f.t.Context(), f.router, selector, duration, false)
	require.NoError(f.t, err)
}

func (f *fixture) readStatus() *admin.Status {
	status, err := f.GetStatus()
	require.NoError(f.t, err)
	return status
}

func (f *fixture) readNodeStatus(name string) admin.NodeStatus {
	for _, node := range f.readStatus().Nodes {
		if node.Name == name {
			return node
		}
	}
	require.FailNow(f.t, "the status lacks a node", name)
	return admin.NodeStatus{}
}

func TestNothingIsRebuiltUntilMaintenanceExpires(t *testing.T) {
	runSimulation(t, configureSpareServers, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 10)
		f.waitForHealthyStatus()
		require.Equal(t, buildinfo.GetVersion(), f.readNodeStatus("storage-1").Version)
		replicaCount := f.readNodeStatus("metadata-1").ReplicaCount
		for _, name := range []string{"storage-1", "metadata-1"} {
			f.setMaintenance(name, time.Minute)
			f.GetNode(name).PowerOff()
		}
		time.Sleep(50 * time.Second)
		f.requireContents()
		require.Positive(t, f.readStatus().DegradedStripeCount)
		require.Zero(t, f.readStatus().Repair.RepairedFragmentCount)
		require.Equal(t, replicaCount, f.readNodeStatus("metadata-1").ReplicaCount)

		time.Sleep(50 * time.Second)
		require.Zero(t, f.readStatus().DegradedStripeCount)
		require.Zero(t, f.readNodeStatus("metadata-1").ReplicaCount)
	})
}

func TestPausedRebalancingMovesNothing(t *testing.T) {
	runSimulation(t, configureSpareServers, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 40)
		f.setRebalancingPaused(true)
		storage := f.AddNode(config.RoleStorage).Config.Name
		metadata := f.AddNode(config.RoleMetadata).Config.Name
		time.Sleep(time.Minute)
		require.Zero(t, f.readNodeStatus(storage).Disks[0].FragmentCount)
		require.Zero(t, f.readNodeStatus(metadata).ReplicaCount)

		f.setRebalancingPaused(false)
		time.Sleep(time.Minute)
		require.Positive(t, f.readNodeStatus(storage).Disks[0].FragmentCount)
		require.Positive(t, f.readNodeStatus(metadata).ReplicaCount)
	})
}

func TestRebuiltDeadDiskDoesNotBlockHealthCheck(t *testing.T) {
	runSimulation(t, configureSpareServers, func(t *testing.T, f *fixture) {
		f.putFullStripes("before-", 10)
		f.GetNode("storage-1").GetFileSystem().SetFaultHook(func(_ filesystem.Operation, path string) error {
			if strings.Contains(path, "disk") {
				return syscall.EIO
			}
			return nil
		})
		f.putFullStripes("after-", 10)
		_, err := admin.WaitUntilHealthy(f.newContext(8*time.Second), f.router)
		require.ErrorContains(t, err, "1 offline disks")

		status, err := admin.WaitUntilHealthy(f.newContext(time.Minute), f.router)
		require.NoError(t, err)
		require.Equal(t, 1, status.Capacity.OfflineDiskCount)
		require.Zero(t, f.runClusterCheck().DegradedStripeCount)
	})
}

func TestMaintenanceKeepsGenerationLease(t *testing.T) {
	for _, rackStorageCount := range []int{4, 5} {
		configure := func(options *simcluster.Options) {
			options.StorageCount = 4 + rackStorageCount
			options.Settings.MaxFragmentsPerRack = 2
			racks := map[string]string{
				"metadata-2": "rack-2", "storage-1": "rack-2", "storage-2": "rack-2",
				"metadata-3": "rack-3", "storage-3": "rack-3", "storage-4": "rack-3",
			}
			options.ConfigureServer = func(server *config.Server) { server.Rack = cmp.Or(racks[server.Name], "rack-1") }
		}
		t.Run(fmt.Sprint(rackStorageCount, " storage servers"), func(t *testing.T) {
			runSimulation(t, configure, func(t *testing.T, f *fixture) {
				f.putObjects()
				f.requireHealthWithin(time.Minute)
				selector := admin.NodeSelector{Kind: "rack", Label: "rack-1"}
				names, err := admin.SetMaintenance(t.Context(), f.router, selector, time.Hour, false)
				require.NoError(t, err)
				for _, name := range names {
					f.GetNode(name).PowerOff()
				}
				time.Sleep(30 * time.Second)
				f.requireContents()
			})
		})
	}
}

// Each stripe survives the loss of the rack, so only the witnesses can cause the refusal.
func TestMaintenanceOfMostWitnessesIsRefused(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.Settings.DataFragments = 2
		options.Settings.ParityFragments = 1
		options.Settings.MaxFragmentsPerRack = 1
		options.ConfigureServer = func(server *config.Server) {
			server.Rack = server.Name
			if (server.Role == config.RoleStorage) && (server.Name <= "storage-4") {
				server.Rack = "rack-1"
			}
		}
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.requireHealthWithin(time.Minute)
		selector := admin.NodeSelector{Kind: "rack", Label: "rack-1"}
		_, err := admin.SetMaintenance(t.Context(), f.router, selector, time.Hour, false)
		require.ErrorContains(t, err, "need 4 of the 6 witnesses and would have 2")
	})
}
