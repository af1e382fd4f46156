package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const comparisonInterval = comparisonIntervalTicks * tickInterval

// startComparedCluster returns three replicas, led by node 1, whose rows fill rangeCount ranges.
func startComparedCluster(t *testing.T, rangeCount int) *testCluster {
	c := startCluster(t, 3, 3, 1)
	c.moveLeaders(1)
	c.commitEntries(rangeCount, int(GetSmallSizes().ComparedRangeBytes))
	c.requireConvergence(1, 2, 3)
	return c
}

func (c *testCluster) restartCleanly(nodeID protocol.NodeID) {
	require.NoError(c.t, c.nodes[nodeID-1].host.Swap(nil).Close())
	c.restart(nodeID)
}

func TestDivergedRowIsReportedUntilItsReplicaIsReplaced(t *testing.T) {
	const rangeCount = 4
	key := makeRowKey(KeyPrefix(0), rangeCount)
	changeRow := func(db *pebble.DB) error { return db.Set(key, []byte("other"), pebble.NoSync) }
	for name, test := range map[string]struct {
		nodeID   protocol.NodeID
		damage   func(db *pebble.DB) error
		expected map[protocol.NodeID]protocol.NodeID
	}{
		"changed": {3, changeRow, map[protocol.NodeID]protocol.NodeID{3: 1}},
		"missing": {3, func(db *pebble.DB) error {
			return db.Delete(key, pebble.NoSync)
		}, map[protocol.NodeID]protocol.NodeID{3: 1}},
		"surplus": {3, func(db *pebble.DB) error {
			return db.Set(makeRowKey(KeyPrefix(0), 1000), nil, pebble.NoSync)
		}, map[protocol.NodeID]protocol.NodeID{3: 1}},
		"changed at the leader": {1, changeRow, map[protocol.NodeID]protocol.NodeID{2: 1, 3: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startComparedCluster(t, rangeCount)
				if test.nodeID == 1 {
					// At a later revision, this leader resigns before the others report it.
					c.revision.Store(protocol.Revision2)
				}
				require.NoError(t, test.damage(c.getHost(test.nodeID).DB()))
				time.Sleep((rangeCount + 2) * comparisonInterval)
				require.Equal(t, test.expected, c.listDivergences())
				for _, node := range c.nodes {
					c.restartCleanly(node.id)
				}
				require.Equal(t, test.expected, c.listDivergences(), "after a restart")

				c.replaceVoter(makeReplicaIDs(1, 2, 3), test.nodeID, 2, func() {})
				time.Sleep((rangeCount + 2) * comparisonInterval)
				require.Empty(t, c.listDivergences())
				c.requireConvergence(1, 2, 3)
			})
		})
	}
}

func TestDivergedWriteIsReportedBeforeItsRangeIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startComparedCluster(t, 20)
		time.Sleep(comparisonInterval)
		synctest.Wait()
		c.getHost(3).getGroup(0).stateMachine.(*sequenceMachine).count++
		c.commitEntries(1, 10)
		time.Sleep(2 * comparisonInterval)
		require.Equal(t, map[protocol.NodeID]protocol.NodeID{3: 1}, c.listDivergences())
		c.crash(3)
	})
}

func TestComparisonContinuesAfterRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rangeCount = 8
		c := startComparedCluster(t, rangeCount)
		require.NoError(t, c.getHost(3).DB().Delete(makeRowKey(KeyPrefix(0), rangeCount), pebble.NoSync))
		for range rangeCount {
			time.Sleep(5 * comparisonInterval / 2)
			for _, node := range c.nodes {
				c.restartCleanly(node.id)
			}
		}
		require.NotEmpty(t, c.listDivergences())
		c.crash(1, 2, 3)
	})
}

func TestLeaderAppendsOneComparisonEntryPerInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startComparedCluster(t, 1)
		appliedIndex := &c.getHost(1).getGroup(0).appliedIndex
		initialIndex := appliedIndex.Load()
		time.Sleep(2 * comparisonInterval)
		require.Equal(t, initialIndex+2, appliedIndex.Load())
	})
}

func TestInvalidComparisonEntryIsRefused(t *testing.T) {
	encoded := comparisonEntry{startKey: []byte("key")}.encode()
	_, err := decodeComparisonEntry(encoded[:len(encoded)-1])
	require.ErrorIs(t, err, codec.ErrMalformed)
	encoded[0]++
	_, err = decodeComparisonEntry(encoded)
	require.ErrorContains(t, err, "has version 2, expected 1")
}
