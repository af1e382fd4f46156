package storage

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/agent"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const (
	testClusterID  = "cluster"
	testSecret     = "secret"
	testBucketID   = 1
	otherBucketID  = 2
	stageTimeout   = 5 * time.Minute
	repairDelay    = 10 * time.Minute
	scrubRateBytes = 1 << 20
)

// metadataAddresses[i] is node i+1 and the only replica of shard i. The first also hosts the control group.
var metadataAddresses = []string{"metadata-0", "metadata-1"}

// testCluster has real storage servers, and fake metadata servers whose verdicts the test sets.
type testCluster struct {
	t       *testing.T
	network *simnet.Network

	mutex      sync.Mutex
	clusterMap *protocol.ClusterMap
	mapChanged chan struct{}
	verdicts   map[protocol.AttemptID]protocol.Verdict
	// verdictOnAbort is what an abort leaves: DEAD, KEEP if a commit wins, or PENDING if the shard ignores it.
	verdictOnAbort protocol.Verdict
	queryCounts    map[protocol.FragmentID]int
	requestCount   int
	reportedIDs    []protocol.FragmentID
	digestRequests []*protocol.CompareDigestsRequest
	diskReports    map[protocol.DiskID]*protocol.DiskReport
	// No stripe refers to emptyDiskID, so every verdict for that disk is DEAD.
	emptyDiskID protocol.DiskID
}

func runWithCluster(t *testing.T, test func(t *testing.T, c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			t: t, network: simnet.New(), clusterMap: newTestMap(), mapChanged: make(chan struct{}),
			verdictOnAbort: protocol.Verdict_VERDICT_DEAD,
			verdicts:       map[protocol.AttemptID]protocol.Verdict{}, queryCounts: map[protocol.FragmentID]int{},
			diskReports: map[protocol.DiskID]*protocol.DiskReport{},
		}
		for _, address := range metadataAddresses {
			c.startMetadataServer(address)
		}
		test(t, c)
	})
}

func newTestMap() *protocol.ClusterMap {
	newGroup := func(groupID protocol.GroupID, nodeID protocol.NodeID) *protocol.Group {
		return &protocol.Group{
			Id: groupID, PreferredLeaderNodeId: nodeID,
			Replicas: []*protocol.Replica{{Id: protocol.NewReplicaID(nodeID, 1)}},
		}
	}
	return &protocol.ClusterMap{
		Epoch: 1,
		Settings: &protocol.Settings{
			ShardCount: 2, ReplicaCount: 1, DataFragmentCount: 2, ParityFragmentCount: 1, MinFragmentBytes: 1,
			StageTimeoutMs: uint64(stageTimeout.Milliseconds()), RepairDelayMs: uint64(repairDelay.Milliseconds()),
			RepairBytesPerSecond: 1 << 20, ScrubBytesPerSecond: scrubRateBytes,
		},
		Nodes: []*protocol.Node{
			{Id: 1, Name: metadataAddresses[0], Address: metadataAddresses[0], Role: protocol.Role_ROLE_METADATA},
			{Id: 2, Name: metadataAddresses[1], Address: metadataAddresses[1], Role: protocol.Role_ROLE_METADATA},
		},
		Groups:  []*protocol.Group{newGroup(0, 1), newGroup(1, 2), newGroup(protocol.ControlGroupID, 1)},
		Buckets: []*protocol.Bucket{{Id: testBucketID, Name: "runs"}, {Id: otherBucketID, Name: "other"}},
		Keys: []*protocol.AccessKey{
			{Id: "admin", Secret: testSecret, IsAdmin: true},
			{Id: "reader", Secret: testSecret, Grants: []*protocol.Grant{{Bucket: "runs", CanRead: true}}},
			{Id: "writer", Secret: testSecret, Grants: []*protocol.Grant{{Bucket: "runs", CanWrite: true}}},
		},
	}
}

func (c *testCluster) serve(address string, isAdmin func(string) bool) *rpc.Server {
	server := rpc.NewServer(rpc.ServerOptions{
		ClusterID: testClusterID, IsAdmin: isAdmin,
		GetSecrets: func(context.Context, string) ([]string, error) { return []string{testSecret}, nil },
	})
	listener, err := c.network.Host(address).Listen(address)
	require.NoError(c.t, err)
	go func() { _ = server.Serve(listener) }()
	c.t.Cleanup(server.Close)
	return server
}

// handleLocked registers a fake handler that runs under the cluster's mutex.
func handleLocked[Request any, Pointer interface {
	*Request
	rpc.Message
}](c *testCluster, server *rpc.Server, method protocol.Method, handle func(*Request) rpc.Message) {
	rpc.HandleAsync[Request, Pointer](server, method, rpc.AccessNode, func(call *rpc.Call, request *Request) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		call.Reply(handle(request))
	})
}

func (c *testCluster) startMetadataServer(address string) {
	server := c.serve(address, nil)
	rpc.Handle(server, protocol.Method_WATCH_MAP, rpc.AccessNode, c.watchMap)
	handleLocked(c, server, protocol.Method_GET_MAP, func(*protocol.GetMapRequest) rpc.Message { return c.clusterMap })
	handleLocked(c, server, protocol.Method_REGISTER_NODE, c.registerNodeLocked)
	handleLocked(c, server, protocol.Method_COMPARE_DIGESTS, c.compareDigestsLocked)
	handleLocked(c, server, protocol.Method_HEARTBEAT, func(request *protocol.HeartbeatRequest) rpc.Message {
		for _, report := range request.Disks {
			c.diskReports[report.DiskId] = report
		}
		return nil
	})
	handleLocked(c, server, protocol.Method_REPORT_FRAGMENTS,
		func(request *protocol.ReportFragmentsRequest) rpc.Message {
			c.reportedIDs = append(c.reportedIDs, protocol.FragmentID(request.FragmentIds))
			return nil
		})
	handleLocked(c, server, protocol.Method_PROPOSE, func(request *protocol.ProposeRequest) rpc.Message {
		for _, encoded := range request.Command.GetAbortAttempts().AttemptIds {
			assert.Equal(c.t, request.ShardId, protocol.AttemptID(encoded).ShardID(2))
			c.verdicts[protocol.AttemptID(encoded)] = c.verdictOnAbort
		}
		return nil
	})
	handleLocked(c, server, protocol.Method_GET_VERDICTS, func(request *protocol.GetVerdictsRequest) rpc.Message {
		ids, err := protocol.ParseFragmentIDs(request.FragmentIds)
		assert.NoError(c.t, err)
		assert.LessOrEqual(c.t, len(ids), protocol.MaxBatchFragments)
		c.requestCount++
		response := &protocol.GetVerdictsResponse{}
		for _, id := range ids {
			c.queryCounts[id]++
			verdict := c.verdicts[id.AttemptID()]
			if request.DiskId == c.emptyDiskID {
				verdict = protocol.Verdict_VERDICT_DEAD
			}
			response.Verdicts = append(response.Verdicts, byte(verdict))
		}
		return response
	})
}

func (c *testCluster) watchMap(
	ctx context.Context, _ *rpc.Call, request *protocol.WatchMapRequest,
) (rpc.Message, error) {
	c.mutex.Lock()
	isCurrent := request.KnownEpoch == c.clusterMap.Epoch
	changed := c.mapChanged
	c.mutex.Unlock()
	if isCurrent {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clusterMap.CloneVT(), nil
}

func (c *testCluster) publishMapLocked() {
	c.clusterMap.Epoch++
	close(c.mapChanged)
	c.mapChanged = make(chan struct{})
}

func (c *testCluster) registerNodeLocked(request *protocol.RegisterNodeRequest) rpc.Message {
	m := c.clusterMap
	nodeIndex := slices.IndexFunc(m.Nodes, func(node *protocol.Node) bool { return node.Name == request.Node.Name })
	if nodeIndex < 0 {
		nodeIndex = len(m.Nodes)
		m.Nodes = append(m.Nodes, request.Node)
		request.Node.Id = protocol.NodeID(len(m.Nodes))
	}
	response := &protocol.RegisterNodeResponse{NodeId: protocol.NodeID(nodeIndex + 1), Epoch: m.Epoch + 1}
	for _, record := range request.Disks {
		diskIndex := slices.IndexFunc(m.Disks, func(known *protocol.Disk) bool {
			return known.StoreId == record.StoreId
		})
		if diskIndex < 0 && record.StoreId != 0 {
			diskIndex = len(m.Disks)
			m.Disks = append(m.Disks, record)
			record.Id = protocol.DiskID(len(m.Disks))
			record.NodeId = response.NodeId
		}
		response.DiskIds = append(response.DiskIds, protocol.DiskID(diskIndex+1))
	}
	c.publishMapLocked()
	return response
}

// inspect runs action under the cluster's mutex.
func (c *testCluster) inspect(action func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	action()
}

func (c *testCluster) setVerdict(verdict protocol.Verdict, fragments ...testFragment) {
	c.inspect(func() {
		for _, fragment := range fragments {
			c.verdicts[fragment.id.AttemptID()] = verdict
		}
	})
}

// testNode is a storage server and a client of it. Disk IDs count from 1 in the order of registration.
type testNode struct {
	cluster  *testCluster
	name     string
	disks    []DiskConfig
	memory   *filesystem.Memory
	router   *routing.Router
	registry *prometheus.Registry
	server   *Server
	stop     func()
	pools    map[string]*rpc.Pool
	// diskFS, unless nil, wraps memory for the disks.
	diskFS filesystem.FS
}

func (c *testCluster) startNode(name string, diskCount int) *testNode {
	n := &testNode{cluster: c, name: name, memory: filesystem.NewMemory(), pools: map[string]*rpc.Pool{}}
	for i := range diskCount {
		n.disks = append(n.disks, DiskConfig{Path: fmt.Sprintf("/disk-%d", i+1)})
	}
	for _, keyID := range []string{protocol.NodeKeyID, "admin", "reader", "writer"} {
		n.pools[keyID] = rpc.NewPool(rpc.PoolOptions{
			ClusterID: testClusterID, Credential: rpc.Credential{KeyID: keyID, Secret: testSecret},
			Network: c.network.Host("client"),
		})
		c.t.Cleanup(n.pools[keyID].Close)
	}
	require.NoError(c.t, n.start())
	return n
}

func (c *testCluster) newRouter(host string) *routing.Router {
	return routing.New(routing.Options{
		ClusterID: testClusterID, MetadataAddresses: metadataAddresses, Network: c.network.Host(host),
		Credential: rpc.Credential{KeyID: protocol.NodeKeyID, Secret: testSecret},
	})
}

func (n *testNode) start() error {
	t := n.cluster.t
	router := n.cluster.newRouter(n.name)
	rpcServer := n.cluster.serve(n.name, router.IsAdmin)
	nodeAgent, err := agent.Open(agent.Options{
		FS: n.memory, Directory: "/agent", ClusterID: testClusterID, Router: router, Server: rpcServer,
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	n.router = router
	n.registry = prometheus.NewRegistry()
	server, err := Start(t.Context(), Options{
		Node:      &protocol.Node{Name: n.name, Address: n.name, Machine: n.name, Role: protocol.Role_ROLE_STORAGE},
		Disks:     n.disks,
		FS:        cmp.Or[filesystem.FS](n.diskFS, n.memory),
		ClusterID: testClusterID, Router: router, Server: rpcServer, Agent: nodeAgent,
		Registerer: n.registry,
	})
	n.server, n.stop = server, sync.OnceFunc(func() {
		rpcServer.Close()
		if server != nil {
			assert.NoError(t, server.Close())
		}
		nodeAgent.Close()
		router.Close()
	})
	t.Cleanup(n.stop)
	time.Sleep(2 * time.Second)
	// The server's tickers fire at this same instant, and their work would race with the caller's first request.
	synctest.Wait()
	return err
}

// crash cuts the node's power. start runs it again.
func (n *testNode) crash() {
	crashed := n.memory.CrashClone()
	n.cluster.network.Crash(n.name)
	n.stop()
	n.memory = crashed
}

func (n *testNode) call(keyID string, request rpc.Request) ([]byte, error) {
	payload, err := n.pools[keyID].Call(n.cluster.t.Context(), n.name, request)
	return payload.GetBytes(), err
}

type testFragment struct {
	diskID      protocol.DiskID
	id          protocol.FragmentID
	data, table []byte
}

func newTestFragment(diskID protocol.DiskID, shardID protocol.ShardID, size int) testFragment {
	data := testutil.GenerateBytes(size)
	id := protocol.NewFragmentID(protocol.NewAttemptID(testBucketID, uint32(shardID), time.Now()), 0)
	return testFragment{diskID: diskID, id: id, data: data, table: checksum.AppendTable(nil, 7, data)}
}

func (f testFragment) newWrite() rpc.Request {
	message := &protocol.WriteFragmentRequest{
		DiskId: f.diskID, FragmentId: f.id[:], ChecksumSeed: 7, ChecksumTable: f.table,
	}
	return rpc.Request{Method: protocol.Method_WRITE_FRAGMENT, Message: message, Payload: [][]byte{f.data}}
}

func (f testFragment) newRead() rpc.Request {
	message := &protocol.ReadFragmentRequest{
		DiskId: f.diskID, FragmentId: f.id[:], BlockCount: uint32(checksum.CountBlocks(len(f.data))),
	}
	return rpc.Request{
		Method: protocol.Method_READ_FRAGMENT, Message: message, Response: &protocol.ReadFragmentResponse{},
	}
}

func (f testFragment) newDelete() rpc.Request {
	return rpc.Request{
		Method:  protocol.Method_DELETE_FRAGMENTS,
		Message: &protocol.DeleteFragmentsRequest{DiskId: f.diskID, FragmentIds: f.id[:]},
	}
}

func (n *testNode) write(diskID protocol.DiskID, shardID protocol.ShardID, size int) testFragment {
	fragment := newTestFragment(diskID, shardID, size)
	_, err := n.call("writer", fragment.newWrite())
	require.NoError(n.cluster.t, err)
	return fragment
}

func (n *testNode) requireCode(expected protocol.Code, keyID string, request rpc.Request) {
	t := n.cluster.t
	t.Helper()
	_, err := n.call(keyID, request)
	require.Error(t, err)
	require.Equal(t, expected, protocol.GetCode(err), err.Error())
}

func (n *testNode) requirePresent(fragments ...testFragment) {
	t := n.cluster.t
	t.Helper()
	for _, fragment := range fragments {
		request := fragment.newRead()
		data, err := n.call("reader", request)
		require.NoError(t, err)
		require.True(t, slices.Equal(fragment.data, data))
		require.Equal(t, fragment.table, request.Response.(*protocol.ReadFragmentResponse).ChecksumTable)
	}
}

func (n *testNode) requireAbsent(fragment testFragment) {
	n.cluster.t.Helper()
	n.requireCode(protocol.Code_NOT_FOUND, "reader", fragment.newRead())
}

func (n *testNode) checkFragments(shouldVerify bool, fragments ...testFragment) []uint64 {
	message := &protocol.CheckFragmentsRequest{DiskId: fragments[0].diskID, VerifyData: shouldVerify}
	response := &protocol.CheckFragmentsResponse{}
	for _, fragment := range fragments {
		message.FragmentIds = append(message.FragmentIds, fragment.id[:]...)
	}
	_, err := n.call(protocol.NodeKeyID, rpc.Request{
		Method: protocol.Method_CHECK_FRAGMENTS, Message: message, Response: response,
	})
	require.NoError(n.cluster.t, err)
	return response.Checksums
}

// getMetric returns a metric of the first disk.
func (n *testNode) getMetric(name string) float64 {
	return testutil.ReadMetric(n.cluster.t, n.registry, "cpstore_storage_"+name)
}
