//go:build known

package metadata_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func useOneShard(storageCount int) func(*simcluster.Options) {
	return func(options *simcluster.Options) {
		configureOnePack(options)
		options.StorageCount = storageCount
	}
}

// requireAdoptionNeedsSpace expects that key is unreadable while the disks are full, and intact once they have space.
func (f *fixture) requireAdoptionNeedsSpace(key string) {
	f.t.Helper()
	time.Sleep(3 * time.Minute)
	isUnreadable := slices.Contains(f.runClusterCheck().UnreadableObjects, bucketName+"/"+key)
	testutil.RequireKnownIssue(f.t, isUnreadable, "an object with intact fragments is unreadable")
	require.ErrorContains(f.t, f.confirmRecovery(false), "add disks")
	for _, server := range f.ListNodes(config.RoleStorage) {
		server.GetFileSystem().SetCapacity(1 << 30)
	}
	time.Sleep(3 * time.Minute)
	f.requireContents()
}

func TestKnownIssueMergeOfTwoHistoriesNeedsSpace(t *testing.T) {
	runSimulation(t, useOneShard(14), func(_ *testing.T, f *fixture) {
		lateServers, lastContent := f.adoptStripeOfOmittedHistory()
		f.fillDisks(f.ListNodes(config.RoleStorage)...)
		f.startNodes(lateServers...)
		lastKey := formatPackedKey(packedFileCount - 1)
		f.contents[lastKey] = lastContent
		f.requireAdoptionNeedsSpace(lastKey)
	})
}

func TestKnownIssueAdoptionOfRetiredStripeNeedsSpace(t *testing.T) {
	runSimulation(t, useOneShard(12), func(_ *testing.T, f *fixture) {
		f.publishPack()
		backup, contents := f.copyMetadata(), maps.Clone(f.contents)
		holders := f.stopHoldersOfReplacedStripe()
		f.restoreMetadata(backup)
		for _, holder := range holders {
			f.drainByForce(holder)
		}
		time.Sleep(time.Minute)
		f.fillDisks(f.ListNodes(config.RoleStorage)...)
		f.startNodes(holders...)
		f.contents = contents
		f.requireAdoptionNeedsSpace(formatPackedKey(0))
	})
}

// moveStripeInOneAttempt drains the servers of key's stripe, and lets no move succeed before all drains have begun.
func (f *fixture) moveStripeInOneAttempt(key string) {
	sourceNames := f.listStripeNodes(key)
	var targetNames []string
	for _, server := range f.ListNodes(config.RoleStorage) {
		if !slices.Contains(sourceNames, server.Config.Name) {
			targetNames = append(targetNames, server.Config.Name)
		}
	}
	f.Network.Partition(sourceNames, targetNames)
	for _, name := range sourceNames {
		f.drainByForce(f.GetNode(name))
	}
	time.Sleep(2 * time.Minute)
	f.Network.Heal()
	f.waitForHealthyStatus()
}

// The first search accepts the attempt with the half of its fragments that it finds.
func TestKnownIssueAdoptionOfAcceptedAttemptNeedsSpace(t *testing.T) {
	runSimulation(t, useOneShard(24), func(_ *testing.T, f *fixture) {
		f.putFullStripes("key-", 1)
		backup := f.copyMetadata()
		f.moveStripeInOneAttempt("key-0")
		view := f.refreshView()
		// The recovery needs a quorum of the witnesses, so those are stopped last.
		var lateServers []*simcluster.Node
		for _, name := range f.listStripeNodes("key-0") {
			index := 0
			if view.GetWitnessGroup().HasMember(view.NodeByName(name).Id) {
				index = len(lateServers)
			}
			lateServers = slices.Insert(lateServers, index, f.GetNode(name))
		}
		lateServers = lateServers[:3]
		powerOffNodes(f.listMetadataNodes())
		f.fillDisks(f.ListNodes(config.RoleStorage)...)
		powerOffNodes(lateServers)
		f.restoreMetadata(backup)
		time.Sleep(time.Minute)
		f.startNodes(lateServers...)
		f.requireAdoptionNeedsSpace("key-0")
	})
}

// The backup has a stripe of 4+2, which was re-coded to 4+1 while that was the cluster's coding.
func TestKnownIssueAdoptionOfLowerParityNeedsSpace(t *testing.T) {
	runSimulation(t, useOneShard(8), func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 1)
		backup := f.copyMetadata()
		f.changeSettings(func(settings *protocol.Settings) { settings.ParityFragmentCount = 1 })
		f.setCoding(client.Coding{DataFragments: 4, ParityFragments: 1}, 0)
		time.Sleep(2 * compactionTime)
		f.waitForFragmentCount(5)
		f.fillDisks(f.ListNodes(config.RoleStorage)...)
		require.NoError(t, f.store.UpdateBucket(t.Context(), bucketName, client.BucketUpdate{StopsRecoding: true}))
		f.changeSettings(func(settings *protocol.Settings) { settings.ParityFragmentCount = 2 })
		time.Sleep(time.Minute)
		f.restoreMetadata(backup)
		f.requireAdoptionNeedsSpace("key-0")
	})
}

func TestKnownIssueAdoptionBeforeRevision5NeedsSpace(t *testing.T) {
	configure := func(options *simcluster.Options) {
		useOneShard(10)(options)
		useRevision4(options)
	}
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		f.putFullStripes("key-", 1)
		backup := f.copyMetadata()
		f.setCoding(wideCoding, 0)
		time.Sleep(2 * compactionTime)
		f.waitForFragmentCount(9)
		f.fillDisks(f.ListNodes(config.RoleStorage)...)
		f.restoreMetadata(backup)
		f.requireAdoptionNeedsSpace("key-0")
	})
}

// The backup has every write, so the recovery loses nothing.
func TestKnownIssueRecoveryUnpublishesRunWithDeletedFile(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.requirePublish(f.createRunDirectory(), bucketName, "42")
		f.deleteKey("42/0.bam")
		f.restoreMetadata(f.copyMetadata())
		_, err := f.store.Stat(t.Context(), bucketName, "42/"+client.ManifestName)
		testutil.RequireKnownIssue(t, errors.Is(err, client.ErrNotFound), "the run's manifest is renamed")
	})
}
