package metadata_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// deleteVersionRows makes a stopped server's replica of a shard lose its objects.
func deleteVersionRows(t *testing.T, node *simcluster.Node, shardID protocol.ShardID) {
	options := &pebble.Options{FS: node.GetFileSystem(), DisableWAL: true, ErrorIfNotExists: true}
	db, err := pebble.Open(simcluster.DataDirectory+"/store/raft/state", options)
	require.NoError(t, err)
	start := append(multiraft.KeyPrefix(shardID), 'v')
	end := append(multiraft.KeyPrefix(shardID), 'v'+1)
	require.NoError(t, errors.Join(db.DeleteRange(start, end, pebble.NoSync), db.Flush(), db.Close()))
}

func TestDivergedReplicaIsReportedUntilItsServerIsEmptied(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		time.Sleep(time.Minute)
		shardID := f.computeShardID("key-0")
		leader := f.GetLeader(shardID)
		follower := f.listOtherMetadataNodes(leader)[0]
		require.NoError(t, follower.Shutdown())
		deleteVersionRows(t, follower, shardID)
		f.startNodes(follower)
		time.Sleep(time.Minute)

		status, err := admin.WaitUntilHealthy(f.newContext(5*time.Second), f.router)
		require.ErrorContains(t, err, "has diverged")
		expected := admin.Divergence{GroupID: shardID, Node: follower.Config.Name, OtherNode: leader.Config.Name}
		require.Equal(t, []admin.Divergence{expected}, status.Divergences)
		controlLeader := f.GetLeader(protocol.ControlGroupID)
		require.EqualValues(t, 1, f.readMetric(controlLeader, "cpstore_cluster_diverged_replicas"))

		storeID := f.getStoreID(follower)
		follower.ReplaceDisk(damageCases["emptied"](t, follower)())
		f.startNodes(follower)
		f.waitForNewStore(follower, storeID)
		time.Sleep(time.Minute)
		_, err = admin.WaitUntilHealthy(f.newContext(5*time.Second), f.router)
		require.NoError(t, err)
		f.requireContents()
	})
}

func TestDivergedLeaderStopsServing(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		time.Sleep(time.Minute)
		shardID := f.computeShardID("key-0")
		preferredLeader := f.GetLeader(shardID)
		require.NoError(t, preferredLeader.Shutdown())
		deleteVersionRows(t, preferredLeader, shardID)
		f.startNodes(preferredLeader)
		time.Sleep(2 * time.Minute)

		require.NotEqual(t, preferredLeader.Config.Name, f.GetLeader(shardID).Config.Name)
		f.requireContents()
		_, err := admin.WaitUntilHealthy(f.newContext(5*time.Second), f.router)
		require.ErrorContains(t, err, fmt.Sprintf("has diverged: %q differs", preferredLeader.Config.Name))
	})
}
