package routing

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

const (
	nodeCount  = 3
	shardCount = 6
)

var nodeCredential = rpc.Credential{KeyID: protocol.NodeKeyID, Secret: "node-secret"}

func getHostName(nodeID protocol.NodeID) string { return fmt.Sprintf("metadata%d", nodeID) }
func getAddress(nodeID protocol.NodeID) string  { return getHostName(nodeID) + ":1" }

// fakeCluster is three metadata servers in which one node leads every group.
type fakeCluster struct {
	t       *testing.T
	network *simnet.Network
	// leaderID is 0 during an election.
	leaderID atomic.Uint32
	// lacksLease means that the leader has no generation lease.
	lacksLease atomic.Bool
	// onPropose, if set, decides the leader's answer to PROPOSE.
	onPropose    func(ctx context.Context, nodeID protocol.NodeID) error
	proposeCount atomic.Int64
	getMapCount  atomic.Int64
	// servers is indexed by node ID.
	servers [nodeCount + 1]*rpc.Server

	mutex sync.Mutex
	// views holds each server's cached map; element 0 is the control group's.
	views [nodeCount + 1]*clustermap.View
}

func runCluster(t *testing.T, test func(t *testing.T, cluster *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{t: t, network: simnet.New()}
		cluster.network.SetDefaultDelay(time.Millisecond)
		cluster.leaderID.Store(1)
		genesis := &protocol.ClusterMap{Epoch: 1, Buckets: []*protocol.Bucket{{Epoch: 1, Id: 1, Name: "runs"}}}
		var replicas []*protocol.Replica
		for nodeID := protocol.NodeID(1); nodeID <= nodeCount; nodeID++ {
			genesis.Nodes = append(genesis.Nodes, &protocol.Node{
				Epoch: 1, Id: nodeID, Role: protocol.Role_ROLE_METADATA, Address: getAddress(nodeID),
			})
			replicas = append(replicas, &protocol.Replica{Id: protocol.NewReplicaID(nodeID, 1)})
			cluster.startServer(nodeID)
		}
		for shardID := range protocol.ShardID(shardCount) {
			genesis.Groups = append(genesis.Groups, &protocol.Group{
				Epoch: 1, Id: shardID, Replicas: replicas,
				PreferredLeaderNodeId: protocol.NodeID(shardID%nodeCount + 1),
			})
		}
		genesis.Groups = append(genesis.Groups, &protocol.Group{
			Epoch: 1, Id: protocol.ControlGroupID, Replicas: replicas, PreferredLeaderNodeId: 1,
		})
		cluster.publish(genesis, 1, 2, 3)
		test(t, cluster)
	})
}

// publish commits a change, which only the given servers' caches receive.
func (c *fakeCluster) publish(delta *protocol.ClusterMap, nodeIDs ...protocol.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	view, err := c.views[0].Apply(delta)
	require.NoError(c.t, err)
	for _, index := range append(nodeIDs, 0) {
		c.views[index] = view
	}
}

func (c *fakeCluster) getView(index uint32) *clustermap.View {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.views[index]
}

func (c *fakeCluster) checkLeader(nodeID protocol.NodeID) error {
	leaderID := protocol.NodeID(c.leaderID.Load())
	if leaderID != nodeID {
		return &protocol.Error{Code: protocol.Code_NOT_LEADER, Message: "not leader", LeaderNodeId: leaderID}
	}
	return nil
}

func (c *fakeCluster) startServer(nodeID protocol.NodeID) {
	server := rpc.NewServer(rpc.ServerOptions{GetSecrets: func(context.Context, string) ([]string, error) {
		return []string{nodeCredential.Secret}, nil
	}})
	rpc.Handle(server, protocol.Method_WATCH_MAP, rpc.AccessKey,
		func(ctx context.Context, _ *rpc.Call, request *protocol.WatchMapRequest) (rpc.Message, error) {
			for waitMs := uint32(0); waitMs < request.WaitMs &&
				c.getView(uint32(nodeID)).Epoch() <= request.KnownEpoch; waitMs += 10 {
				err := async.Sleep(ctx, 10*time.Millisecond)
				if err != nil {
					return nil, err
				}
			}
			return c.getView(uint32(nodeID)).Delta(request.KnownEpoch), nil
		})
	rpc.Handle(server, protocol.Method_GET_MAP, rpc.AccessKey,
		func(_ context.Context, _ *rpc.Call, request *protocol.GetMapRequest) (rpc.Message, error) {
			c.getMapCount.Add(1)
			delta := c.getView(0).Delta(request.KnownEpoch).CloneVT()
			delta.IsGenerationUnconfirmed = c.lacksLease.Load()
			return delta, c.checkLeader(nodeID)
		})
	rpc.Handle(server, protocol.Method_PROPOSE, rpc.AccessKey,
		func(ctx context.Context, _ *rpc.Call, _ *protocol.ProposeRequest) (rpc.Message, error) {
			c.proposeCount.Add(1)
			err := c.checkLeader(nodeID)
			if err == nil && c.onPropose != nil {
				err = c.onPropose(ctx, nodeID)
			}
			return &protocol.Redirect{LeaderNodeId: nodeID}, err
		})
	rpc.Handle(server, protocol.Method_LIST_OBJECTS, rpc.AccessKey,
		func(_ context.Context, _ *rpc.Call, request *protocol.ListObjectsRequest) (rpc.Message, error) {
			response := new(protocol.ListObjectsResponse)
			leaderID := protocol.NodeID(c.leaderID.Load())
			if leaderID != nodeID {
				for _, shardID := range request.ShardIds {
					response.Redirects = append(
						response.Redirects, &protocol.Redirect{ShardId: shardID, LeaderNodeId: leaderID},
					)
				}
			}
			return response, nil
		})
	listener, err := c.network.Host(getHostName(nodeID)).Listen(getAddress(nodeID))
	require.NoError(c.t, err)
	go server.Serve(listener) //nolint:errcheck // It fails when the test crashes the host.
	c.t.Cleanup(server.Close)
	c.servers[nodeID] = server
}

func (c *fakeCluster) newRouter(credential rpc.Credential, seedIDs ...protocol.NodeID) *Router {
	options := Options{Credential: credential, Network: c.network.Host("client")}
	for _, nodeID := range seedIDs {
		options.MetadataAddresses = append(options.MetadataAddresses, getAddress(nodeID))
	}
	router := New(options)
	c.t.Cleanup(router.Close)
	return router
}

// newConnectedRouter returns a router that has a map and a connection to node 1.
func (c *fakeCluster) newConnectedRouter() *Router {
	router := c.newRouter(nodeCredential, 1, 2, 3)
	_, err := router.Refresh(c.t.Context())
	require.NoError(c.t, err)
	return router
}

// propose calls shard 0 and returns the node that answered.
func propose(router *Router, timeout time.Duration) (nodeID protocol.NodeID, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	response := new(protocol.Redirect)
	err = router.CallGroup(ctx, 0, rpc.Request{
		Method: protocol.Method_PROPOSE, Message: &protocol.ProposeRequest{Command: &protocol.Command{BucketId: 1}},
		Response: response,
	})
	return response.LeaderNodeId, err
}

// runWithEachFault runs test for each way in which a host can fail.
func runWithEachFault(
	t *testing.T, test func(t *testing.T, cluster *fakeCluster, failNode func(nodeID protocol.NodeID)),
) {
	for name, inject := range map[string]func(*simnet.Network, string){
		"killed": (*simnet.Network).Crash, "paused": (*simnet.Network).Stall,
		"partitioned": (*simnet.Network).Isolate, "powered_off": (*simnet.Network).PowerOff,
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, cluster *fakeCluster) {
				test(t, cluster, func(nodeID protocol.NodeID) { inject(cluster.network, getHostName(nodeID)) })
			})
		})
	}
}
