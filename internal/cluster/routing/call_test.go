package routing

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const electionTime = 500 * time.Millisecond

func TestCallsFollowElectionWithoutRetryStorm(t *testing.T) {
	runWithEachFault(t, func(t *testing.T, cluster *fakeCluster, failNode func(protocol.NodeID)) {
		const callCount = 200
		router := cluster.newFullyConnectedRouter()
		failNode(1)
		time.AfterFunc(electionTime, func() {
			cluster.leaderID.Store(3)
			cluster.announceLeader(3)
		})
		startTime := time.Now()
		var callers sync.WaitGroup
		for range callCount {
			callers.Go(func() {
				nodeID, err := propose(router, time.Minute)
				assert.NoError(t, err)
				assert.EqualValues(t, 3, nodeID)
			})
			time.Sleep(2 * time.Millisecond)
		}
		callers.Wait()
		t.Logf("stall %s, %d requests", time.Since(startTime), cluster.proposeCount.Load())
		require.Less(t, time.Since(startTime), electionTime+100*time.Millisecond)
		require.Less(t, cluster.proposeCount.Load(), int64(callCount+25))
	})
}

func TestLongPollIsSentOnce(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.onPropose = func(ctx context.Context, _ protocol.NodeID) error { return async.Sleep(ctx, time.Minute) }
		_, err := propose(cluster.newConnectedRouter(), time.Hour)
		require.NoError(t, err)
		require.EqualValues(t, 1, cluster.proposeCount.Load())
	})
}

func TestSlowLeaderReceivesRequestOnce(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		var executionCount atomic.Int64
		cluster.onPropose = func(context.Context, protocol.NodeID) error { executionCount.Add(1); return nil }
		router := cluster.newConnectedRouter()
		cluster.network.SetDelay(getHostName(1), "client", 2*time.Second)
		nodeID, err := propose(router, time.Minute)
		require.NoError(t, err)
		require.EqualValues(t, 1, nodeID)
		require.EqualValues(t, 1, executionCount.Load())
	})
}

func TestRetryStopDistinguishesUnknownOutcome(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		router := cluster.newConnectedRouter()
		cluster.network.Stall(getHostName(1))
		_, err := propose(router, time.Second)
		testutil.RequireCode(t, protocol.Code_OUTCOME_UNKNOWN, err)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NotErrorIs(t, err, &protocol.Error{Code: protocol.Code_UNAVAILABLE})

		for nodeID := range protocol.NodeID(nodeCount) {
			cluster.network.Crash(getHostName(nodeID + 1))
		}
		cluster.network.Resume(getHostName(1))
		time.Sleep(time.Second)
		_, err = propose(router, time.Minute)
		testutil.RequireCode(t, protocol.Code_UNAVAILABLE, err)
		require.False(t, MayHaveTakenEffect(err))
		require.ErrorContains(t, err, "connection refused")
	})
}

func TestRefusalAfterUnansweredTryIsUncertain(t *testing.T) {
	runWithEachFault(t, func(t *testing.T, cluster *fakeCluster, failNode func(protocol.NodeID)) {
		cluster.onPropose = func(ctx context.Context, nodeID protocol.NodeID) error {
			if nodeID == 1 {
				failNode(1)
				cluster.leaderID.Store(2)
				return async.Sleep(ctx, time.Hour)
			}
			return protocol.Errorf(protocol.Code_PERMISSION_DENIED, "denied")
		}
		router := cluster.newConnectedRouter()
		_, err := propose(router, time.Minute)
		testutil.RequireCode(t, protocol.Code_PERMISSION_DENIED, err)
		require.True(t, MayHaveTakenEffect(err))
		_, err = propose(router, time.Minute)
		testutil.RequireCode(t, protocol.Code_PERMISSION_DENIED, err)
		require.False(t, MayHaveTakenEffect(err))
	})
}

func TestLateSpaceRefusalDoesNotCancelRetry(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.onPropose = func(ctx context.Context, nodeID protocol.NodeID) error {
			if nodeID == 1 {
				cluster.leaderID.Store(2)
				return protocol.Errorf(protocol.Code_DISK_FULL, "full")
			}
			return async.Sleep(ctx, 5*time.Second)
		}
		router := cluster.newConnectedRouter()
		cluster.network.SetDelay(getHostName(1), "client", 2*time.Second)
		nodeID, err := propose(router, time.Minute)
		require.NoError(t, err)
		require.EqualValues(t, 2, nodeID)
	})
}

func TestOverloadBacksOff(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		router := cluster.newConnectedRouter()
		endTime := time.Now().Add(5 * time.Second)
		cluster.onPropose = func(context.Context, protocol.NodeID) error {
			if time.Now().Before(endTime) {
				return protocol.Errorf(protocol.Code_OVERLOADED, "overloaded")
			}
			return nil
		}
		_, err := propose(router, time.Minute)
		require.NoError(t, err)
		require.Less(t, cluster.proposeCount.Load(), int64(22))
	})
}

func TestStaleMapIsRetriedUntilBucketIsDeleted(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.onPropose = func(context.Context, protocol.NodeID) error {
			return protocol.Errorf(protocol.Code_STALE_MAP, "sealed")
		}
		router := cluster.newConnectedRouter()
		startTime := time.Now()
		time.AfterFunc(time.Second, func() {
			cluster.publish(&protocol.ClusterMap{
				Epoch: 2, BaseEpoch: 1, Buckets: []*protocol.Bucket{{Epoch: 2, Id: 1, Name: "runs", IsDeleted: true}},
			})
		})
		_, err := propose(router, time.Minute)
		testutil.RequireCode(t, protocol.Code_BUCKET_NOT_FOUND, err)
		require.False(t, MayHaveTakenEffect(err))
		require.GreaterOrEqual(t, time.Since(startTime), time.Second)
	})
}

func TestWrongSecretIsNotRetriedForever(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		router := cluster.newRouter(rpc.Credential{KeyID: "user", Secret: "wrong"}, 1, 2, 3)
		_, err := propose(router, time.Minute)
		testutil.RequireCode(t, protocol.Code_UNAUTHENTICATED, err)
		_, err = router.Refresh(t.Context())
		require.ErrorContains(t, err, "wrong secret")
	})
}

func TestCallShardsAnswersEachShardOnce(t *testing.T) {
	runWithEachFault(t, func(t *testing.T, cluster *fakeCluster, failNode func(protocol.NodeID)) {
		router := cluster.newConnectedRouter()
		failNode(1)
		time.AfterFunc(electionTime, func() { cluster.leaderID.Store(3) })
		var mutex sync.Mutex
		var answeredIDs []protocol.ShardID
		shardIDs := []protocol.ShardID{0, 1, 2, 3, 4, 5}
		startTime := time.Now()
		require.NoError(t,
			router.CallShards(t.Context(), shardIDs,
				func(ctx context.Context, address string, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
					response := new(protocol.ListObjectsResponse)
					_, err := router.Pool().Call(ctx, address, rpc.Request{
						Method: protocol.Method_LIST_OBJECTS, Message: &protocol.ListObjectsRequest{ShardIds: shardIDs},
						Response: response,
					})
					if err == nil && len(response.Redirects) == 0 {
						mutex.Lock()
						defer mutex.Unlock()
						answeredIDs = append(answeredIDs, shardIDs...)
					}
					return response.Redirects, err
				}))
		require.ElementsMatch(t, shardIDs, answeredIDs)
		require.Less(t, time.Since(startTime), electionTime+200*time.Millisecond)
	})
}

func TestCallShardsStopsAtFinalError(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		err := cluster.newConnectedRouter().CallShards(t.Context(), []protocol.ShardID{0, 1},
			func(ctx context.Context, _ string, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
				if shardIDs[0] == 0 {
					return nil, async.Sleep(ctx, time.Hour)
				}
				return nil, protocol.Errorf(protocol.Code_BUCKET_NOT_FOUND, "deleted")
			})
		testutil.RequireCode(t, protocol.Code_BUCKET_NOT_FOUND, err)
	})
}

func TestRetriesOnSlowLinkDoNotCountAsProgressForEver(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *fakeCluster) {
		const timeout, maxDuration = 3 * time.Second, 5 * time.Minute
		router := cluster.newConnectedRouter()
		cluster.leaderID.Store(0)
		for nodeID := protocol.NodeID(1); nodeID <= nodeCount; nodeID++ {
			cluster.network.SetBandwidth("client", getHostName(nodeID), 512<<10)
		}
		ctx, cancel := context.WithTimeout(t.Context(), maxDuration)
		defer cancel()
		timer := time.AfterFunc(timeout, cancel)
		defer timer.Stop()
		startTime := time.Now()
		err := router.CallGroup(ctx, 0, rpc.Request{
			Method: protocol.Method_PROPOSE, Message: &protocol.ProposeRequest{Command: &protocol.Command{BucketId: 1}},
			Payload: [][]byte{make([]byte, 1<<20)}, OnProgress: func() { timer.Reset(timeout) },
		})
		require.ErrorContains(t, err, "not leader")
		require.Greater(t, time.Since(startTime), 2*timeout)
		require.Less(t, time.Since(startTime), maxDuration)
	})
}
