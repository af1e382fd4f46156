package metadata_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestRecoveryFromLaggingSurvivor(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		f.putObject("deleted", stripedSize)
		f.putObject("replaced", 100)
		survivingContent := f.contents["replaced"]
		time.Sleep(5 * time.Second)
		survivor := f.listMetadataNodes()[2]
		lostNodes := f.listMetadataNodes()[:2]
		survivor.PowerOff()

		// The survivor misses these changes, and the reclamation that follows them.
		ctx := f.newContext(time.Hour)
		for range 1000 {
			f.putObject("replaced", 100)
		}
		f.contents["replaced"] = survivingContent
		lost, err := f.store.Put(ctx, bucketName, "replaced", bytes.NewReader([]byte("lost")), client.PutOptions{})
		require.NoError(t, err)
		_, err = f.store.Delete(ctx, bucketName, "deleted", client.DeleteOptions{})
		require.NoError(t, err)
		require.NoError(t, f.store.CreateBucket(ctx, "late-bucket", client.BucketOptions{}))
		time.Sleep(8 * time.Minute)
		powerOffNodes(lostNodes)

		f.startNodes(survivor)
		require.NoError(t, f.recoverGroups(nil))
		survivor.PowerOff()
		f.startNodes(survivor)
		time.Sleep(30 * time.Second)

		// The old majority returns where it cannot reach the survivor, and must not resume.
		for _, returning := range lostNodes {
			f.Network.Block(returning.Config.Name, survivor.Config.Name)
		}
		f.startNodes(lostNodes...)
		time.Sleep(30 * time.Second)
		f.separateHosts([]string{"stale"}, listHostNames(survivor))
		_, err = f.NewClient("stale").Stat(f.newContext(10*time.Second), bucketName, "replaced")
		require.ErrorIs(t, err, client.ErrUnavailable)
		f.Network.Heal()
		f.WaitUntilReady()

		_, err = f.readObject(f.newContext(time.Minute), "deleted")
		require.ErrorIs(t, err, client.ErrUnreadable)
		delete(f.contents, "deleted")
		f.requireContents()
		result, err := admin.CheckCluster(ctx, f.router, admin.CheckOptions{})
		require.NoError(t, err)
		require.Equal(t, []string{bucketName + "/deleted"}, result.UnreadableObjects)
		require.Greater(t, f.putObject("replaced", 100).Version, lost.Version, "a version must never repeat")
		require.NotNil(t, f.refreshView().BucketByName("late-bucket"), "the storage servers had cached the bucket")
	})
}

func TestLostWriteResolvesAsUnknown(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		kept := f.putObject("kept", 100)
		source := f.copyMetadata()
		lost := f.putObject("lost", 100)
		f.restoreMetadata(source)

		outcome, err := f.store.Resolve(t.Context(), bucketName, "kept", kept.WriteID)
		require.NoError(t, err)
		require.Equal(t, kept.Version, outcome.Version)
		_, err = f.store.Resolve(t.Context(), bucketName, "lost", lost.WriteID)
		require.ErrorIs(t, err, client.ErrWriteIDExpired)

		options := client.PutOptions{Identity: client.Identity{WriteID: lost.WriteID}}
		repeated, err := f.putContent("lost", f.contents["lost"], options)
		require.NoError(t, err)
		require.Greater(t, repeated.Version, lost.Version)
		f.requireContents()
	})
}

// Each lost shard takes the later of its survivor and the backup. The other groups do not change.
func TestRecoveryChangesOnlyTheLostGroups(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 7
		options.Settings.ShardCount = 14
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putObjects()
		source := f.copyMetadata()
		lostNodes := f.listReplicaNodes(0)
		expectedSources := map[protocol.GroupID]recovery.Source{}
		for _, group := range f.refreshView().Groups() {
			isLost := func(node *simcluster.Node) bool { return slices.Contains(lostNodes, node) }
			survivorCount := len(slices.DeleteFunc(f.listReplicaNodes(group.Id), isLost))
			if survivorCount < 2 {
				expectedSources[group.Id] = []recovery.Source{
					recovery.SourceBackup, recovery.SourceReplica,
				}[survivorCount]
			}
			if (survivorCount > 0) && (group.Id != protocol.ControlGroupID) {
				f.putObject(f.makeKeyInShard("after-backup-", group.Id), stripedSize)
			}
		}
		require.Less(t, len(expectedSources), 14)
		time.Sleep(time.Second)
		powerOffNodes(lostNodes)

		require.ErrorContains(t, f.recoverGroups(nil), "have no replica")
		sources := map[protocol.GroupID]recovery.Source{}
		for _, group := range f.planRecovery(source).Groups {
			sources[group.GroupID] = group.Source
		}
		require.Equal(t, expectedSources, sources)
		require.False(t, f.router.View().HasRecoveryAfter(0), "a refusal and a dry run must change nothing")

		require.NoError(t, f.recoverGroups(source))
		for _, group := range f.refreshView().Groups() {
			require.Equal(t, expectedSources[group.Id] != "", group.Recovery != nil, "group %d", group.Id)
		}
		require.Empty(t, f.planRecovery(source).Groups)
		f.requireContents()
		f.startNodes(lostNodes...)
		f.waitForHealthyStatus()
		f.requireContents()
	})
}

func TestRecoveryWithoutAnyCopyRestartsShardsEmpty(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		lost := f.putObject("lost", stripedSize)
		nodes := f.listMetadataNodes()
		powerOffNodes(nodes)
		f.emptyNodes(nodes[0])
		options := f.newRecoveryOptions(nil)
		options.Addresses = append(options.Addresses, f.GetNode("storage-1").Config.Address)
		options.AllowsEmptyShards = true
		require.NoError(t, recovery.RecoverGroups(t.Context(), options))

		_, err := f.store.Resolve(t.Context(), bucketName, "lost", lost.WriteID)
		require.ErrorIs(t, err, client.ErrWriteIDExpired)
		require.Greater(t, f.putObject("lost", stripedSize).Version, lost.Version)
		f.requireContents()
	})
}

func TestRestoreRefusesANewClusterWithBuckets(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		source := f.copyMetadata()
		f.emptyNodes(f.listMetadataNodes()...)
		newStore := f.NewClient("new-client")
		f.createBucketInEmptyCluster("new")
		require.ErrorContains(t, f.recoverGroups(source), "has buckets")
		require.NoError(t, newStore.DeleteBucket(t.Context(), "new"))
		time.Sleep(time.Second)
		require.NoError(t, f.recoverGroups(source))
	})
}

// The time of a recovery fences attempts and write IDs, so it must not come from one wrong clock.
func TestRecoveryIgnoresTheWrongClockOfItsServer(t *testing.T) {
	for _, offset := range []time.Duration{-5 * time.Hour, 5 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				source := f.copyMetadata()
				lost := f.putObject("lost", stripedSize)
				nodes := f.listMetadataNodes()
				powerOffNodes(nodes)
				nodes[0].SetClockOffset(offset)
				f.emptyNodes(nodes[0])
				require.NoError(t, f.recoverGroups(source))
				_, err := f.store.Resolve(t.Context(), bucketName, "lost", lost.WriteID)
				require.ErrorIs(t, err, client.ErrWriteIDExpired)
				f.putObject("lost", stripedSize)
			})
		})
	}
}

func TestRecoveryTakesTheLaterOfTwoSurvivors(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 5
		options.Settings.ReplicaCount = 5
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		nodes := f.listMetadataNodes()
		nodes[0].PowerOff()
		f.putObjects()
		time.Sleep(time.Second)
		powerOffNodes(nodes[2:])
		f.startNodes(nodes[0])
		require.NoError(t, f.recoverGroups(nil))
		f.requireContents()
	})
}

func TestClusterThatFormedAgainReclaimsNothing(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		// The storage servers have not confirmed the newest fragments yet, so they keep asking about them.
		f.putObjects()
		nodes := f.listMetadataNodes()
		powerOffNodes(nodes)
		var originalDisks []*filesystem.Memory
		for _, emptied := range nodes {
			originalDisks = append(originalDisks, emptied.GetFileSystem())
			emptied.ReplaceDisk(filesystem.NewMemory())
		}
		oldEpoch := f.router.View().Epoch()
		f.startNodes(nodes...)
		f.createBucketInEmptyCluster("first")
		// The new cluster's epoch passes that of the storage servers' cached maps.
		newStore := f.NewClient("new-client")
		for index := range oldEpoch + 10 {
			require.NoError(t, newStore.CreateBucket(t.Context(), fmt.Sprint("new-", index), client.BucketOptions{}))
		}
		require.NoError(t, newStore.Close())
		time.Sleep(8 * time.Minute)

		powerOffNodes(nodes)
		for index, restored := range nodes {
			restored.ReplaceDisk(originalDisks[index])
		}
		f.startNodes(nodes...)
		f.WaitUntilReady()
		f.requireContents()
		require.Len(t, f.refreshView().Buckets(), 1, "a cached map holds records of the other cluster")
	})
}
