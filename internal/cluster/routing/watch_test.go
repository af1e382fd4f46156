package routing

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func newKeyDelta(epoch uint64, isRevoked bool) *protocol.ClusterMap {
	return &protocol.ClusterMap{
		Epoch: epoch, BaseEpoch: epoch - 1,
		Keys: []*protocol.AccessKey{{Epoch: epoch, Id: "user", Secret: "secret", IsRevoked: isRevoked}},
	}
}

func TestFirstFetchSkipsFailedSeeds(t *testing.T) {
	runWithEachFault(t, func(t *testing.T, cluster *fakeCluster, failNode func(protocol.NodeID)) {
		failNode(1)
		failNode(2)
		for range 10 {
			startTime := time.Now()
			_, err := cluster.newRouter(nodeCredential, 1, 2, 3).WaitForView(t.Context(), 0)
			require.NoError(t, err)
			require.Less(t, time.Since(startTime), 3*firstFetchHedgeDelay)
		}
	})
}

func TestWatcherLeavesStaleAndFailedServers(t *testing.T) {
	testStaleAndFailedServers(t, func(*Router) {})
}

func TestClientLeavesStaleAndFailedServers(t *testing.T) {
	testStaleAndFailedServers(t, func(router *Router) { router.UseCompactMap("") })
}

func testStaleAndFailedServers(t *testing.T, configure func(*Router)) {
	runWithEachFault(t, func(t *testing.T, cluster *fakeCluster, failNode func(protocol.NodeID)) {
		router := cluster.newRouter(nodeCredential, 1)
		configure(router)
		_, err := router.WaitForView(t.Context(), 1)
		require.NoError(t, err)
		changed, cancel := router.Subscribe()
		defer cancel()
		failNode(1)
		cluster.publish(newKeyDelta(2, false), 3)
		select {
		case <-changed:
		case <-time.After(4 * watchWait):
		}
		require.EqualValues(t, 2, router.View().Epoch())
	})
}

func TestIdleClientPollsWithoutPingsOrDials(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		router := cluster.newRouter(nodeCredential, 1)
		router.UseCompactMap("")
		_, err := router.WaitForView(t.Context(), 1)
		require.NoError(t, err)
		time.Sleep(time.Second)
		var packetCount atomic.Int64
		cluster.network.SetPacketRate("client", 1000)
		cluster.network.ExemptPackets(func(string, string, []byte) bool {
			packetCount.Add(1)
			return true
		})
		const pollCount = 15
		time.Sleep(pollCount * watchWait)
		require.EqualValues(t, pollCount, packetCount.Load())
		require.EqualValues(t, 2, router.Pool().GetDialCount())
	})
}

func TestRefreshIsLinearizableAndBatched(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.leaderID.Store(3)
		router := cluster.newConnectedRouter()
		cluster.publish(newKeyDelta(2, false))
		cluster.getMapCount.Store(0)
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(func() {
				view, err := router.Refresh(t.Context())
				assert.NoError(t, err)
				assert.EqualValues(t, 2, view.Epoch())
			})
		}
		callers.Wait()
		require.LessOrEqual(t, cluster.getMapCount.Load(), int64(2))
	})
}

func TestGetSecrets(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		router := cluster.newConnectedRouter()
		cluster.publish(newKeyDelta(2, false))
		secrets, err := router.GetSecrets(t.Context(), "user")
		require.NoError(t, err)
		require.Equal(t, []string{"secret"}, secrets)

		startTime := time.Now()
		for range 11 {
			_, err = router.GetSecrets(t.Context(), "other")
			testutil.RequireCode(t, protocol.Code_UNAUTHENTICATED, err)
		}
		require.GreaterOrEqual(t, time.Since(startTime), 10*lazyRefreshInterval)

		router.Install(newKeyDelta(3, true))
		_, err = router.GetSecrets(t.Context(), "user")
		require.ErrorContains(t, err, "revoked")

		cluster.lacksLease.Store(true)
		_, err = router.GetSecrets(t.Context(), "other")
		testutil.RequireCode(t, protocol.Code_UNAVAILABLE, err)
		cluster.lacksLease.Store(false)

		cluster.leaderID.Store(0)
		_, err = router.GetSecrets(t.Context(), "other")
		testutil.RequireCode(t, protocol.Code_UNAVAILABLE, err)
		secrets, err = router.GetSecrets(t.Context(), protocol.NodeKeyID)
		require.NoError(t, err)
		require.Equal(t, []string{nodeCredential.Secret}, secrets)
	})
}

func TestWaitForViewReportsWhyItFailed(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := cluster.newRouter(nodeCredential, 9).WaitForView(ctx, 0)
		testutil.RequireCode(t, protocol.Code_UNAVAILABLE, err)
		require.ErrorContains(t, err, getAddress(9))
	})
}

func TestCloseEndsCalls(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		router := cluster.newConnectedRouter()
		cluster.leaderID.Store(0)
		time.AfterFunc(time.Second, router.Close)
		_, err := propose(router, time.Hour)
		require.ErrorIs(t, err, errRouterClosed)
	})
}
