package backup_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// catchUpTime exceeds the lag of a follower in a healthy cluster.
const catchUpTime = 10 * time.Second

func TestFollowerStaysCurrentThroughFailoversWithoutSnapshots(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		follower := f.startFollower()
		time.Sleep(catchUpTime)
		snapshots := f.listShardSnapshots()

		for range 3 {
			leader := f.GetLeader(0)
			leader.PowerOff()
			f.putObjects(16, inlineSize)
			time.Sleep(catchUpTime)
			f.requireCurrentBackup()
			require.NoError(t, leader.Start())
			f.WaitUntilReady()
		}

		// Without the retention for a backup, every replica would truncate this part of the log.
		require.ErrorIs(t, follower.stop(), context.Canceled)
		f.putObjects(64, inlineSize)
		time.Sleep(time.Minute)
		f.GetLeader(0).Kill()
		f.startFollower()
		time.Sleep(catchUpTime)

		f.requireCurrentBackup()
		require.Equal(t, snapshots, f.listShardSnapshots())

		// A shard's report holds the time of the control group's copy, so their lags add up.
		time.Sleep(catchUpTime)
		require.Less(t, f.getBackupStatus().GetAgeSeconds(), 2*catchUpTime.Seconds())
	})
}

func TestDirectoryStaysBoundedAndCurrentWhileSlowSnapshotsReplaceItsLogs(t *testing.T) {
	if testing.Short() {
		t.Skip("writes several MiB of metadata")
	}
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		const keyCount = 256
		f.putObjects(keyCount, inlineSize)
		follower := f.startFollower()
		time.Sleep(catchUpTime)
		f.fileSystem.SetFaultHook(func(operation filesystem.Operation, name string) error {
			if (operation == filesystem.OperationWrite) && strings.HasSuffix(name, ".snapshot") {
				time.Sleep(5 * time.Second)
			}
			return nil
		})

		// The overwrites add 3 MiB to each shard's log.
		for range 6 {
			f.putObjects(keyCount, inlineSize)
			for range 3 {
				time.Sleep(catchUpTime)
				require.Less(t, time.Since(f.openBackup().GetTime()), catchUpTime)
			}
		}

		f.fileSystem.SetFaultHook(nil)
		f.WaitUntil(time.Minute, func() error {
			for _, group := range f.openBackup().Groups {
				if group.Log.SizeBytes > max(group.Snapshot.SizeBytes/2, 1<<20) {
					return fmt.Errorf("%s has %d bytes", group.Log.Name, group.Log.SizeBytes)
				}
			}
			return nil
		})
		require.ErrorIs(t, follower.stop(), context.Canceled)
		f.requireCurrentBackup()
	})
}

func TestFragmentsOutliveAShortReadLeaseUntilTheBackupHasMovedOnOrExpired(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ReadLease.Duration = time.Second }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		requireStoredFragments := func() {
			storedCount, missingCount := f.countFragments()
			require.Positive(t, storedCount)
			require.Zero(t, missingCount)
		}
		countDeletedFragments := func() (count float64) {
			for _, node := range f.ListNodes(config.RoleMetadata) {
				count += testutil.ReadMetric(t, node.GetRunning().Metrics(), "cpstore_metadata_deleted_fragments_total")
			}
			return count
		}
		f.putObjects(8, stripedSize)
		follower := f.startFollower()
		time.Sleep(catchUpTime)
		for range 20 {
			f.putObjects(8, stripedSize)
			time.Sleep(time.Second)
			requireStoredFragments()
		}
		require.Positive(t, countDeletedFragments(), "reclamation must go on beside a follower")

		require.ErrorIs(t, follower.stop(), context.Canceled)
		f.putObjects(8, stripedSize)
		time.Sleep(time.Minute)
		requireStoredFragments()

		time.Sleep(90 * time.Second)
		storedCount, _ := f.countFragments()
		require.Zero(t, storedCount, "a stopped backup must not keep garbage")
	})
}

func TestUnfinishedSnapshotReleasesNoFragmentOfTheDurableCopy(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.Settings.ReadLease.Duration = time.Second
		options.Settings.ShardCount = 1
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		// The inline objects give the snapshot several chunks.
		f.putObjects(200, inlineSize)
		clear(f.versions)
		f.putObjects(8, stripedSize)
		follower := f.startFollower()
		time.Sleep(catchUpTime)
		require.ErrorIs(t, follower.stop(), context.Canceled)
		f.putObjects(8, stripedSize)
		time.Sleep(5 * time.Second)

		// The next follower takes the log for damaged, and the disk is full before the end of its snapshot.
		durable := f.openBackup().Groups[0]
		var snapshotWriteCount atomic.Int64
		f.fileSystem.SetFaultHook(func(operation filesystem.Operation, name string) error {
			switch {
			case operation != filesystem.OperationWrite:
			case strings.HasSuffix(name, durable.Log.Name):
				return syscall.EIO
			case strings.HasSuffix(name, ".snapshot") && (snapshotWriteCount.Add(1) > 2):
				return syscall.ENOSPC
			}
			return nil
		})
		follower = f.startFollower()
		time.Sleep(30 * time.Second)
		require.ErrorIs(t, follower.stop(), syscall.ENOSPC)

		require.Equal(t, durable, f.openBackup().Groups[0])
		storedCount, missingCount := f.countFragments()
		require.Positive(t, storedCount)
		require.Zero(t, missingCount)
	})
}

func TestClusterThatFormedAnewDoesNotReplaceTheBackup(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects(8, stripedSize)
		follower := f.startFollower()
		time.Sleep(catchUpTime)

		for _, node := range f.ListNodes("") {
			node.ReplaceDisk(filesystem.NewMemory())
		}
		for _, node := range f.ListNodes("") {
			require.NoError(t, node.Start())
		}
		time.Sleep(time.Minute)

		require.ErrorContains(t, follower.stop(), "the cluster has formed anew")
		options := f.newOptions()
		options.Router = f.NewRouter("backup")
		require.ErrorContains(t, backup.Run(t.Context(), options), "but this is cluster")
		f.requireCurrentBackup()
	})
}
