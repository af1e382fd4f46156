package repair_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// These tests require that the health check and the maintenance check conclude nothing from missing evidence.

// configureRacks gives storage-2 and storage-3, which are m servers, the rack "rack-2". No server is spare.
func configureRacks(options *simcluster.Options) {
	options.StorageCount = 6
	options.Settings.RepairDelay.Duration = time.Hour
	options.ConfigureServer = func(server *config.Server) {
		if (server.Name == "storage-2") || (server.Name == "storage-3") {
			server.Rack = "rack-2"
		}
	}
}

func (f *fixture) startMaintenance(kind, label string) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), 30*time.Second)
	defer cancel()
	_, err := admin.SetMaintenance(ctx, f.router, admin.NodeSelector{Kind: kind, Label: label}, time.Hour, false)
	return err
}

func (f *fixture) requireMaintenanceRefusal(rack string) {
	f.t.Helper()
	err := f.startMaintenance("rack", rack)
	require.ErrorContains(f.t, err, "objects could become unreadable")
	require.Equal(f.t, protocol.Code_PRECONDITION_FAILED, protocol.GetCode(err))
}

func (f *fixture) updateSettings(modify func(*protocol.Settings)) {
	_, err := admin.UpdateSettings(f.t.Context(), f.router, modify)
	require.NoError(f.t, err)
}

// setRepairRate lets a test keep stripes degraded.
func (f *fixture) setRepairRate(bytesPerSecond uint64) {
	f.updateSettings(func(settings *protocol.Settings) { settings.RepairBytesPerSecond = bytesPerSecond })
}

func (f *fixture) restoreDisk(node *simcluster.Node, oldDisk *filesystem.Memory) {
	node.ReplaceDisk(oldDisk)
	require.NoError(f.t, node.Start())
	f.WaitUntilReady()
}

func TestHealthCheckWaitsForAuditOfOldDisk(t *testing.T) {
	for _, isLossOld := range []bool{false, true} {
		t.Run(fmt.Sprint("isLossOld=", isLossOld), func(t *testing.T) {
			runWithCluster(t, configureRacks, func(t *testing.T, f *fixture) {
				oldDisks := map[int]*filesystem.Memory{}
				for number := 1; number <= 3; number++ {
					oldDisks[number] = f.getStorageNode(number).GetFileSystem().Clone()
				}
				f.putObjects("later", objectCount)
				time.Sleep(time.Minute)
				if isLossOld {
					f.waitUntilOld()
				}
				for number, oldDisk := range oldDisks {
					f.restoreDisk(f.getStorageNode(number), oldDisk)
					require.NoError(t, f.waitUntilHealthy(5*time.Minute))
					require.Zero(t, f.checkCluster(false).DegradedStripeCount, "storage-%d", number)
				}
				f.requireReadable()
			})
		})
	}
}

func TestHealthCheckWaitsForDigestsAfterPromptAudit(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.RepairDelay.Duration = 10 * time.Second }
	runWithCluster(t, configure, func(t *testing.T, f *fixture) {
		oldDisk := f.getStorageNode(1).GetFileSystem().Clone()
		f.putObjects("later", objectCount)
		f.waitUntilOld()
		f.restoreDisk(f.getStorageNode(1), oldDisk)
		require.ErrorContains(t, f.waitUntilHealthy(5*time.Second), `of node "storage-1" is not yet audited`)
		require.NoError(t, f.waitUntilHealthy(5*time.Minute))
		require.Zero(t, f.checkCluster(false).DegradedStripeCount)
	})
}

// The fragments that the old disk lacks are too recent for its first digests, and too old for an audit from now on.
func TestAuditsOfOldDiskLeaveNoGapAfterOutage(t *testing.T) {
	runWithCluster(t, configureRacks, func(t *testing.T, f *fixture) {
		oldDisk := f.getStorageNode(1).GetFileSystem().Clone()
		f.putObjects("later", objectCount)
		time.Sleep(time.Minute)
		for _, node := range f.ListNodes(config.RoleMetadata) {
			node.Kill()
		}
		f.getStorageNode(1).ReplaceDisk(oldDisk)
		require.NoError(t, f.getStorageNode(1).Start())
		time.Sleep(30 * time.Minute)
		f.restartMetadataNodes()
		f.WaitUntilReady()
		require.NoError(t, f.waitUntilHealthy(5*time.Minute))
		require.Zero(t, f.checkCluster(false).DegradedStripeCount)
	})
}

func TestMaintenanceCountsOnlineDiskThatLacksFragments(t *testing.T) {
	runWithCluster(t, configureRacks, func(t *testing.T, f *fixture) {
		oldDisk := f.getStorageNode(1).GetFileSystem().Clone()
		f.putObjects("later", 4*objectCount)
		f.setRepairRate(1024)
		f.restoreDisk(f.getStorageNode(1), oldDisk)
		f.requireMaintenanceRefusal("rack-2")
		f.waitForStatus(time.Minute, func(status *admin.Status) bool {
			return (status.DegradedStripeCount > 0) && (status.UncountedShardCount == 0)
		})
		f.requireMaintenanceRefusal("rack-2")
		require.NoError(t, f.startMaintenance("node", "storage-2"))
	})
}

func TestMaintenanceCountsLostServerAfterControlFailover(t *testing.T) {
	runWithCluster(t, configureRacks, func(t *testing.T, f *fixture) {
		f.updateSettings(func(settings *protocol.Settings) { settings.RepairDelayMs = 5000 })
		f.killStorageNodes(1)
		f.waitForStatus(time.Minute, func(status *admin.Status) bool { return status.Repair.LostDiskCount == 1 })
		for range 4 {
			leader := f.GetLeader(protocol.ControlGroupID)
			require.NoError(t, leader.Shutdown())
			f.requireMaintenanceRefusal("rack-2")
			require.NoError(t, leader.Start())
			time.Sleep(10 * time.Second)
		}
	})
}

func TestMaintenanceCountsServerThatHasJustDied(t *testing.T) {
	runWithCluster(t, configureRacks, func(_ *testing.T, f *fixture) {
		f.killStorageNodes(1)
		f.requireMaintenanceRefusal("rack-2")
	})
}

func TestMaintenanceCountsRelabeledServerSeparately(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.StorageCount = 6
		options.Settings.MaxFragmentsPerRack = 2
		options.ConfigureServer = func(server *config.Server) {
			var number int
			_, err := fmt.Sscanf(server.Name, "storage-%d", &number)
			if err == nil {
				server.Rack = fmt.Sprint("rack-", (number+1)/2)
			}
		}
	}
	runWithCluster(t, configure, func(t *testing.T, f *fixture) {
		// No server can take the excess fragments until storage-7 is added.
		relabeled := f.getStorageNode(3)
		relabeled.Kill()
		relabeled.Config.Rack = "rack-1"
		require.NoError(t, relabeled.Start())
		time.Sleep(30 * time.Second)
		f.requireMaintenanceRefusal("rack-1")
		status := f.waitForStatus(time.Minute, func(*admin.Status) bool { return true })
		require.Contains(t, status.Verdict.Warnings,
			`stripes do not yet obey the new machine or rack of node "storage-3"`)

		f.AddNode(config.RoleStorage)
		require.NoError(t, f.waitUntilHealthy(time.Hour))
		require.NoError(t, f.startMaintenance("rack", "rack-1"))
	})
}

func TestServerThatOnlySendsHeartbeatsIsDown(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, f *fixture) {
		node := f.getStorageNode(1)
		node.Kill()
		node.Config.ListenAddress = node.Config.Address
		node.Config.Address = "storage-1:7401"
		require.NoError(t, node.Start())
		time.Sleep(20 * time.Second)
		require.ErrorContains(t, f.waitUntilHealthy(5*time.Second), "does not answer at storage-1:7401")
		view, err := f.router.Refresh(t.Context())
		require.NoError(t, err)
		require.True(t, view.NodeByName("storage-1").IsDown)
		f.waitUntilRepaired(2 * repairDelay)

		node.Kill()
		node.Config.Address = node.Config.ListenAddress
		require.NoError(t, node.Start())
		require.NoError(t, f.waitUntilHealthy(time.Minute))
	})
}

// firewalledNetwork refuses new connections to storage-1 while isClosed is set, and keeps the established ones.
type firewalledNetwork struct {
	rpc.Network
	isClosed *atomic.Bool
}

func (n firewalledNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if n.isClosed.Load() && (address == "storage-1:7400") {
		return nil, syscall.ECONNREFUSED
	}
	return n.Network.Dial(ctx, address)
}

func TestServerThatAcceptsNoNewConnectionIsDown(t *testing.T) {
	var isClosed atomic.Bool
	configure := func(options *simcluster.Options) {
		options.ConfigureEnvironment = func(_ string, environment *node.Environment) {
			environment.Network = firewalledNetwork{Network: environment.Network, isClosed: &isClosed}
		}
	}
	runWithCluster(t, configure, func(t *testing.T, f *fixture) {
		require.NoError(t, f.waitUntilHealthy(time.Minute))
		isClosed.Store(true)
		time.Sleep(20 * time.Second)
		require.ErrorContains(t, f.waitUntilHealthy(5*time.Second), "does not answer at storage-1:7400")
		isClosed.Store(false)
		require.NoError(t, f.waitUntilHealthy(time.Minute))
	})
}

func TestMetadataMajorityLeavesRackDuringMaintenance(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 4
		options.ConfigureServer = func(server *config.Server) { server.Rack = "rack-of-" + server.Name }
	}
	runWithCluster(t, configure, func(t *testing.T, f *fixture) {
		require.NoError(t, f.waitUntilHealthy(time.Minute))
		require.NoError(t, f.startMaintenance("node", "storage-8"))
		require.NoError(t, f.startMaintenance("node", "metadata-4"))
		relabeled := f.GetNode("metadata-2")
		relabeled.Kill()
		relabeled.Config.Rack = "rack-of-metadata-1"
		require.NoError(t, relabeled.Start())
		// The only server that could take the replicas is in maintenance.
		require.ErrorContains(t, f.waitUntilHealthy(time.Minute), "have a majority on one machine or in one rack")

		selector := admin.NodeSelector{Kind: "node", Label: "metadata-4"}
		_, err := admin.SetMaintenance(t.Context(), f.router, selector, 0, false)
		require.NoError(t, err)
		require.NoError(t, f.waitUntilHealthy(time.Minute))
		f.GetNode("metadata-1").Kill()
		relabeled.Kill()
		f.requireReadable()
	})
}
