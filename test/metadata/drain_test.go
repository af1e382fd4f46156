package metadata_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func configureOneSpareServer(options *simcluster.Options) {
	options.StorageCount = 7
	options.MetadataCount = 4
	options.Settings.ReadLease.Duration = time.Minute
}

func TestDrainWithoutCapacityIsRefused(t *testing.T) {
	runSimulation(t, configureOneSpareServer, func(t *testing.T, f *fixture) {
		for _, node := range f.ListNodes(config.RoleStorage) {
			node.GetFileSystem().SetCapacity(32 << 20)
		}
		for index := 0; f.readStatus().Capacity.FreeBytes > 7*(protocol.MaxFragmentBytes+2<<20); index++ {
			f.putObject(fmt.Sprint("key-", index), 2<<20)
			time.Sleep(time.Second)
		}
		require.ErrorContains(t, admin.DrainNode(t.Context(), f.router, "storage-1"), "the drain would leave space for")
		f.putFullStripes("after-", 1)
	})
}

func TestCancelledDrainAcceptsFragmentsAgain(t *testing.T) {
	runSimulation(t, configureOneSpareServer, func(t *testing.T, f *fixture) {
		f.putFullStripes("before-", 20)
		targets := []admin.DrainTarget{{NodeName: "storage-1"}, {NodeName: "metadata-1"}}
		require.NoError(t, admin.StartDrain(t.Context(), f.router, targets[0], false))
		time.Sleep(10 * time.Second)
		require.NoError(t, admin.StartDrain(t.Context(), f.router, targets[1], false))
		for _, target := range targets {
			require.NoError(t, admin.CancelDrain(t.Context(), f.router, target))
		}
		f.requireHealthWithin(time.Minute)

		// Every stripe now needs storage-1.
		f.GetNode("storage-2").Kill()
		f.putFullStripes("after-", 20)
		f.startNodes(f.GetNode("storage-2"))

		require.NoError(t, admin.StartDrain(t.Context(), f.router, targets[0], false))
		f.requireHealthWithin(5 * time.Minute)
		require.ErrorContains(t, admin.CancelDrain(t.Context(), f.router, targets[0]), "has finished")
		for _, name := range []string{"storage-1", "storage-2", "storage-3"} {
			f.GetNode(name).Kill()
		}
		f.requireContents()
	})
}

// The shard's leader learns of the second drain while the entry that lifts the first one's fence is uncommitted.
func TestDrainThatFollowsCancellationFencesDisk(t *testing.T) {
	runSimulation(t, configureOneSpareServer, func(t *testing.T, f *fixture) {
		f.putFullStripes("before-", 20)
		target := admin.DrainTarget{DiskID: 1}
		require.NoError(t, admin.StartDrain(t.Context(), f.router, target, false))
		time.Sleep(10 * time.Second)

		// Only the replication of this shard is delayed, not the delivery of the map.
		view := f.refreshView()
		controlNodeID := f.getNodeID(f.GetLeader(protocol.ControlGroupID))
		isOnControlLeader := func(replica *protocol.Replica) bool { return replica.NodeID() == controlNodeID }
		groupIndex := slices.IndexFunc(view.Groups(), func(group *protocol.Group) bool {
			return !slices.ContainsFunc(group.Replicas, isOnControlLeader)
		})
		group := view.Groups()[groupIndex]
		leaderName := f.GetLeader(group.Id).Config.Name
		for _, replica := range group.Replicas {
			f.Network.SetDelay(leaderName, view.Node(replica.NodeID()).Name, 300*time.Millisecond)
		}
		f.Network.SetDelay(leaderName, leaderName, 0)
		require.NoError(t, admin.CancelDrain(t.Context(), f.router, target))
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, admin.StartDrain(t.Context(), f.router, target, false))
		time.Sleep(time.Second)

		key := "late"
		for f.computeShardID(key) != group.Id {
			key += "x"
		}
		_, err := f.proposeCommand(f.router, f.newCommit(key, 1, 2, 3))
		require.ErrorContains(t, err, "uses disk 1, which is draining")
	})
}
