package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// expireLeases returns once the peers know.
func (c *testCluster) expireLeases(nodeIDs ...protocol.NodeID) {
	for _, nodeID := range nodeIDs {
		c.nodes[nodeID-1].lacksLease.Store(true)
	}
	time.Sleep(time.Second)
}

func (c *testCluster) requireSoleLeader(nodeID protocol.NodeID) {
	c.t.Helper()
	for groupID := range protocol.GroupID(c.groupCount) {
		require.Equal(c.t, nodeID, c.findLeader(groupID), "leader of group %d", groupID)
	}
}

func TestLeadershipsMoveToTheOnlyLeaseHolderAndStay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 6)
		c.moveLeaders(1)
		time.Sleep(2 * time.Second)
		c.expireLeases(2)
		c.expireLeases(1)
		c.requireSoleLeader(3)

		termSum := c.sumTerms(3)
		for range 5 {
			c.getHost(3).TransferLeadership(0, 1)
			time.Sleep(time.Second)
		}
		require.Equal(t, termSum, c.sumTerms(3))

		c.nodes[0].lacksLease.Store(false)
		c.moveLeaders(1)
	})
}

func TestLeaseHolderCampaignsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 6)
		c.moveLeaders(1)
		c.expireLeases(2)
		termSum := c.sumTerms(3)
		c.crash(1)
		time.Sleep(5 * time.Second)
		c.requireSoleLeader(3)
		require.EqualValues(t, c.groupCount, c.sumTerms(3)-termSum, "each group needs one election")
	})
}

func TestGroupWithoutLeaseHolderKeepsAndElectsLeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		c.expireLeases(2, 3)
		c.expireLeases(1)
		time.Sleep(5 * time.Second)
		c.requireSoleLeader(1)
		c.crash(1)
		c.waitForLeaders(1)
		c.commitEntries(1, 0)
	})
}
