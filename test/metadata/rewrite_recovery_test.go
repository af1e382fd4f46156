package metadata_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// deleteResurrectedFiles expects that fsck names exactly those files of the pack as unreadable, and deletes them.
func (f *fixture) deleteResurrectedFiles(endIndex int) {
	f.t.Helper()
	var expectedNames []string
	for index := range endIndex {
		expectedNames = append(expectedNames, bucketName+"/"+formatPackedKey(index))
		_, err := f.readObject(f.newContext(time.Minute), formatPackedKey(index))
		require.Error(f.t, err)
	}
	require.ElementsMatch(f.t, expectedNames, f.runClusterCheck().UnreadableObjects)
	f.deletePackedFiles(0, endIndex)
}

// The copy names a stripe that two rewrites have replaced. Some fragments of the last have moved, and two are lost.
func TestRecoveryAdoptsRewrittenStripe(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureOnePack(options)
		options.StorageCount = 10
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.publishPack()
		backup := f.copyMetadata()
		for _, endIndex := range []int{2, 4} {
			f.deletePackedFiles(endIndex-2, endIndex)
			time.Sleep(2 * compactionTime)
		}
		names := f.listStripeNodes(formatPackedKey(4))
		require.NoError(t, admin.DrainNode(t.Context(), f.router, names[1]))
		f.waitForHealthyStatus()
		f.GetNode(names[0]).PowerOff()
		f.GetNode(names[3]).PowerOff()

		// The second recovery loses the first adoption, whose stripe is then a further candidate.
		for range 2 {
			f.restoreMetadata(backup)
			time.Sleep(time.Minute)
			f.requireContents()
		}
		f.startNodes(f.GetNode(names[0]), f.GetNode(names[3]))
		f.deleteResurrectedFiles(4)
		f.waitForHealthyStatus()
		require.NoError(t, f.confirmRecovery(false))
		f.waitForFragmentCount(6)
		f.requireContents()

		f.deletePackedFiles(4, packedFileCount)
		f.waitForFragmentCount(0)
	})
}

// The old stripe still exists, so the files whose deletes were lost must be readable again once its servers return.
func TestRecoveryDropsNoFileWhileTheOldStripeMayReturn(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureOnePack(options)
		options.StorageCount = 12
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.publishPack()
		backup := f.copyMetadata()
		resurrectedKey := formatPackedKey(0)
		resurrected := f.contents[resurrectedKey]
		var holders []*simcluster.Node
		for _, name := range f.listStripeNodes(resurrectedKey) {
			holders = append(holders, f.GetNode(name))
		}
		// Two holders miss the deletes of the old stripe, and two more stop before its lease ends.
		powerOffNodes(holders[:2])
		f.deletePackedFiles(0, packedFileCount-1)
		survivorKey := formatPackedKey(packedFileCount - 1)
		for len(f.listStripeNodes(survivorKey)) == len(holders) {
			time.Sleep(time.Second)
		}
		powerOffNodes(holders[2:4])

		f.restoreMetadata(backup)
		time.Sleep(time.Minute)
		require.ErrorContains(t, f.confirmRecovery(false), "the recovery is incomplete")
		f.startNodes(holders[:4]...)
		f.waitForHealthyStatus()
		require.NoError(t, f.confirmRecovery(false))
		f.waitForFragmentCount(6)
		f.contents[resurrectedKey] = resurrected
		f.requireContents()
	})
}

// stopHoldersOfReplacedStripe deletes all files of the pack but the last. It returns four stopped servers that have
// missed the deletion of the first stripe, and none of which has a fragment of the second.
func (f *fixture) stopHoldersOfReplacedStripe() (holders []*simcluster.Node) {
	survivorKey := formatPackedKey(packedFileCount - 1)
	names := f.listStripeNodes(survivorKey)
	for _, name := range names[:4] {
		holders = append(holders, f.GetNode(name))
	}
	f.fillDisks(holders...)
	powerOffNodes(holders[:2])
	f.deletePackedFiles(0, packedFileCount-1)
	for len(f.listStripeNodes(survivorKey)) == len(names) {
		time.Sleep(time.Second)
	}
	powerOffNodes(holders[2:])
	return holders
}

// Only a copy could restore the dropped files, so the adoption must wait for servers that are merely silent.
func TestRecoveryOnFullDisksDropsNoFileWhileTheOldStripeMayReturn(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates several minutes")
	}
	configure := func(options *simcluster.Options) {
		configureOnePack(options)
		options.StorageCount = 12
	}
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		f.publishPack()
		backup, contents := f.copyMetadata(), maps.Clone(f.contents)
		holders := f.stopHoldersOfReplacedStripe()
		f.fillDisks(f.ListNodes(config.RoleStorage)...)
		f.restoreMetadata(backup)
		time.Sleep(time.Minute)
		f.startNodes(holders...)
		f.contents = contents
		f.finishRecovery(nil)
	})
}

func TestAdoptionOnFullDisksOutlastsWriteIDRetention(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates several minutes")
	}
	configure := func(options *simcluster.Options) {
		configureOnePack(options)
		options.StorageCount = 12
		options.Settings.WriteIDRetention.Duration = 20 * time.Second
	}
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		f.publishPack()
		backup := f.copyMetadata()
		f.deletePackedFiles(0, packedFileCount-1)
		time.Sleep(2 * compactionTime)
		var holders []*simcluster.Node
		for _, name := range f.listStripeNodes(formatPackedKey(packedFileCount - 1)) {
			holders = append(holders, f.GetNode(name))
		}
		powerOffNodes(slices.Concat(f.listMetadataNodes(), holders))
		f.restoreMetadata(backup)
		// The horizon follows the latest write ID.
		f.putObject("inline", 1)
		f.fillDisks(f.ListNodes(config.RoleStorage)...)
		time.Sleep(2 * time.Minute)
		f.startNodes(holders...)
		var deletedKeys []string
		for index := range packedFileCount - 1 {
			deletedKeys = append(deletedKeys, formatPackedKey(index))
		}
		f.finishRecovery(deletedKeys)
	})
}

func TestDroppedFilesReturnWithDrainingServers(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureOnePack(options)
		options.StorageCount = 12
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.publishPack()
		backup, contents := f.copyMetadata(), maps.Clone(f.contents)
		holders := f.stopHoldersOfReplacedStripe()
		f.restoreMetadata(backup)
		for _, holder := range holders {
			f.drainByForce(holder)
		}
		time.Sleep(time.Minute)
		f.requireContents()
		require.EqualValues(t, packedFileCount-1, f.runClusterCheck().UnreadableObjectCount)

		f.startNodes(holders...)
		f.contents = contents
		f.finishRecovery(nil)
		f.waitForHealthyStatus()
		f.requireContents()
	})
}

// adoptStripeOfOmittedHistory leaves a pack whose stripe has only its first file. The stripe with its last file, whose
// bytes are lastContent, is on the stopped lateServers. It needs 14 storage servers.
func (f *fixture) adoptStripeOfOmittedHistory() (lateServers []*simcluster.Node, lastContent []byte) {
	f.publishPack()
	backup, contents := f.copyMetadata(), maps.Clone(f.contents)
	firstKey, lastKey := formatPackedKey(0), formatPackedKey(packedFileCount-1)
	// A rewrite then avoids the servers of the first stripe, for which an adoption would wait.
	firstNames := f.listStripeNodes(firstKey)
	for _, name := range firstNames {
		f.fillDisks(f.GetNode(name))
	}
	f.deletePackedFiles(1, packedFileCount)
	for slices.Equal(f.listStripeNodes(firstKey), firstNames) {
		time.Sleep(100 * time.Millisecond)
	}
	holder := f.GetNode(f.listStripeNodes(firstKey)[0])
	holder.PowerOff()
	f.restoreMetadata(backup)
	f.waitForConfirmation()

	backup, f.contents = f.copyMetadata(), maps.Clone(contents)
	f.deletePackedFiles(0, packedFileCount-1)
	time.Sleep(2 * compactionTime)
	for _, name := range f.listStripeNodes(lastKey) {
		lateServers = append(lateServers, f.GetNode(name))
	}
	powerOffNodes(slices.Concat(f.listMetadataNodes(), lateServers))
	f.startNodes(holder)
	f.restoreMetadata(backup)
	time.Sleep(time.Minute)
	f.contents = map[string][]byte{firstKey: contents[firstKey]}
	f.requireContents()
	return lateServers, contents[lastKey]
}

// The first search finds only a stripe of the history that an earlier recovery omitted.
func TestAdoptionMergesStripeOfServersThatStartLater(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates several minutes")
	}
	configure := func(options *simcluster.Options) {
		configureOnePack(options)
		options.StorageCount = 14
	}
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		lateServers, lastContent := f.adoptStripeOfOmittedHistory()
		f.startNodes(lateServers...)
		time.Sleep(time.Minute)
		f.contents[formatPackedKey(packedFileCount-1)] = lastContent
		f.requireContents()
	})
}

// A stripe of the history that the first recovery omitted has more live bytes than that of the later history.
func TestAdoptionKeepsFileThatAnEarlierRecoveryRestored(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureOnePack(options)
		options.StorageCount = 12
	}
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		f.publishPack()
		backup := f.copyMetadata()
		restoredKey := formatPackedKey(packedFileCount - 1)
		restored := f.contents[restoredKey]
		firstNames := f.listStripeNodes(restoredKey)
		f.deletePackedFiles(2, packedFileCount)
		for slices.Equal(f.listStripeNodes(formatPackedKey(0)), firstNames) {
			time.Sleep(100 * time.Millisecond)
		}
		// That stripe has one data fragment, so one server that misses the confirmation keeps all of it.
		holder := f.GetNode(f.listStripeNodes(formatPackedKey(0))[0])
		holder.PowerOff()
		f.restoreMetadata(backup)
		// If it also has a fragment of the first stripe, the confirmation waits for the repair.
		f.WaitUntil(time.Hour, func() error {
			time.Sleep(time.Minute)
			return f.confirmRecovery(false)
		})
		f.contents[restoredKey] = restored
		f.requireContents()

		backup = f.copyMetadata()
		f.deletePackedFiles(0, packedFileCount-1)
		time.Sleep(2 * compactionTime)
		f.requireContents()
		powerOffNodes(f.listMetadataNodes())
		f.startNodes(holder)
		f.restoreMetadata(backup)
		time.Sleep(time.Minute)
		f.requireContents()
	})
}

// Every stripe is readable after the adoption, but the files whose deletes were lost are not.
func TestFilesThatAnAdoptionLostCountAsUnreadable(t *testing.T) {
	runSimulation(t, configureOnePack, func(t *testing.T, f *fixture) {
		f.publishPack()
		backup := f.copyMetadata()
		f.deletePackedFiles(0, 2)
		time.Sleep(2 * compactionTime)
		f.restoreMetadata(backup)
		time.Sleep(2 * compactionTime)
		f.requireContents()
		require.ErrorContains(t, f.confirmRecovery(false), "1 unreadable stripes")

		f.deleteResurrectedFiles(2)
		f.waitForHealthyStatus()
		require.NoError(t, f.confirmRecovery(false))
	})
}

func TestCheckInspectsAPackOnceToNameUnreadableObjects(t *testing.T) {
	runSimulation(t, configureOnePack, func(t *testing.T, f *fixture) {
		f.publishPack()
		f.putObject("damaged", stripedSize)
		stripe := f.LookUpSpans(f.router, bucketName, "damaged")[0].Stripe
		for fragmentIndex := range stripe.DiskIds {
			f.FlipFragmentBit(f.router, stripe, fragmentIndex)
		}
		const metricName = "cpstore_metadata_repair_checked_fragments_total"
		initialCount := f.sumMetric(metricName)
		require.Equal(t, []string{bucketName + "/damaged"}, f.runClusterCheck().UnreadableObjects)
		require.Less(t, f.sumMetric(metricName)-initialCount, 6*packedFileCount)
	})
}
