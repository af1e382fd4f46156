package routing

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (c *fakeCluster) announceLeader(nodeID protocol.NodeID) {
	c.servers[nodeID].Announce(&protocol.Announcement{LedGroupIds: []protocol.GroupID{0, protocol.MaxShardCount + 7}})
}

// newFullyConnectedRouter returns a router that receives the announcements of every server.
func (c *fakeCluster) newFullyConnectedRouter() *Router {
	router := c.newConnectedRouter()
	// The map polls connect the router to every server.
	time.Sleep(3 * time.Minute)
	return router
}

func TestCallsWaitForAnnouncementInsteadOfPolling(t *testing.T) {
	runWithEachFault(t, func(t *testing.T, cluster *fakeCluster, failNode func(protocol.NodeID)) {
		const outageTime = 2 * time.Second
		router := cluster.newFullyConnectedRouter()
		failNode(1)
		time.AfterFunc(outageTime, func() {
			cluster.leaderID.Store(3)
			cluster.announceLeader(3)
		})
		startTime := time.Now()
		nodeID, err := propose(router, time.Minute)
		require.NoError(t, err)
		require.EqualValues(t, 3, nodeID)
		require.Less(t, time.Since(startTime), outageTime+70*time.Millisecond)
		require.LessOrEqual(t, cluster.proposeCount.Load(), int64(17))
	})
}

func TestAnnouncementEndsTheRetryDelay(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		const outageTime = 10 * time.Millisecond
		router := cluster.newFullyConnectedRouter()
		cluster.leaderID.Store(0)
		time.AfterFunc(outageTime, func() {
			cluster.leaderID.Store(1)
			cluster.announceLeader(1)
		})
		startTime := time.Now()
		_, err := propose(router, time.Minute)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), outageTime+5*time.Millisecond)
	})
}

func TestCallFindsLeaderDespiteWrongAndMissingAnnouncements(t *testing.T) {
	runWithEachFault(t, func(t *testing.T, cluster *fakeCluster, failNode func(protocol.NodeID)) {
		router := cluster.newFullyConnectedRouter()
		failNode(1)
		cluster.announceLeader(2)
		time.AfterFunc(electionTime, func() { cluster.leaderID.Store(3) })
		nodeID, err := propose(router, electionTime+probePause+100*time.Millisecond)
		require.NoError(t, err)
		require.EqualValues(t, 3, nodeID)
	})
}

func TestGracefulHandoverDuplicatesNoRequest(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.onPropose = func(ctx context.Context, _ protocol.NodeID) error {
			cluster.leaderID.Store(2)
			cluster.announceLeader(2)
			return async.Sleep(ctx, handoverGracePeriod/2)
		}
		router := cluster.newFullyConnectedRouter()
		for _, expectedNodeID := range []protocol.NodeID{1, 2} {
			nodeID, err := propose(router, time.Minute)
			require.NoError(t, err)
			require.Equal(t, expectedNodeID, nodeID)
		}
		require.EqualValues(t, 2, cluster.proposeCount.Load())
	})
}
