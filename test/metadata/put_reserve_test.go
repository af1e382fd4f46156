package metadata_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const fillObjectCount = 150

// fillStorageDisks stores stripes with fragments of 128 KiB, and shrinks each disk until usedRatio is used.
func (f *fixture) fillStorageDisks(usedRatio float64) {
	// A disk keeps 2 MiB for itself.
	const diskReserveBytes = 2 << 20
	for index := range fillObjectCount {
		f.putObject(fmt.Sprint("old-", index), 512<<10)
	}
	for _, node := range f.ListNodes(config.RoleStorage) {
		usedBytes := float64(node.GetFileSystem().GetAllocatedBytes("/"))
		node.GetFileSystem().SetCapacity(int64(usedBytes/usedRatio) + diskReserveBytes)
	}
	time.Sleep(2 * time.Minute)
}

// addForeignFiles makes each file system much larger than the space that the cluster can use.
func (f *fixture) addForeignFiles() {
	for _, node := range f.ListNodes(config.RoleStorage) {
		node.GetFileSystem().SetForeignBytes(1 << 30)
	}
	time.Sleep(2 * time.Minute)
}

// countRecodedObjects counts the objects of fillStorageDisks that lack the cluster's coding.
func (f *fixture) countRecodedObjects() (recodedCount int) {
	for index := range fillObjectCount {
		if f.listCodings(fmt.Sprint("old-", index))[0] != "4+2" {
			recodedCount++
		}
	}
	return recodedCount
}

func (f *fixture) countDegradedStripes() uint64 {
	status, err := f.GetStatus()
	require.NoError(f.t, err)
	return status.DegradedStripeCount
}

func TestRebuildOfZoneLeavesSpaceForPuts(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		options.StorageCount = 9
		options.Settings.ShardCount = 1
		options.Settings.RepairDelay.Duration = 10 * time.Second
		options.ConfigureServer = func(server *config.Server) { server.Zone = getZone(server.Name) }
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.fillStorageDisks(0.7)
		for _, node := range f.listZoneServers("zone-0") {
			node.PowerOff()
		}
		time.Sleep(2 * time.Minute)
		require.Positive(t, f.countDegradedStripes())
		require.Less(t, f.countDegradedStripes(), uint64(100), "the rebuild uses the space above the reserve")
		// These take about 1.4% of each disk, and half of the reserve must be left.
		f.putFullStripes("new-", 5)
		f.requireContents()
	})
}

// Each disk has less free space than the largest reserve, and the lost one has a thousandth of the fragments.
func TestSmallRepairEndsOnNearlyFullCluster(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		options.StorageCount = 7
		options.Settings.ShardCount = 1
		options.Settings.RepairDelay.Duration = 3 * time.Minute
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putObject("small", 512<<10)
		f.GetNode(f.listStripeNodes("small")[0]).PowerOff()
		f.fillStorageDisks(0.96)
		require.EqualValues(t, 1, f.countDegradedStripes())
		time.Sleep(2 * time.Minute)
		require.Zero(t, f.countDegradedStripes())
	})
}

func TestAcceptedDrainEndsBesideForeignFiles(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		options.StorageCount = 7
		options.Settings.ShardCount = 1
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.fillStorageDisks(0.3)
		f.addForeignFiles()
		node := f.ListNodes(config.RoleStorage)[0]
		target := admin.DrainTarget{NodeName: node.Config.Name}
		require.NoError(t, admin.StartDrain(t.Context(), f.router, target, false))
		f.WaitUntil(10*time.Minute, func() error {
			if !f.refreshView().IsNodeRemoved(node.Config.Name) {
				return errors.New("the drain has not finished")
			}
			return nil
		})
		f.requireContents()
	})
}

func TestAcceptedRecodingEndsBesideForeignFiles(t *testing.T) {
	runSimulation(t, configureRecoding, func(t *testing.T, f *fixture) {
		f.fillStorageDisks(0.3)
		f.addForeignFiles()
		f.setCoding(client.Coding{DataFragments: 3, ParityFragments: 3}, 0)
		time.Sleep(5 * time.Minute)
		require.Equal(t, fillObjectCount, f.countRecodedObjects())
	})
}

// The disks shrink after the command, so its estimate cannot refuse it.
func TestRecodingThatDoesNotFitLeavesSpaceForPuts(t *testing.T) {
	runSimulation(t, configureRecoding, func(t *testing.T, f *fixture) {
		f.setCoding(client.Coding{DataFragments: 3, ParityFragments: 3}, 3*time.Minute)
		f.fillStorageDisks(0.8)
		time.Sleep(3 * time.Minute)
		require.Positive(t, f.countRecodedObjects())
		require.Less(t, f.countRecodedObjects(), fillObjectCount)
		f.putFullStripes("new-", 10)
		f.requireContents()
	})
}

func TestRecodingThatFreesSpaceLeavesSpaceForPutsMeanwhile(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates many read leases")
	}
	configure := func(options *simcluster.Options) {
		options.StorageCount = 12
		options.Settings.ReadLease.Duration = time.Minute
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.fillStorageDisks(0.85)
		f.setCoding(client.Coding{DataFragments: 8, ParityFragments: 2}, 0)
		time.Sleep(40 * time.Second)
		require.Positive(t, f.countRecodedObjects())
		f.putFullStripes("new-", 10)
		startTime := time.Now()
		for f.countRecodedObjects() < fillObjectCount {
			require.Less(t, time.Since(startTime), time.Hour)
			time.Sleep(time.Minute)
		}
		f.requireContents()
	})
}

func TestRecodingOfRetainedVersionsThatCannotFitIsRefused(t *testing.T) {
	runSimulation(t, configureRecoding, func(t *testing.T, f *fixture) {
		update := client.BucketUpdate{Retention: new(time.Hour)}
		require.NoError(t, f.store.UpdateBucket(t.Context(), bucketName, update))
		f.fillStorageDisks(0.6)
		for index := range fillObjectCount {
			f.deleteKey(fmt.Sprint("old-", index))
		}
		recode := func(bucket string, dataCount uint32) error {
			coding := &client.Coding{DataFragments: dataCount, ParityFragments: 2}
			return f.store.UpdateBucket(t.Context(), bucket, client.BucketUpdate{Coding: coding})
		}
		require.ErrorContains(t, recode(bucketName, 1), "the re-coded data would need about 225 MiB")
		_, err := admin.UpdateSettings(t.Context(), f.router, func(settings *protocol.Settings) {
			settings.DataFragmentCount = 1
			settings.RecodesAllBuckets = true
		})
		require.ErrorContains(t, err, "the re-coded data would need about 225 MiB")

		require.NoError(t, f.store.CreateBucket(t.Context(), "empty", client.BucketOptions{}))
		require.NoError(t, recode("empty", 1))
		require.NoError(t, recode(bucketName, 6))
	})
}
