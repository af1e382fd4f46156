package metadata_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const swapRepairDelay = time.Minute

// diskSwapper holds, for each of its servers, the file system that is not mounted.
type diskSwapper struct {
	*fixture
	nodes     []*simcluster.Node
	unmounted map[*simcluster.Node]*filesystem.Memory
}

func (f *fixture) newDiskSwapper(serverCount int) *diskSwapper {
	swapper := &diskSwapper{fixture: f, nodes: f.ListNodes(config.RoleStorage)[:serverCount]}
	swapper.unmounted = map[*simcluster.Node]*filesystem.Memory{}
	for _, node := range swapper.nodes {
		swapper.unmounted[node] = filesystem.NewMemory()
	}
	return swapper
}

func (s *diskSwapper) swapTogether(nodes ...*simcluster.Node) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		mounted := node.GetFileSystem()
		node.ReplaceDisk(s.unmounted[node])
		s.unmounted[node] = mounted
	}
	s.startNodes(nodes...)
	time.Sleep(5 * time.Second)
}

// swapSequentially waits for the repair after each server.
func (s *diskSwapper) swapSequentially() {
	for _, node := range s.nodes {
		s.swapTogether(node)
		s.waitForRepairAfterSwap()
	}
}

// waitForRepairAfterSwap is requireHealthWithin(time.Minute), with the poll interval and the healthy period of
// admin.WaitUntilHealthy. It tolerates one problem: puts are refused while too many disks are provisional.
func (f *fixture) waitForRepairAfterSwap() {
	f.t.Helper()
	ctx := f.newContext(time.Minute)
	var problems []string
	for healthyTime := time.Now(); ; time.Sleep(250 * time.Millisecond) {
		status, err := admin.GetStatus(ctx, f.router)
		require.NoError(f.t, errors.Join(err, ctx.Err()), "the last problems were %q", problems)
		problems = slices.DeleteFunc(status.ListProblems(), func(problem string) bool {
			return (problem == status.DescribePutRefusal()) && strings.Contains(problem, "displaced")
		})
		if len(problems) > 0 {
			healthyTime = time.Now()
		} else if time.Since(healthyTime) >= 2*time.Second {
			return
		}
	}
}

func (f *fixture) setRebalancingPaused(isPaused bool) {
	_, err := admin.UpdateSettings(f.t.Context(), f.router, func(settings *protocol.Settings) {
		settings.IsRebalancingPaused = isPaused
	})
	require.NoError(f.t, err)
}

// requireCompleteRepair also requires that the obsolete fragments of the returned disks are reclaimed.
func (f *fixture) requireCompleteRepair() {
	f.t.Helper()
	f.requireHealthWithin(time.Minute)
	f.requireContents()
	// A moved fragment has two copies for read_lease.
	f.setRebalancingPaused(true)
	defer f.setRebalancingPaused(false)
	time.Sleep(2 * time.Minute)
	result := f.runClusterCheck()
	require.Zero(f.t, result.DegradedStripeCount)
	require.Zero(f.t, result.OrphanFragmentCount)
	status, err := f.GetStatus()
	require.NoError(f.t, err)
	var fragmentCount uint64
	for _, node := range status.Nodes {
		for _, disk := range node.Disks {
			fragmentCount += disk.FragmentCount
		}
	}
	require.EqualValues(f.t, 6*len(f.contents), fragmentCount)
}

func configureSwaps(storageCount int, repairDelay time.Duration) func(*simcluster.Options) {
	return func(options *simcluster.Options) {
		options.StorageCount = storageCount
		options.Settings.RepairDelay.Duration = repairDelay
		options.Settings.ReadLease.Duration = 30 * time.Second
		options.Settings.StageTimeout.Duration = 30 * time.Second
	}
}

// With six servers, the remount hides more than m fragments of every stripe.
func TestObjectsAreRestoredFromReturnedDisks(t *testing.T) {
	for _, test := range []struct {
		storageCount, swappedCount int
		repairDelay                time.Duration
		expectedState              protocol.State
	}{
		{8, 3, swapRepairDelay, protocol.State_STATE_REMOVED},
		{6, 3, swapRepairDelay, protocol.State_STATE_REMOVED},
		{6, 6, swapRepairDelay, protocol.State_STATE_REMOVED},
		{6, 4, time.Hour, protocol.State_STATE_LOST},
	} {
		t.Run(fmt.Sprint(test.swappedCount, " of ", test.storageCount, " ", test.expectedState), func(t *testing.T) {
			runSimulation(t, configureSwaps(test.storageCount, test.repairDelay), func(t *testing.T, f *fixture) {
				f.putFullStripes("before-", 20)
				originals := f.refreshView().Disks()
				swapper := f.newDiskSwapper(test.swappedCount)
				swapper.swapSequentially()
				time.Sleep(3 * time.Minute)
				view := f.refreshView()
				for _, original := range originals {
					if view.Node(original.NodeId).Name == "storage-1" {
						require.Equal(t, test.expectedState, view.Disk(original.Id).State)
					}
				}
				for range 2 {
					swapper.swapTogether(swapper.nodes...)
					f.requireCompleteRepair()
				}
				f.putFullStripes("after-", 5)
			})
		})
	}
}

func TestObjectsAreRestoredFromDisksThatReturnToRunningServers(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureTwoDisks(options)
		configureSwaps(6, swapRepairDelay)(options)
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 40)
		nodes := f.ListNodes(config.RoleStorage)[:4]
		unmountedPaths := map[string]string{firstDiskPath: "/first", secondDiskPath: "/second"}
		for _, node := range nodes {
			for path, unmountedPath := range unmountedPaths {
				require.NoError(t, node.GetFileSystem().Rename(path, unmountedPath))
			}
			time.Sleep(15 * time.Second)
			f.waitForRepairAfterSwap()
		}
		time.Sleep(3 * time.Minute)
		for _, node := range nodes {
			for path, unmountedPath := range unmountedPaths {
				require.NoError(t, node.GetFileSystem().Rename(unmountedPath, path))
			}
		}
		time.Sleep(15 * time.Second)
		f.requireCompleteRepair()
	})
}

// Objects that were put on the successors need those back. Meanwhile nothing is deleted, and no put is acknowledged
// that their return would hide.
func TestRemountThatHidesNewerObjectsIsReportedAndReversible(t *testing.T) {
	runSimulation(t, configureSwaps(6, swapRepairDelay), func(t *testing.T, f *fixture) {
		f.putFullStripes("before-", 10)
		swapper := f.newDiskSwapper(3)
		swapper.swapSequentially()
		time.Sleep(3 * time.Minute) // The successors take whole stripes once the original disks have left the map.
		f.putFullStripes("during-", 5)
		time.Sleep(3 * time.Minute)

		swapper.swapTogether(swapper.nodes...)
		time.Sleep(3 * time.Minute)
		require.EqualValues(t, 5, f.runClusterCheck().UnreadableObjectCount)
		_, err := admin.WaitUntilHealthy(f.newContext(5*time.Second), f.router)
		require.ErrorContains(t, err, `of node "storage-1" has been replaced, and unreadable stripes may need it`)
		content := bytes.NewReader(f.contents["before-0"])
		_, err = f.store.Put(f.newContext(time.Minute), bucketName, "refused", content, client.PutOptions{})
		require.ErrorContains(t, err, "on disks that have displaced newer ones")

		swapper.swapTogether(swapper.nodes...)
		f.requireCompleteRepair()
		f.putFullStripes("after-", 5)
	})
}

func TestPutIsRefusedWhileRemountWouldHideIt(t *testing.T) {
	runSimulation(t, configureSwaps(6, time.Hour), func(t *testing.T, f *fixture) {
		f.putFullStripes("before-", 1)
		swapper := f.newDiskSwapper(3)
		swapper.swapSequentially()
		status, err := admin.WaitUntilHealthy(f.newContext(time.Minute), f.router)
		require.ErrorContains(t, err, "puts are refused")
		require.Equal(t, admin.LevelOutage, status.Verdict.Level)
		content := bytes.NewReader(f.contents["before-0"])
		_, err = f.store.Put(f.newContext(time.Minute), bucketName, "refused", content, client.PutOptions{})
		require.ErrorContains(t, err, "give them up with 'cpstore drain disk'")

		for _, node := range status.Nodes {
			for _, disk := range node.Disks {
				if disk.State == "replaced" {
					require.NoError(t, admin.DrainDisk(t.Context(), f.router, disk.ID))
				}
			}
		}
		f.requireHealthWithin(5 * time.Minute)
		f.putFullStripes("after-", 5)
		f.requireContents()
	})
}

// An edit of the disks setting hides stores as a mount does, although no store takes another's path.
func TestObjectsAreRestoredAfterDisksSettingIsReverted(t *testing.T) {
	runSimulation(t, configureSwaps(6, swapRepairDelay), func(t *testing.T, f *fixture) {
		f.putFullStripes("before-", 20)
		nodes := f.ListNodes(config.RoleStorage)[:3]
		originalPaths := map[*simcluster.Node][]string{}
		for _, node := range nodes {
			node.Kill()
			originalPaths[node] = node.Config.Disks
			node.Config.Disks = []string{"/other"}
			require.NoError(t, node.GetFileSystem().MkdirAll("/other", 0o700))
			f.startNodes(node)
			time.Sleep(2 * swapRepairDelay)
			f.requireHealthWithin(time.Minute)
		}
		for _, node := range nodes {
			node.Kill()
			node.Config.Disks = originalPaths[node]
		}
		f.startNodes(nodes...)
		time.Sleep(time.Minute)
		require.Zero(t, f.runClusterCheck().UnreadableObjectCount)
		f.requireCompleteRepair()
		f.putFullStripes("after-", 5)
	})
}
