package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// loseCommit rolls two puts back on one metadata server and on all witnesses, and then starts the server that has
// them. That server has recorded only the first as committed.
func (f *fixture) loseCommit(key string) (holder *simcluster.Node) {
	f.putObjects()
	return f.loseCommitBetween(key, func() {}, func() {})
}

// prepareRollback copies the disks of running nodes. rollBack restarts the nodes from those copies.
func (f *fixture) prepareRollback(nodes ...*simcluster.Node) (rollBack func()) {
	var oldDisks []*filesystem.Memory
	for _, node := range nodes {
		oldDisks = append(oldDisks, node.GetFileSystem().Clone())
	}
	return func() {
		for index, node := range nodes {
			node.ReplaceDisk(oldDisks[index])
		}
		f.startNodes(nodes...)
	}
}

// loseCommitBetween also rolls back the changes of beforeRollback, and calls afterRollback while the holder is down.
func (f *fixture) loseCommitBetween(key string, beforeRollback, afterRollback func()) (holder *simcluster.Node) {
	holder = f.GetLeader(f.computeShardID(key))
	others := f.listOtherMetadataNodes(holder)
	others[1].PowerOff()
	time.Sleep(time.Minute)
	rollBack := f.prepareRollback(append(f.ListNodes("storage"), others[0])...)
	beforeRollback()
	f.putObject(key, 100)
	time.Sleep(200 * time.Millisecond)
	f.putObject(key, 200)
	holder.PowerOff()
	rollBack()
	f.startNodes(others[1])
	time.Sleep(20 * time.Second)
	_, err := f.readObject(f.newContext(time.Minute), key)
	require.ErrorIs(f.t, err, client.ErrNotFound, "the rollback was detected at the start")
	// An abort makes the leader save its term starts, which contradict the lost entries.
	_, err = f.store.Resolve(f.newContext(time.Minute), bucketName, key, f.store.NewWriteID())
	require.NoError(f.t, err)
	afterRollback()

	f.startNodes(holder)
	time.Sleep(20 * time.Second)
	return holder
}

func TestLostCommitsAreReportedAndRecovered(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		holder := f.loseCommit("lost")
		_, err := f.readObject(f.newContext(10*time.Second), "lost")
		require.Error(t, err)
		require.NotErrorIs(t, err, client.ErrNotFound)
		_, err = admin.WaitUntilHealthy(f.newContext(20*time.Second), f.router)
		require.ErrorContains(t, err, `only "`+holder.Config.Name+`" has commits`)

		require.NoError(t, f.recoverGroups(nil))
		f.requireContents()
		f.WaitUntilReady()
		holder.PowerOff()
		f.requireContents()
	})
}

func TestLostCommitsCanBeGivenUp(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		holder := f.loseCommit("lost")
		delete(f.contents, "lost")
		storeID := f.getStoreID(holder)
		f.emptyNodes(holder)
		f.waitForNewStore(holder, storeID)
		f.requireContents()
	})
}

func TestRecoveryRefusesLostCommitsOfControlGroup(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		createBucket := func(name string) {
			require.NoError(t, f.store.CreateBucket(f.newContext(time.Minute), name, client.BucketOptions{}))
			time.Sleep(time.Second)
		}
		holder := f.loseCommitBetween("lost", func() { createBucket("private") }, func() {
			f.store = f.NewClient("later")
			createBucket("public")
		})
		require.ErrorContains(t, f.recoverGroups(nil), "the control group cannot be recovered")

		holder.PowerOff()
		_, err := f.readObject(f.newContext(time.Minute), "lost")
		require.ErrorIs(t, err, client.ErrNotFound)
	})
}

func TestRecoveryRefusesToDeleteLostCommitsWithTheirBucket(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.loseCommitBetween("lost", func() {}, func() {
			require.NoError(t, f.store.DeleteBucket(f.newContext(time.Minute), bucketName))
			require.NoError(t, f.store.CreateBucket(f.newContext(time.Minute), bucketName, client.BucketOptions{}))
		})
		require.ErrorContains(t, f.recoverGroups(nil), `buckets ["`+bucketName+`"] were deleted after the rollback`)

		options := f.newRecoveryOptions(nil)
		options.DiscardsDamagedReplicas = true
		require.NoError(t, recovery.RecoverGroups(f.newContext(10*time.Minute), options))
		_, err := f.readObject(f.newContext(time.Minute), "lost")
		require.ErrorIs(t, err, client.ErrNotFound)
	})
}

// loseFailover rolls one server and the witnesses back to before a failover and a put of key.
// It returns the server that holds key, which is stopped.
func (f *fixture) loseFailover(key string) (holder *simcluster.Node) {
	time.Sleep(time.Minute)
	formerLeader := f.GetLeader(f.computeShardID(key))
	others := f.listOtherMetadataNodes(formerLeader)
	formerLeader.PowerOff()
	rollBack := f.prepareRollback(append(f.ListNodes("storage"), others[1])...)
	f.putObject(key, 100)
	time.Sleep(time.Second)
	others[0].PowerOff()
	rollBack()
	f.startNodes(formerLeader)
	return others[0]
}

// requireSuspensionOnReturn puts laterKey into the shard of "lost", and then starts holder.
func (f *fixture) requireSuspensionOnReturn(holder *simcluster.Node) (laterKey string) {
	laterKey = f.makeKeyInShard("later-", f.computeShardID("lost"))
	f.putObject(laterKey, 100)
	time.Sleep(30 * time.Second)
	f.startNodes(holder)
	time.Sleep(10 * time.Second)
	for _, key := range []string{"lost", laterKey} {
		_, err := f.readObject(f.newContext(10*time.Second), key)
		require.Error(f.t, err)
		require.NotErrorIs(f.t, err, client.ErrNotFound)
	}
	return laterKey
}

func TestLostCommitsOfReusedTermAreReportedAndRecovered(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		holder := f.loseFailover("lost")
		laterKey := f.requireSuspensionOnReturn(holder)
		_, err := admin.WaitUntilHealthy(f.newContext(20*time.Second), f.router)
		require.ErrorContains(t, err, `only "`+holder.Config.Name+`" has commits`)

		require.NoError(t, f.recoverGroups(nil))
		_, err = f.readObject(f.newContext(time.Minute), "lost")
		require.NoError(t, err)
		_, err = f.readObject(f.newContext(time.Minute), laterKey)
		require.ErrorIs(t, err, client.ErrNotFound)
	})
}

func TestLostCommitsOfReusedTermCanBeGivenUp(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		holder := f.loseTermBetween("lost", func() { time.Sleep(5 * time.Second) })
		f.requireSuspensionOnReturn(holder)

		holder.PowerOff()
		f.replaceStore(holder)
		f.requireContents()
		_, err := f.readObject(f.newContext(time.Minute), "lost")
		require.ErrorIs(t, err, client.ErrNotFound)
	})
}
