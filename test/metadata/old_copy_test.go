package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// putFullStripes writes objects that have all k+m fragments.
func (f *fixture) putFullStripes(prefix string, objectCount int) {
	for index := range objectCount {
		f.putObject(fmt.Sprint(prefix, index), 200_000)
	}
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
		backup := f.copyMetadata()
		added := f.addStorageNodes(6)
		f.retireStorageNodes(1, 2, 3, 4, 5, 6)

		f.emptyNodes(f.listMetadataNodes()...)
		require.ErrorContains(t, f.recoverGroups(backup), "--node")
		options := f.newRecoveryOptions(backup)
		options.Addresses = append(options.Addresses, added[0].Config.Address)
		require.NoError(t, recovery.RecoverGroups(t.Context(), options))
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

func TestSecondRecoveryWithClockBehindRepeatsNoVersion(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		backup := f.copyMetadata()
		f.restoreMetadata(backup)
		lost := f.putObject("latest", 16)

		f.emptyNodes(f.listMetadataNodes()...)
		for _, node := range f.ListNodes("") {
			node.SetClockOffset(-24 * time.Hour)
		}
		require.NoError(t, f.recoverGroups(backup))
		for _, node := range f.ListNodes("") {
			node.SetClockOffset(0)
		}
		time.Sleep(10 * time.Second)
		require.Greater(t, f.putObject("latest", 16).Version, lost.Version+(1<<39))
	})
}

func TestRecoveryPrefersReplicasThatDescendFromAnEarlierRecovery(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		nodes := f.listMetadataNodes()
		nodes[0].PowerOff()
		// Each election raises the terms of the replicas that are then thought lost.
		for range 5 {
			f.startNodes(nodes[1:]...)
			f.putObjects()
			powerOffNodes(nodes[1:])
		}
		f.startNodes(nodes[0])
		require.NoError(t, f.recoverGroups(nil))
		f.emptyNodes(nodes[1])
		time.Sleep(30 * time.Second)
		f.putObjects()

		nodes[0].PowerOff()
		f.startNodes(nodes[2])
		require.NoError(t, f.recoverGroups(nil))
		f.requireContents()
	})
}
