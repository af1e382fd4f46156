package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// listHistoryIDs returns a node's history ID of group 0 at each index below endIndex.
func (c *testCluster) listHistoryIDs(nodeID protocol.NodeID, endIndex uint64) (historyIDs []uint64) {
	for index := range endIndex {
		historyID, err := c.getHost(nodeID).readHistoryID(0, index)
		require.NoError(c.t, err)
		historyIDs = append(historyIDs, historyID)
	}
	return historyIDs
}

func TestReplicasAgreeOnHistoryIDsAfterUpgradeRestartAndSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.revision.Store(protocol.Revision2)
		c.moveLeaders(1)
		c.commitEntries(2, 10)
		upgradeIndex := c.getHost(1).getGroup(0).appliedIndex.Load()
		c.crash(3)
		c.revision.Store(protocol.Revision3)
		c.commitEntries(2, 10)
		c.moveLeaders(2)
		c.commitEntries(200, 1000)
		endIndex := c.getHost(2).getGroup(0).appliedIndex.Load()
		expectedIDs := c.listHistoryIDs(2, endIndex)
		require.Zero(t, expectedIDs[upgradeIndex])
		require.NotZero(t, expectedIDs[endIndex-1])

		time.Sleep(segmentRetention + time.Minute)
		c.crash(1)
		c.restart(1)
		c.restart(3)
		c.requireConvergence(1, 2, 3)

		require.NotZero(t, c.getHost(3).getGroup(0).installationID.Load())
		for _, nodeID := range []protocol.NodeID{1, 2, 3} {
			require.Equal(t, expectedIDs, c.listHistoryIDs(nodeID, endIndex))
		}
	})
}

func TestHistoryIDBecomesUnknownAfter256Elections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		c.commitEntries(1, 10)
		endIndex := c.getHost(1).getGroup(0).appliedIndex.Load() + 1
		expectedID := c.listHistoryIDs(1, endIndex)[endIndex-1]
		require.NotZero(t, expectedID)

		for electionIndex := range protocol.NodeID(256) {
			require.Equal(t, expectedID, c.listHistoryIDs(1, endIndex)[endIndex-1])
			c.moveLeaders(2 - electionIndex%2)
			c.commitEntries(1, 10)
		}

		require.Equal(t, make([]uint64, endIndex), c.listHistoryIDs(1, endIndex))
	})
}
