package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func (f *fixture) requireHealthWithin(timeout time.Duration) {
	f.t.Helper()
	_, err := admin.WaitUntilHealthy(f.newContext(timeout), f.router)
	require.NoError(f.t, err)
}

// runWithEmptyDirectories restarts storage servers on empty root file systems, with a pause of interval
// after each. After action, it restarts all of them at once on their original ones.
func (f *fixture) runWithEmptyDirectories(serverCount int, interval time.Duration, action func()) {
	mounted := map[*simcluster.Node]*filesystem.Memory{}
	for _, storage := range f.ListNodes(config.RoleStorage)[:serverCount] {
		require.NoError(f.t, storage.Shutdown())
		mounted[storage] = storage.GetFileSystem()
		storage.ReplaceDisk(filesystem.NewMemory())
		f.startNodes(storage)
		time.Sleep(interval)
	}
	action()
	for storage, fileSystem := range mounted {
		storage.ReplaceDisk(fileSystem)
	}
	f.startNodes(f.ListNodes(config.RoleStorage)[:serverCount]...)
}

// Storage servers start once without their data_directory mounted, and later again with it.
// The map does not know the mount, as after v0.1.0, so the empty directories are accepted.
func TestWritesResumeAfterDataDirectoriesAreMountedAgain(t *testing.T) {
	t.Run("3 servers in turn", func(t *testing.T) {
		runSimulation(t, func(options *simcluster.Options) { options.StorageCount = 8 }, remountServersInTurn)
	})
	for _, absence := range []struct {
		serverCount int
		duration    time.Duration
	}{{3, 10 * time.Second}, {3, 20 * time.Minute}, {2, 10*time.Minute + 5*time.Second}, {2, 20 * time.Minute}} {
		t.Run(fmt.Sprint(absence.serverCount, " servers for ", absence.duration), func(t *testing.T) {
			runSimulation(t, func(options *simcluster.Options) {
				options.StorageCount = 8
			}, func(_ *testing.T, f *fixture) {
				f.putFullStripes("before-", 20)
				f.runWithEmptyDirectories(absence.serverCount, 0, func() { time.Sleep(absence.duration) })
				time.Sleep(30 * time.Second)
				f.requireHealthWithin(10 * time.Minute)

				// The remaining six servers include the remounted ones.
				f.GetNode("storage-7").Kill()
				f.GetNode("storage-8").Kill()
				f.putFullStripes("after-", 5)
				f.requireContents()
			})
		})
	}
}

func remountServersInTurn(t *testing.T, f *fixture) {
	f.putFullStripes("before-", 20)
	for _, storage := range f.ListNodes(config.RoleStorage)[:3] {
		require.NoError(t, storage.Shutdown())
		for _, fileSystem := range []*filesystem.Memory{filesystem.NewMemory(), storage.GetFileSystem()} {
			storage.ReplaceDisk(fileSystem)
			f.startNodes(storage)
			time.Sleep(10 * time.Second)
		}
	}
	time.Sleep(30 * time.Minute)
	f.putFullStripes("after-", 1)
	f.requireContents()
}

// The remount hides what was moved to the empty directories, which must therefore be at most m fragments of a stripe.
func TestRemountHidesAtMostTheParityOfAStripe(t *testing.T) {
	for mover, test := range map[string]struct {
		serverCount, objectCount int
		interval, duration       time.Duration
	}{"repair": {4, 100, 5 * time.Second, 0}, "rebalance": {3, 40, 0, 3 * time.Minute}} {
		configure := func(options *simcluster.Options) {
			options.StorageCount = 8
			// Only a shard without a degraded stripe rebalances.
			options.Settings.ShardCount = 16
			options.Settings.RepairDelay.Duration = 30 * time.Second
		}
		t.Run(mover, func(t *testing.T) {
			runSimulation(t, configure, func(_ *testing.T, f *fixture) {
				f.putFullStripes("key-", test.objectCount)
				f.runWithEmptyDirectories(test.serverCount, test.interval, func() { time.Sleep(test.duration) })
				time.Sleep(30 * time.Second)
				f.requireContents()
			})
		})
	}
}

func TestSwappedMetadataDirectoriesLoseNothing(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		f.putFullStripes("key-", 20)
		first := f.GetNode("metadata-1")
		second := f.GetNode("metadata-2")
		for range 2 {
			first.Kill()
			second.Kill()
			firstFileSystem := first.GetFileSystem()
			first.ReplaceDisk(second.GetFileSystem())
			second.ReplaceDisk(firstFileSystem)
			f.startNodes(first, second)
			time.Sleep(12 * time.Minute)
		}
		f.requireContents()
		f.requireHealthWithin(time.Hour)
	})
}

// storage-9 is in rack-1 with two others, but has the label of a rack of its own.
func TestCorrectedRackSurvivesItsLoss(t *testing.T) {
	racks := map[string]string{
		"storage-1": "rack-1", "storage-2": "rack-1", "storage-3": "rack-2", "storage-4": "rack-2",
		"storage-5": "rack-3", "storage-6": "rack-3", "storage-7": "rack-4", "storage-8": "rack-4",
		"storage-9": "rakc-1",
	}
	configure := func(options *simcluster.Options) {
		options.StorageCount = len(racks)
		options.Settings.MaxFragmentsPerRack = 2
		options.ConfigureServer = func(server *config.Server) { server.Rack = racks[server.Name] }
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 60)
		mislabeled := f.GetNode("storage-9")
		for _, step := range []struct{ configured, expected string }{{"Rack-1 ", "rakc-1"}, {"rack-1", "rack-1"}} {
			mislabeled.Kill()
			mislabeled.Config.Rack = step.configured
			f.startNodes(mislabeled)
			time.Sleep(time.Second)
			require.Equal(t, step.expected, f.refreshView().NodeByName("storage-9").Rack)
		}
		f.requireHealthWithin(time.Minute)
		for _, name := range []string{"storage-1", "storage-2", "storage-9"} {
			f.GetNode(name).Kill()
		}
		f.requireContents()
	})
}
