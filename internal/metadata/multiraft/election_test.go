package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// failElections leaves nodes 1 and 2 without a leader, and with the longest wait for votes.
func (c *testCluster) failElections() {
	c.moveLeaders(3)
	c.commitEntries(1, 10)
	c.requireConvergence(1, 2, 3)
	c.faults.Store(&networkFaults{isBlocked: func(_, _ protocol.NodeID, batch []byte) bool {
		return hasMessageOfType(batch, raftpb.MsgVoteResp)
	}})
	lastTerm := c.sumTerms(1) + quickTermCount + maxVoteWaitDoubling
	c.crash(3)
	for term := c.sumTerms(1) + 1; term <= lastTerm; term++ {
		c.waitUntil("the next term has begun", func() bool { return min(c.sumTerms(1), c.sumTerms(2)) >= term })
	}
	time.Sleep(time.Second)
	require.Zero(c.t, c.findLeader(0))
}

func TestLostVoteIsRequestedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.failElections()
		c.heal()
		require.Less(t, c.waitForLeaders(), 20*time.Second)
	})
}

func TestSplitVoteEndsWaitForVotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.failElections()
		splitTerm := c.sumTerms(1) + 1
		for _, host := range []*Host{c.getHost(1), c.getHost(2)} {
			host.postToGroup(0, host.loop.campaign)
		}
		c.heal()
		require.Less(t, c.waitForLeaders(), 20*time.Second)
		require.Greater(t, c.sumTerms(1), splitTerm)
	})
}
