package metadata_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// putFullStripes writes objects that have all k+m fragments.
func (f *fixture) putFullStripes(prefix string, objectCount int) {
	for index := range objectCount {
		f.putObject(fmt.Sprint(prefix, index), 200_000)
	}
}

// copyMetadata returns a copy of the first metadata server's disk, taken while the server is stopped.
func (f *fixture) copyMetadata() *filesystem.Memory {
	time.Sleep(30 * time.Second)
	source := f.listMetadataNodes()[0]
	require.NoError(f.t, source.Shutdown())
	backup := source.GetFileSystem().Clone()
	require.NoError(f.t, backup.RemoveAll(simcluster.DataDirectory+"/before-recovery"))
	f.startNodes(source)
	return backup
}

// restoreMetadata empties every metadata server, recovers the first one from backup, and starts them.
func (f *fixture) restoreMetadata(backup *filesystem.Memory, retiredNames ...string) {
	require.NoError(f.t, f.store.Close())
	nodes := f.listMetadataNodes()
	for _, lost := range nodes {
		lost.ReplaceDisk(filesystem.NewMemory())
	}
	nodes[0].ReplaceDisk(backup.Clone())
	environment := node.Environment{FS: nodes[0].GetFileSystem(), Logger: slog.New(slog.DiscardHandler)}
	require.NoError(f.t, node.RecoverMetadata(f.t.Context(), nodes[0].Config, nil, environment, retiredNames...))
	f.startNodes(nodes...)
	f.store = f.NewClient("client")
}

func (f *fixture) waitForHealthyStatus() *admin.Status {
	f.t.Helper()
	status, err := admin.WaitUntilHealthy(f.newContext(20*time.Minute), f.router)
	require.NoError(f.t, err)
	return status
}

// retireStorageNodes drains servers together, and stops them once the cluster is healthy.
func (f *fixture) retireStorageNodes(numbers ...int) {
	for _, number := range numbers {
		require.NoError(f.t, admin.DrainNode(f.t.Context(), f.router, fmt.Sprint("storage-", number)))
	}
	f.waitForHealthyStatus()
	for _, number := range numbers {
		f.GetNode(fmt.Sprint("storage-", number)).Kill()
	}
}

func (f *fixture) runClusterCheck() *admin.CheckResult {
	result, err := admin.CheckCluster(f.t.Context(), f.router, admin.CheckOptions{VerifyData: true})
	require.NoError(f.t, err)
	return result
}

// configureShortTimers shortens drains, and the time until an unknown fragment would be deleted.
func configureShortTimers(options *simcluster.Options) {
	options.Settings.ReadLease.Duration = 5 * time.Second
	options.Settings.StageTimeout.Duration = 10 * time.Second
}

// No object is replaced or deleted after the copy; three of ten storage servers are drained.
func TestRecoveryFromOldCopyReturnsUnreplacedObjects(t *testing.T) {
	runSimulation(t, func(options *simcluster.Options) { options.StorageCount = 10 }, func(t *testing.T, f *fixture) {
		const objectCount = 100
		f.putFullStripes("key-", objectCount)
		backup := f.copyMetadata()
		for number := 1; number <= 3; number++ {
			f.retireStorageNodes(number)
		}
		f.restoreMetadata(backup)
		time.Sleep(time.Minute)
		for _, restarted := range f.ListNodes(config.RoleStorage)[3:] {
			restarted.Kill()
			f.startNodes(restarted)
		}
		time.Sleep(8*time.Minute + 30*time.Second)
		f.requireContents()
		result := f.runClusterCheck()
		require.Zero(t, result.DegradedStripeCount)
		require.EqualValues(t, 6*objectCount, result.FragmentCount, "moved fragments must be adopted in place")
	})
}

func TestRecoveryAfterEveryStorageServerOfTheCopyWasRetired(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 5)
		var retiredNames []string
		for _, retired := range f.ListNodes(config.RoleStorage) {
			retiredNames = append(retiredNames, retired.Config.Name)
		}
		backup := f.copyMetadata()
		f.addStorageNodes(6)
		f.retireStorageNodes(1, 2, 3, 4, 5, 6)

		for name, expectedMessage := range map[string]string{"absent": "does not list", "metadata-1": "holds"} {
			environment := node.Environment{FS: backup.Clone(), Logger: slog.New(slog.DiscardHandler)}
			err := node.RecoverMetadata(t.Context(), f.GetNode("metadata-1").Config, nil, environment, name)
			require.ErrorContains(t, err, expectedMessage)
		}
		f.restoreMetadata(backup, retiredNames...)
		time.Sleep(time.Minute)
		f.requireContents()

		// Without one co-voter, a restart needs the majority of witnesses again.
		powerOffNodes(f.listMetadataNodes())
		f.startNodes(f.listMetadataNodes()[:2]...)
		f.requireContents()
	})
}

// The operator repeats the recovery from the same copy, as after a second loss or a mistake in the first run.
func TestSecondRecoveryFromSameCopy(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 10)
		var lastVersion uint64
		// The second copy descends from a recovery.
		for range 2 {
			backup := f.copyMetadata()
			for range 2 {
				f.restoreMetadata(backup)
				time.Sleep(2 * time.Minute)
				for range 100 {
					version := f.putObject("latest", 16).Version
					require.Greater(t, version, lastVersion)
					lastVersion = version
				}
				f.requireContents()
			}
		}
		require.Less(t, lastVersion, uint64(1<<53), "a version must be exact as a JSON number")
	})
}

func TestSecondRecoveryWithClockBehindIsQuarantined(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		backup := f.copyMetadata()
		firstRecoveryTime := time.Now()
		f.restoreMetadata(backup)
		f.WaitUntilReady()

		nodes := f.listMetadataNodes()
		for _, lost := range nodes {
			lost.ReplaceDisk(filesystem.NewMemory())
		}
		nodes[0].ReplaceDisk(backup)
		require.NoError(t, node.RecoverMetadata(t.Context(), nodes[0].Config, nil, node.Environment{
			FS: backup, Logger: slog.New(slog.DiscardHandler), WallClock: func() time.Time { return firstRecoveryTime },
		}))
		f.startNodes(nodes...)
		time.Sleep(30 * time.Second)
		require.True(t, hasQuarantine(nodes[0]))
	})
}

func TestRecoveryPrefersReplicasThatDescendFromAnEarlierRecovery(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		nodes := f.listMetadataNodes()
		// Each election raises the terms in the copy.
		for range 5 {
			powerOffNodes(nodes)
			f.startNodes(nodes...)
			f.putObjects()
		}
		backup := f.copyMetadata()
		f.restoreMetadata(backup)
		f.WaitUntilReady()
		f.putObjects()
		time.Sleep(time.Second)
		powerOffNodes(nodes)
		nodes[2].ReplaceDisk(backup)
		require.NoError(t, f.recoverMetadata(nodes[1], nodes[2]))
		f.startNodes(nodes[1])
		f.requireContents()
	})
}
