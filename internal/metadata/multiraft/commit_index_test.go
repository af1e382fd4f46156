package multiraft

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// blockMessages drops the batches for which isBlocked returns true. Calls of isBlocked do not overlap.
// messages is empty for a batch of another kind.
func (c *testCluster) blockMessages(isBlocked func(fromID, toID protocol.NodeID, messages []*incomingMessage) bool) {
	var mutex sync.Mutex
	c.faults.Store(&networkFaults{isBlocked: func(fromID, toID protocol.NodeID, batch []byte) bool {
		var messages []*incomingMessage
		header, body, _ := parseBatch(batch)
		if header.kind == kindMessages {
			messages, _ = decodeMessages(body, fromID, toID)
		}
		mutex.Lock()
		defer mutex.Unlock()
		return isBlocked(fromID, toID, messages)
	}})
}

// classifyChange reports whether entry enters or leaves a joint configuration.
func classifyChange(entry *raftpb.Entry) (entersJoint, leavesJoint bool) {
	change := &raftpb.ConfChangeV2{}
	if entry.GetType() != raftpb.EntryConfChangeV2 || proto.Unmarshal(entry.Data, change) != nil {
		return false, false
	}
	_, entersJoint = change.EnterJoint()
	return entersJoint, change.LeaveJoint()
}

// A replica moves from node 3 to node 4. The only faults are dropped batches:
//  1. node 3 receives nothing from the leader for 60 ms after the joint entry is proposed;
//  2. node 2 is partitioned from nodes 1 and 4 when the leave-joint entry is proposed;
//  3. node 3 is partitioned from nodes 1 and 4 just after it received the leave-joint entry.
//
// Unless that append commits the joint entry, nodes 2 and 3 elect a second leader in the first configuration.
func TestLaggingCommitIndexAcrossTwoConfigurationChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupID = 1 // Odd groups allow follower lag, as every shard does in production.
		c := startCluster(t, 4, 3, 2)
		c.moveLeaders(1)
		c.commitEntries(3, 10)
		time.Sleep(time.Second)
		require.NoError(t, c.getHost(4).JoinGroup(groupID, protocol.NewReplicaID(4, 1)))

		var jointTime time.Time
		var jointIndex uint64
		isPartitioned := map[protocol.NodeID]bool{}
		c.blockMessages(func(fromID, toID protocol.NodeID, messages []*incomingMessage) bool {
			hasLeaveEntry := false
			for _, m := range messages {
				for _, entry := range m.message.Entries {
					entersJoint, leavesJoint := classifyChange(entry)
					if entersJoint && jointIndex == 0 {
						jointTime = time.Now()
						jointIndex = entry.GetIndex()
					} else if leavesJoint && fromID == 1 {
						hasLeaveEntry = true
						isPartitioned[2] = true
						assert.GreaterOrEqual(t, m.commit, jointIndex, "commit index sent with the leave-joint entry")
					}
				}
			}
			isSenderBlocked := isPartitioned[fromID] && (fromID == 2 || time.Since(jointTime) > 300*time.Millisecond)
			switch {
			case isSenderBlocked && (toID == 1 || toID == 4), isPartitioned[toID] && (fromID == 1 || fromID == 4):
				return true
			case fromID == 1 && toID == 3 && jointIndex != 0 && time.Since(jointTime) < 60*time.Millisecond:
				return true
			case hasLeaveEntry && toID == 3:
				isPartitioned[3] = true
			}
			return false
		})
		c.announceGroupMembership(groupID, 1, makeReplicaIDs(1, 2, 4))
		time.Sleep(5 * time.Second)
		for range 5 {
			require.NoError(t, c.propose(c.getHost(1), groupID, 10))
		}
		c.heal()
		time.Sleep(10 * time.Second)
		leader := c.getHost(c.findLeader(groupID))
		require.NoError(t, c.read(leader, groupID))
		history := readHistory(t, leader, groupID)
		require.Len(t, history, len(c.acknowledged[groupID]), "acknowledged writes were lost")
		for position, data := range c.acknowledged[groupID] {
			require.Equal(t, data, history[position-1])
		}
	})
}

// A replica moves from node 3 to node 4. The leader is lost permanently while the learner has the longest log but
// does not know that the joint entry is committed. Three of four replicas are alive.
func TestLeaderLostWhileLearnerHasTheLongestLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupID = 0
		c := startCluster(t, 4, 3, 1)
		c.moveLeaders(1)
		c.commitEntries(3, 10)
		c.joinGroups(protocol.NewReplicaID(4, 1))
		var jointIndex uint64
		proposed := make(chan struct{})
		c.blockMessages(func(fromID, toID protocol.NodeID, messages []*incomingMessage) bool {
			if fromID != 1 {
				return false
			}
			for _, m := range messages {
				for _, entry := range m.message.Entries {
					index := entry.GetIndex()
					entersJoint, _ := classifyChange(entry)
					if entersJoint && jointIndex == 0 {
						jointIndex = index
						close(proposed)
					}
					if jointIndex != 0 && ((toID == 2 && index > jointIndex) || (toID == 3 && index >= jointIndex)) {
						return true // Node 2 misses the next write, and node 3 the joint entry too.
					}
				}
				if jointIndex != 0 && toID == 4 && m.commit >= jointIndex {
					return true // Node 4 misses the commit.
				}
			}
			return false
		})
		c.announceMembership(1, makeReplicaIDs(1, 2, 4))
		<-proposed
		time.Sleep(100 * time.Microsecond)
		c.getHost(1).Propose(groupID, []byte("a client's write"), func(any, error) {})
		time.Sleep(10 * time.Millisecond)
		c.crash(1)
		c.heal()
		c.waitForLeaders()
		c.requireConvergence(2, 4)
	})
}
