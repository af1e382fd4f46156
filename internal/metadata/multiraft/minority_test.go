package multiraft

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// changeRow gives one replica of group 0 a value that no other has.
func (c *testCluster) changeRow(nodeID protocol.NodeID, position uint64) {
	key := makeRowKey(KeyPrefix(0), position)
	require.NoError(c.t, c.getHost(nodeID).DB().Set(key, fmt.Append(nil, "node ", nodeID), pebble.NoSync))
}

func (c *testCluster) listMinorityNodes() (nodeIDs []protocol.NodeID) {
	for _, node := range c.nodes {
		host := node.host.Load()
		if (host != nil) && host.getGroup(0).isInMinority.Load() {
			nodeIDs = append(nodeIDs, node.id)
		}
	}
	return nodeIDs
}

// requireNeverElected asks for the leadership of nodeID in every way, for longer than Raft's own election timeout.
func (c *testCluster) requireNeverElected(nodeID protocol.NodeID) {
	host := c.getHost(nodeID)
	electionCount := getCount(host.metrics.elections)
	for range 10 * raftElectionTicks {
		host.Campaign(0)
		leaderID := c.findLeader(0)
		if leaderID != 0 {
			c.getHost(leaderID).TransferLeadership(0, nodeID)
		}
		time.Sleep(ticksPerRaftTick * tickInterval)
	}
	require.Equal(c.t, electionCount, getCount(host.metrics.elections))
	require.Error(c.t, c.read(host, 0))
}

func TestLeaderInMinorityStopsServingUntilItIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startComparedCluster(t, 1)
		c.changeRow(1, 1)
		c.waitForLeaders(1)
		require.Equal(t, []protocol.NodeID{1}, c.listMinorityNodes())
		require.Contains(t, c.listDivergences(), protocol.NodeID(1))

		// A transfer to the replica would stall proposals until its timeout.
		leader := c.getHost(c.findLeader(0))
		time.Sleep(time.Second)
		leader.TransferLeadership(0, 1)
		require.NoError(t, c.propose(leader, 0, 10))

		c.crash(1)
		c.restart(1)
		require.Equal(t, []protocol.NodeID{1}, c.listMinorityNodes())
		c.requireNeverElected(1)

		// The replica still completes a quorum.
		leaderID := c.findLeader(0)
		c.crash(leaderID)
		c.requireNeverElected(1)
		c.commitEntries(1, 10)
		c.restart(leaderID)

		c.replaceVoter(makeReplicaIDs(1, 2, 3), 1, 2, func() {})
		c.moveLeaders(1)
		c.requireConvergence(1, 2, 3)
	})
}

func TestLeaderInMinorityStepsDownIfItsTransferFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startComparedCluster(t, 1)
		c.faults.Store(&networkFaults{isBlocked: func(_, _ protocol.NodeID, batch []byte) bool {
			return hasMessageOfType(batch, raftpb.MsgTimeoutNow)
		}})
		c.changeRow(1, 1)
		c.waitUntil("node 1 is in the minority", func() bool { return len(c.listMinorityNodes()) > 0 })
		time.Sleep((transferTimeoutTicks + 3) * tickInterval)
		require.Error(t, c.read(c.getHost(1), 0))
		c.waitForLeaders(1)
		c.crash(1, 2, 3)
	})
}

func hasMessageOfType(batch []byte, messageType raftpb.MessageType) bool {
	header, body, err := parseBatch(batch)
	if (err != nil) || (header.kind != kindMessages) {
		return false
	}
	messages, _ := decodeMessages(body, header.nodeID, header.toNodeID)
	return slices.ContainsFunc(messages, func(m *incomingMessage) bool { return m.messageType == messageType })
}

func TestFollowerWithDivergedWriteNeverLeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startComparedCluster(t, 20)
		time.Sleep(comparisonInterval)
		synctest.Wait()
		c.getHost(3).getGroup(0).stateMachine.(*sequenceMachine).count++
		c.commitEntries(1, 10)
		time.Sleep(2 * comparisonInterval)
		require.Equal(t, []protocol.NodeID{3}, c.listMinorityNodes())
		// This leader has missed the report, and asks the replica to take over.
		c.faults.Store(&networkFaults{isBlocked: func(_, _ protocol.NodeID, batch []byte) bool {
			return hasMessageOfType(batch, messageTypeChecksums)
		}})
		c.restartCleanly(1)
		c.moveLeaders(1)
		c.requireNeverElected(3)
		c.heal()
		c.crash(1)
		c.requireNeverElected(3)
		require.EqualValues(t, 2, c.findLeader(0))
		c.crash(3)
	})
}

func TestDifferingRangeIsRepeatedUntilAMajorityDecides(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rangeCount = 12
		c := startComparedCluster(t, rangeCount)
		c.crash(3)
		c.changeRow(1, 3)
		time.Sleep(rangeCount / 2 * comparisonInterval)
		require.Equal(t, map[protocol.NodeID]protocol.NodeID{2: 1}, c.listDivergences())
		require.Empty(t, c.listMinorityNodes())
		c.restart(3)
		time.Sleep(3 * comparisonInterval)
		require.Equal(t, []protocol.NodeID{1}, c.listMinorityNodes())
		c.crash(1, 2, 3)
	})
}

func TestLastReplicaOutsideTheMinorityKeepsLeading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rangeCount = 5
		c := startComparedCluster(t, rangeCount)
		for _, node := range c.nodes {
			c.changeRow(node.id, 2*uint64(node.id)-1)
			time.Sleep((rangeCount + 3) * comparisonInterval)
		}
		require.Equal(t, []protocol.NodeID{1, 2}, c.listMinorityNodes())
		require.EqualValues(t, 3, c.findLeader(0))
		c.crash(1, 2, 3)
	})
}

func TestChecksumsAreNotSentBeforeRevision3(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startComparedCluster(t, 1)
		c.revision.Store(protocol.Revision2)
		time.Sleep(time.Second)
		var isSent atomic.Bool
		c.faults.Store(&networkFaults{isBlocked: func(_, _ protocol.NodeID, batch []byte) bool {
			isSent.CompareAndSwap(false, hasMessageOfType(batch, messageTypeChecksums))
			return false
		}})
		time.Sleep(2 * comparisonInterval)
		require.False(t, isSent.Load())
		c.revision.Store(protocol.Revision3)
		time.Sleep(comparisonInterval)
		require.True(t, isSent.Load())
	})
}
