package repair_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func (f *fixture) waitUntilHealthy(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	_, err := admin.WaitUntilHealthy(ctx, f.router)
	return err
}

func (f *fixture) requirePutRefused() {
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
	defer cancel()
	_, err := f.store.Put(ctx, bucket, "refused", bytes.NewReader(make([]byte, 16<<20)), client.PutOptions{})
	require.Error(f.t, err)
}

// configureSlowMoves lets a storage server stage one fragment in 2 s, after a burst of 32.
func configureSlowMoves(options *simcluster.Options) {
	options.Settings.RepairRate = 64 << 10
	options.Settings.RepairDelay.Duration = time.Hour
}

// startSlowDrain returns during a drain of storage-1 that lasts for about a minute more.
func (f *fixture) startSlowDrain() {
	f.putObjects("more", 600)
	require.NoError(f.t, admin.DrainNode(f.t.Context(), f.router, "storage-1"))
	require.NotZero(f.t, f.getRepairedCount())
}

func TestFailureDuringDrainIsCounted(t *testing.T) {
	runWithCluster(t, configureSlowMoves, func(t *testing.T, f *fixture) {
		f.startSlowDrain()
		f.killStorageNodes(2, 3, 4)
		result := f.checkCluster(false)
		require.NotZero(t, result.UnreadableObjectCount)
		f.waitForStatus(8*time.Second, func(status *admin.Status) bool {
			return status.UnreadableStripeCount == result.UnreadableObjectCount
		})
	})
}

func TestFailurePreemptsDrain(t *testing.T) {
	runWithCluster(t, configureSlowMoves, func(t *testing.T, f *fixture) {
		f.startSlowDrain()
		// The newest stripes are the last that the drain's scan reaches.
		oldDisk := f.getStorageNode(2).GetFileSystem().Clone()
		f.putObjects("later", 2*objectCount)
		f.getStorageNode(2).ReplaceDisk(oldDisk)
		require.NoError(t, f.getStorageNode(2).Start())
		f.waitUntilRepaired(5 * time.Minute)
		require.NotZero(t, f.countReferences("storage-1"), "the drain ended before the repair")
	})
}

func TestFailurePreemptsRebalance(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.RepairRate = 64 << 10 }
	runWithCluster(t, configure, func(t *testing.T, f *fixture) {
		f.putObjects("more", 400)
		name := f.AddNode(config.RoleStorage).Config.Name
		time.Sleep(2*repairDelay + 30*time.Second)
		f.killStorageNodes(1)
		f.waitForStatus(10*time.Second, isDegraded)
		failedAt := time.Now()
		time.Sleep(repairDelay - 15*time.Second)
		require.NotZero(t, f.countReferences(name))
		for key := range f.objects {
			for _, replacement := range f.lookUpStripe(key).Replacements {
				require.LessOrEqual(t, protocol.AttemptID(replacement.AttemptId).UnixMilli(), failedAt.UnixMilli())
			}
		}
	})
}

// countReferences returns the number of fragments that the objects' descriptors locate on a node.
func (f *fixture) countReferences(nodeName string) (fragmentCount int) {
	for key := range f.objects {
		for _, diskID := range f.lookUpStripe(key).DiskIds {
			if f.router.View().NodeByDisk(diskID).Name == nodeName {
				fragmentCount++
			}
		}
	}
	return fragmentCount
}

func TestStatusNeverClaimsZeroAfterFailure(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, f *fixture) {
		require.NoError(t, f.waitUntilHealthy(time.Minute))
		requireNoClaim := func(duration time.Duration) {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				status, err := f.GetStatus()
				require.NoError(t, err)
				require.NotEqual(t, "0", status.FormatStripeCount(status.DegradedStripeCount))
				require.NotEqual(t, "0", status.FormatStripeCount(status.UnreadableStripeCount))
			}
		}
		leader := f.GetLeader(protocol.ControlGroupID)
		f.killStorageNodes(1, 2, 3)
		requireNoClaim(3600 * time.Millisecond)
		for range 50 {
			gauge := testutil.ReadMetric(t, leader.GetRunning().Metrics(), "cpstore_cluster_unreadable_stripes")
			require.NotZero(t, gauge)
			requireNoClaim(100 * time.Millisecond)
		}
		leader.Kill()
		requireNoClaim(10 * time.Second)
		status := f.waitForStatus(time.Second, func(status *admin.Status) bool {
			return status.UncountedShardCount == 0
		})
		require.Equal(t, f.checkCluster(false).UnreadableObjectCount, status.UnreadableStripeCount)
	})
}

func TestWaitFailsWhileDisksAreFull(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, f *fixture) {
		fillDisk := func(number int) {
			// A restart discards the free space that the server has measured.
			f.killStorageNodes(number)
			fileSystem := f.getStorageNode(number).GetFileSystem()
			fileSystem.SetCapacity(fileSystem.GetAllocatedBytes("/") + 2<<20)
			require.NoError(t, f.getStorageNode(number).Start())
		}
		fillDisk(1)
		fillDisk(2)
		require.NoError(t, f.waitUntilHealthy(time.Minute))
		f.putObject("accepted", objectBytes)
		fillDisk(3)
		f.requirePutRefused()
		require.ErrorContains(t, f.waitUntilHealthy(10*time.Second), "3 disks are full")
	})
}

func TestWaitFailsWhileNewDiskIsMissing(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.ConfigureServer = func(server *config.Server) {
			if server.Name == "storage-1" {
				server.Disks = []string{simcluster.DataDirectory + "/disk", "/mount/cpstore"}
			}
		}
	}
	runWithCluster(t, configure, func(t *testing.T, f *fixture) {
		require.ErrorContains(t, f.waitUntilHealthy(10*time.Second), `"/mount/cpstore" of node "storage-1" is missing`)
		f.killStorageNodes(1)
		require.NoError(t, f.getStorageNode(1).GetFileSystem().MkdirAll("/mount/cpstore", 0o700))
		require.NoError(t, f.getStorageNode(1).Start())
		require.NoError(t, f.waitUntilHealthy(time.Minute))
	})
}
