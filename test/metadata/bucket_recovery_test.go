package metadata_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// pruneTombstone creates and deletes other buckets until the map drops the tombstone with bucketID.
func (f *fixture) pruneTombstone(bucketID protocol.BucketID, beforeBatch func()) {
	const batchSize = 128
	for firstIndex := 0; f.refreshView().Bucket(bucketID) != nil; firstIndex += batchSize {
		beforeBatch()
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
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		bucketID := f.refreshView().BucketByName(bucketName).Id
		f.requireOutcomeAfterRecreation(func() {
			var backupDisk *filesystem.Memory
			f.pruneTombstone(bucketID, func() {
				backupDisk = filesystem.NewMemory()
				f.updateBackup(backupDisk)
			})
			// The first recovery finds the archived tombstone only in the backup's log. The second finds it in rows.
			f.restoreMetadata(f.updateBackup(backupDisk))
			f.restoreMetadata(f.copyMetadata())
		})
	})
}

func TestOldShardCopyExposesNoObjectInRecreatedBucket(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putFullStripes("old-", 30)
		backup := f.copyMetadata()
		oldKeys := slices.Collect(maps.Keys(f.contents))
		for _, key := range oldKeys {
			_, err := f.store.Delete(t.Context(), bucketName, key, client.DeleteOptions{})
			require.NoError(t, err)
		}
		clear(f.contents)
		require.NoError(t, f.store.DeleteBucket(t.Context(), bucketName))
		require.NoError(t, f.store.CreateBucket(t.Context(), bucketName, client.BucketOptions{}))
		time.Sleep(30 * time.Second)

		// The storage servers have the new map.
		f.restoreMetadata(backup)

		for _, key := range oldKeys {
			_, err := f.store.Stat(t.Context(), bucketName, key)
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		f.putObjects()
		f.requireContents()
		require.EqualValues(t, len(f.contents), f.runClusterCheck().ObjectCount)
	})
}

func TestOldShardCopyRepeatsTheDeletionOfABucket(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObject("old", stripedSize)
		backup := f.copyMetadata()
		_, err := f.store.Delete(t.Context(), bucketName, "old", client.DeleteOptions{})
		require.NoError(t, err)
		require.NoError(t, f.store.DeleteBucket(t.Context(), bucketName))
		time.Sleep(time.Second)

		f.restoreMetadata(backup)
		require.Nil(t, f.refreshView().BucketByName(bucketName))
		require.NoError(t, f.store.CreateBucket(t.Context(), bucketName, client.BucketOptions{}))
		_, err = f.store.Stat(t.Context(), bucketName, "old")
		require.ErrorIs(t, err, client.ErrNotFound)
	})
}

// restoreWithoutCachedMaps is restoreMetadata after the storage servers have lost their copies of the map.
func (f *fixture) restoreWithoutCachedMaps(source *backup.Reader) {
	powerOffNodes(f.listMetadataNodes())
	options := f.newRecoveryOptions(source)
	for _, node := range f.ListNodes(config.RoleStorage) {
		node.Kill()
		require.NoError(f.t, node.GetFileSystem().RemoveAll(simcluster.DataDirectory+"/agent"))
		f.startNodes(node)
		options.Addresses = append(options.Addresses, node.Config.Address)
	}
	f.emptyNodes(f.listMetadataNodes()...)
	time.Sleep(5 * time.Second)
	require.NoError(f.t, recovery.RecoverGroups(f.t.Context(), options))
}

func TestRecoveredMapShortensNoRetention(t *testing.T) {
	for _, oldRetention := range []time.Duration{0, time.Second} {
		t.Run(oldRetention.String(), func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				setRetention := func(retention time.Duration) {
					update := client.BucketUpdate{Retention: &retention, MayShortenRetention: true}
					require.NoError(t, f.store.UpdateBucket(t.Context(), bucketName, update))
				}
				setRetention(oldRetention)
				backupDisk := filesystem.NewMemory()
				oldControlCopy := f.updateBackup(backupDisk).Groups[protocol.ControlGroupID]
				setRetention(time.Hour)
				retained := client.StatOptions{VersionID: f.putObject("key", stripedSize).VersionID}
				f.putObject("key", stripedSize)
				source := f.updateBackup(backupDisk)
				source.Groups[protocol.ControlGroupID] = oldControlCopy

				f.restoreWithoutCachedMaps(source)
				time.Sleep(10 * time.Second)
				_, err := f.store.StatWithOptions(t.Context(), bucketName, "key", retained)
				require.NoError(t, err)

				setRetention(oldRetention)
				time.Sleep(5 * time.Second)
				_, err = f.store.StatWithOptions(t.Context(), bucketName, "key", retained)
				require.ErrorIs(t, err, client.ErrNotFound)
			})
		})
	}
}

// The shards' copies are newer than every surviving map: they reference a bucket and a disk that it lacks.
func TestShardsThatAreNewerThanTheRecoveredMapKeepTheirObjects(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		backupDisk := filesystem.NewMemory()
		oldControlCopy := f.updateBackup(backupDisk).Groups[protocol.ControlGroupID]
		f.addStorageNodes(3)
		f.putFullStripes("key-", 20)
		require.NoError(t, f.store.CreateBucket(t.Context(), "late", client.BucketOptions{}))
		_, err := f.store.Put(t.Context(), "late", "key", strings.NewReader("content"), client.PutOptions{})
		require.NoError(t, err)
		lateName := fmt.Sprint("recovered-", f.refreshView().BucketByName("late").Id)
		source := f.updateBackup(backupDisk)
		source.Groups[protocol.ControlGroupID] = oldControlCopy

		f.restoreWithoutCachedMaps(source)
		outcome, err := f.store.Delete(t.Context(), lateName, "key", client.DeleteOptions{})
		require.NoError(t, err)
		require.NotZero(t, outcome.PreviousVersion)
		f.WaitUntilReady()
		f.waitForHealthyStatus()
		require.NoError(t, f.confirmRecovery(false))
		f.requireReclaimed()
	})
}

func TestRecoveryKeepsMapChangeThatIsOnlyInTheLog(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		survivor := f.listOtherMetadataNodes(f.GetLeader(protocol.ControlGroupID))[0]
		rollBackStorageServers := f.prepareRollback(f.ListNodes(config.RoleStorage)...)
		// The survivor loses power before it receives the commit index.
		for _, sender := range f.listOtherMetadataNodes(survivor) {
			f.Network.SetDelay(sender.Config.Name, survivor.Config.Name, 20*time.Millisecond)
		}
		f.listOtherMetadataNodes(f.GetLeader(protocol.ControlGroupID))[1].PowerOff()
		require.NoError(t, f.store.CreateBucket(t.Context(), "last", client.BucketOptions{}))
		powerOffNodes(f.listMetadataNodes())
		rollBackStorageServers()

		f.Network.Heal()
		f.startNodes(survivor)
		require.NoError(t, f.recoverGroups(nil))
		require.NotNil(t, f.refreshView().BucketByName("last"))
		_, err := f.store.Stat(t.Context(), "last", "key")
		require.ErrorIs(t, err, client.ErrNotFound)
		require.NotErrorIs(t, err, client.ErrBucketNotFound)
	})
}
