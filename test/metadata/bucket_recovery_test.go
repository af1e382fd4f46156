package metadata_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// pruneTombstone creates and deletes other buckets until the map drops the tombstone with bucketID.
func (f *fixture) pruneTombstone(bucketID protocol.BucketID) {
	const batchSize = 128
	for firstIndex := 0; f.refreshView().Bucket(bucketID) != nil; firstIndex += batchSize {
		var calls errgroup.Group
		for index := range batchSize {
			calls.Go(func() error {
				name := fmt.Sprint("other-", firstIndex+index)
				err := f.store.CreateBucket(f.t.Context(), name, client.BucketOptions{})
				if err != nil {
					return err
				}
				return f.store.DeleteBucket(f.t.Context(), name)
			})
		}
		require.NoError(f.t, calls.Wait())
	}
}

// requireOutcomeAfterRecreation deletes the bucket after one put, calls whileDeleted, and creates the bucket again.
// A retry of the put must then return its first outcome.
func (f *fixture) requireOutcomeAfterRecreation(whileDeleted func()) {
	t := f.t
	options := client.PutOptions{Identity: client.Identity{WriteID: client.NewWriteID()}}
	first, err := f.putContent("key", []byte("content"), options)
	require.NoError(t, err)
	_, err = f.store.Delete(t.Context(), bucketName, "key", client.DeleteOptions{})
	require.NoError(t, err)
	require.NoError(t, f.store.DeleteBucket(t.Context(), bucketName))
	whileDeleted()
	require.NoError(t, f.store.CreateBucket(t.Context(), bucketName, client.BucketOptions{}))

	retry, err := f.putContent("key", []byte("content"), options)
	require.NoError(t, err)
	require.Equal(t, first.Version, retry.Version)
	_, err = f.store.Stat(t.Context(), bucketName, "key")
	require.ErrorIs(t, err, client.ErrNotFound)
	f.putObjects()
	f.requireContents()
}

func TestBucketDeletedBeforeRecoveryKeepsItsOutcomes(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		f.requireOutcomeAfterRecreation(func() { f.restoreMetadata(f.copyMetadata()) })
	})
}

func TestPrunedBucketKeepsItsOutcomesAcrossRecoveries(t *testing.T) {
	if testing.Short() {
		t.Skip("deletes over 4,096 buckets")
	}
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 1
		options.StorageCount = 2
		options.Settings.ReplicaCount = 1
		options.Settings.ShardCount = 1
		options.Settings.DataFragments = 1
		options.Settings.ParityFragments = 1
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		bucketID := f.refreshView().BucketByName(bucketName).Id
		f.requireOutcomeAfterRecreation(func() {
			f.pruneTombstone(bucketID)
			// After a power loss, the first recovery finds the archive only in the log. The second finds it in rows.
			for range 2 {
				time.Sleep(5 * time.Second)
				survivor := f.listMetadataNodes()[0]
				survivor.PowerOff()
				backup := survivor.GetFileSystem().Clone()
				require.NoError(t, backup.RemoveAll(simcluster.DataDirectory+"/before-recovery"))
				f.restoreMetadata(backup)
			}
		})
	})
}

func TestOldShardCopyExposesNoObjectInRecreatedBucket(t *testing.T) {
	configure := func(options *simcluster.Options) { options.MetadataCount = 4 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putFullStripes("old-", 30)
		nodes := f.listMetadataNodes()
		var oldCopies []*filesystem.Memory
		for _, source := range nodes[1:] {
			require.NoError(t, source.Shutdown())
			oldCopies = append(oldCopies, source.GetFileSystem().Clone())
			f.startNodes(source)
		}
		oldKeys := slices.Collect(maps.Keys(f.contents))
		for _, key := range oldKeys {
			_, err := f.store.Delete(t.Context(), bucketName, key, client.DeleteOptions{})
			require.NoError(t, err)
		}
		clear(f.contents)
		require.NoError(t, f.store.DeleteBucket(t.Context(), bucketName))
		require.NoError(t, f.store.CreateBucket(t.Context(), bucketName, client.BucketOptions{}))
		time.Sleep(30 * time.Second)

		// The survivor has the new map, but no replica of some shards.
		powerOffNodes(nodes)
		for index, oldCopy := range oldCopies {
			nodes[index+1].ReplaceDisk(oldCopy)
		}
		require.NoError(t, f.recoverMetadata(nodes[0], nodes[1:]...))
		f.startNodes(nodes...)

		for _, key := range oldKeys {
			_, err := f.store.Stat(t.Context(), bucketName, key)
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		f.putObjects()
		f.requireContents()
		require.EqualValues(t, len(f.contents), f.runClusterCheck().ObjectCount)
	})
}

func TestRecoveryKeepsMapChangeThatIsOnlyInTheLog(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		survivor := f.listOtherMetadataNodes(f.GetLeader(protocol.ControlGroupID))[0]
		// The survivor loses power before it receives the commit index.
		for _, sender := range f.listOtherMetadataNodes(survivor) {
			f.Network.SetDelay(sender.Config.Name, survivor.Config.Name, 20*time.Millisecond)
		}
		f.listOtherMetadataNodes(f.GetLeader(protocol.ControlGroupID))[1].PowerOff()
		require.NoError(t, f.store.CreateBucket(t.Context(), "last", client.BucketOptions{}))
		powerOffNodes(f.listMetadataNodes())

		f.restoreMetadata(survivor.GetFileSystem().Clone())
		_, err := f.store.Stat(t.Context(), "last", "key")
		require.ErrorIs(t, err, client.ErrNotFound)
		require.NotErrorIs(t, err, client.ErrBucketNotFound)
	})
}
