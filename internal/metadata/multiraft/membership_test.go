package multiraft

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestReplaceLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 4, 3, 3)
		c.moveLeaders(1)
		c.commitEntries(12, 200<<10) // The snapshot has several chunks and tables.
		c.joinGroups(protocol.NewReplicaID(4, 1))
		c.setMembership(2, makeReplicaIDs(2, 3, 4))
		c.requireConvergence(2, 3, 4)

		require.NoError(t, c.getHost(1).RemoveGroup(0))
		require.Empty(t, readHistory(t, c.getHost(1), 0))
		require.NotEmpty(t, readHistory(t, c.getHost(1), 1))
		c.crash(1, 2, 4)
		c.restart(4)
		host := c.restart(1)
		_, isHosted := host.GetStatus(0)
		require.False(t, isHosted)
		require.Empty(t, readHistory(t, host, 0))
		require.ErrorIs(t, host.JoinGroup(0, protocol.NewReplicaID(1, 1)), ErrReplicaRemoved)
		require.ErrorIs(t, host.BootstrapGroup(0, protocol.NewReplicaID(1, 1), makeReplicaIDs(1)), ErrReplicaRemoved)
		require.ErrorContains(t, host.JoinGroup(1, protocol.NewReplicaID(1, 2)), "this store has replica")
		c.requireConvergence(3, 4)
	})
}

func TestReplaceEmptiedReplicaOnSameNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 8)
		c.commitEntries(3, 10)
		c.crash(3)
		c.nodes[2].memory = vfs.NewCrashableMem()
		c.restart(3)
		c.joinGroups(protocol.NewReplicaID(3, 2))
		c.commitEntries(3, 10)
		status, _ := c.getHost(3).GetStatus(0)
		require.False(t, status.IsInitialized, "messages for the old replica ID must not reach the new one")
		require.Zero(t, status.Term)

		c.setMembership(2, append(makeReplicaIDs(1, 2), protocol.NewReplicaID(3, 2)))
		c.crash(1)
		c.requireConvergence(2, 3)
	})
}

func TestReplaceDeadVoterAndDeadLearner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 5, 3, 2)
		c.crash(3, 4)
		c.waitForLeaders()
		for groupID := range protocol.GroupID(c.groupCount) {
			c.getHost(c.findLeader(groupID)).SetMembership(groupID, 2, makeReplicaIDs(1, 2, 4))
		}
		time.Sleep(5 * time.Second)
		status, _ := c.getHost(c.findLeader(0)).GetStatus(0)
		require.Equal(t, makeReplicaIDs(1, 2, 3, 4), status.ReplicaIDs)
		require.Equal(
			t, makeReplicaIDs(1, 2, 3), status.VoterIDs, "a learner that has not caught up must not be promoted",
		)
		require.Equal(t, makeReplicaIDs(1, 2), status.HealthyVoterIDs)
		require.Zero(t, status.ConfigurationEpoch)

		c.joinGroups(protocol.NewReplicaID(5, 1))
		c.setMembership(3, makeReplicaIDs(1, 2, 5))
		c.requireConvergence(1, 2, 5)
	})
}

func TestOldEpochIsIgnoredAfterRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 1, 1)
		c.joinGroups(protocol.NewReplicaID(2, 1))
		c.joinGroups(protocol.NewReplicaID(3, 1))
		c.setMembership(5, makeReplicaIDs(1, 2, 3))
		c.crash(1, 2, 3)
		for _, node := range c.nodes {
			c.restart(node.id).SetMembership(0, 4, makeReplicaIDs(1))
		}
		time.Sleep(5 * time.Second)
		status, _ := c.getHost(c.findLeader(0)).GetStatus(0)
		require.Equal(t, makeReplicaIDs(1, 2, 3), status.VoterIDs)
		require.EqualValues(t, 5, status.ConfigurationEpoch)

		c.setMembership(6, makeReplicaIDs(2))
		c.requireConvergence(2)
	})
}

func TestJoinedReplicaDoesNotVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.commitEntries(3, 10)
		c.crash(1, 2, 3)
		// Even under the ID of a voter, an empty replica must not complete a quorum.
		c.nodes[2].memory = vfs.NewCrashableMem()
		c.restart(3)
		c.joinGroups(protocol.NewReplicaID(3, 1))
		c.restart(1)
		time.Sleep(20 * time.Second)
		require.Zero(t, c.findLeader(0))
	})
}

func TestMovingTheLeaderDoesNotStallWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 4, 3, 48) // The successor depends on the group ID.
		c.moveLeaders(1)
		c.commitEntries(3, 10)
		c.joinGroups(protocol.NewReplicaID(4, 1))
		var writers sync.WaitGroup
		for groupID := range protocol.GroupID(c.groupCount) {
			time.Sleep(7 * networkDelay)
			c.announceGroupMembership(groupID, 1, makeReplicaIDs(2, 3, 4))
			writers.Go(func() {
				for range 100 {
					assert.Less(t, c.commitEntry(groupID, 10), 25*networkDelay, "group %d", groupID)
				}
			})
		}
		writers.Wait()
		for _, status := range c.getHost(2).ListGroups() {
			require.EqualValues(t, 1, status.ConfigurationEpoch, "the move did not finish during the writes")
		}
	})
}

// The control group reinstates a leaving replica whose successor fails, even if the group has just removed it.
func TestRemovedReplicaIsAddedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 4, 3, 4)
		c.joinGroups(protocol.NewReplicaID(4, 1))
		c.setMembership(1, makeReplicaIDs(1, 2, 4))
		c.commitEntries(3, 10)
		c.crash(4)
		c.setMembership(2, makeReplicaIDs(1, 2, 3))
		c.crash(1)
		c.requireConvergence(2, 3)
	})
}
