package metadata_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// recoverMetadata runs the recovery on target, with copies of the other stopped survivors' directories.
func (f *fixture) recoverMetadata(target *simcluster.Node, others ...*simcluster.Node) error {
	var directories []string
	for _, other := range others {
		directory := "/" + other.Config.Name
		_, err := vfs.Clone(other.GetFileSystem(), target.GetFileSystem(), simcluster.DataDirectory, directory)
		require.NoError(f.t, err)
		directories = append(directories, directory)
	}
	return node.RecoverMetadata(f.t.Context(), target.Config, directories, node.Environment{FS: target.GetFileSystem(), Logger: slog.New(slog.DiscardHandler)})
}

func powerOffNodes(nodes []*simcluster.Node) {
	for _, stopped := range nodes {
		stopped.PowerOff()
	}
}

func TestRecoveryFromLaggingSurvivor(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		f.putObject("deleted", stripedSize)
		f.putObject("replaced", 100)
		survivingContent := f.contents["replaced"]
		time.Sleep(5 * time.Second)
		survivor, lostNodes := f.listMetadataNodes()[2], f.listMetadataNodes()[:2]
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
		require.NoError(t, f.store.CreateBucket(ctx, "lost-bucket", client.BucketOptions{}))
		time.Sleep(8 * time.Minute)
		powerOffNodes(lostNodes)
		oldStoreID := f.router.View().NodeByName(lostNodes[0].Config.Name).StoreId

		require.NoError(t, f.recoverMetadata(survivor))
		survivor.PowerOff()
		f.startNodes(survivor)
		time.Sleep(30 * time.Second)

		// The old majority returns where it cannot reach the survivor, and must not resume.
		for _, returning := range lostNodes {
			f.Network.Block(returning.Config.Name, survivor.Config.Name)
		}
		f.startNodes(lostNodes...)
		time.Sleep(30 * time.Second)
		require.True(t, hasQuarantine(lostNodes[0]) && hasQuarantine(lostNodes[1]))
		f.Network.Heal()
		f.waitForNewStore(lostNodes[0], oldStoreID)

		_, err = f.readObject(f.newContext(time.Minute), "deleted")
		require.ErrorIs(t, err, client.ErrUnreadable)
		delete(f.contents, "deleted")
		f.requireContents()
		result, err := admin.CheckCluster(ctx, f.router, admin.CheckOptions{})
		require.NoError(t, err)
		require.Equal(t, []string{bucketName + "/deleted"}, result.UnreadableObjects)
		require.Greater(t, f.putObject("replaced", 100).Version, lost.Version, "a version must never repeat")
		require.Nil(t, f.refreshView().BucketByName("lost-bucket"), "a cached map must drop the records that were lost")
	})
}

func TestRecoveryTakesTheNewestReplicaOfEachShard(t *testing.T) {
	configure := func(options *simcluster.Options) { options.MetadataCount, options.Settings.ShardCount = 5, 10 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		nodes := f.listMetadataNodes()
		nodes[0].PowerOff()
		// With the target down, every commit is in the log of one of the other three survivors.
		f.putObjects()
		powerOffNodes(nodes[1:])
		require.ErrorContains(t, f.recoverMetadata(nodes[0]), "have no replica")
		require.NoError(t, f.recoverMetadata(nodes[0], nodes[1:4]...))
		require.ErrorContains(t, f.recoverMetadata(nodes[0]), "earlier recovery")

		nodes[4].ReplaceDisk(filesystem.NewMemory())
		f.startNodes(nodes...)
		f.WaitUntilReady()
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
