package agent

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

const (
	testClusterID = "cluster"
	testSecret    = "0123456789abcdef"
	testDirectory = "/data/agent"
	testStoreID   = 77
)

var testLogger = slog.New(slog.DiscardHandler)

func newTestMap(epoch uint64) *protocol.ClusterMap {
	return &protocol.ClusterMap{
		Epoch: epoch, Settings: &protocol.Settings{ShardCount: 1},
		Keys: []*protocol.AccessKey{{Epoch: 1, Id: "client", Secret: testSecret}},
	}
}

// countingFS counts the files that are replaced.
type countingFS struct {
	vfs.FS
	renameCount atomic.Int64
}

func (c *countingFS) Rename(oldName, newName string) error {
	c.renameCount.Add(1)
	return c.FS.Rename(oldName, newName)
}

func serve(
	t *testing.T, network *simnet.Network, name string, getSecrets func(context.Context, string) ([]string, error),
) *rpc.Server {
	server := rpc.NewServer(rpc.ServerOptions{ClusterID: testClusterID, GetSecrets: getSecrets, Logger: testLogger})
	listener, err := network.Host(name).Listen(name)
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Close)
	return server
}

func startControl(t *testing.T, network *simnet.Network) *rpc.Server {
	return serve(t, network, "control", func(context.Context, string) ([]string, error) {
		return []string{testSecret}, nil
	})
}

func newRouter(t *testing.T, network rpc.Network, keyID string) *routing.Router {
	router := routing.New(routing.Options{
		ClusterID: testClusterID, MetadataAddresses: []string{"control"},
		Credential: rpc.Credential{KeyID: keyID, Secret: testSecret}, Network: network,
	})
	t.Cleanup(router.Close)
	return router
}

// startNode kills the previous process at the address "node" and starts another.
func startNode(t *testing.T, network *simnet.Network, fileSystem vfs.FS) (*Agent, *routing.Router) {
	network.Crash("node")
	router := newRouter(t, network.Host("node"), protocol.NodeKeyID)
	agent, err := Open(Options{
		FS: fileSystem, Directory: testDirectory, ClusterID: testClusterID, Router: router,
		Server: serve(t, network, "node", router.GetSecrets), Logger: testLogger,
	})
	require.NoError(t, err)
	t.Cleanup(agent.Close)
	return agent, router
}

func getWitness(t *testing.T, network *simnet.Network, keyID string) (uint64, error) {
	response := new(protocol.GetWitnessResponse)
	request := rpc.Request{
		Method: protocol.Method_GET_WITNESS, Message: &protocol.GetWitnessRequest{StoreId: testStoreID},
		Response: response,
	}
	_, err := newRouter(t, network.Host("peer"), keyID).Pool().Call(t.Context(), "node", request)
	return response.Count, err
}

func TestRegistrationFollowsStartIDAndIsCachedDurably(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		disk := filesystem.NewMemory()
		agent, _ := startNode(t, network, disk)
		time.AfterFunc(time.Minute, func() {
			control := startControl(t, network)
			rpc.Handle(control, protocol.Method_WATCH_MAP, rpc.AccessNode,
				func(context.Context, *rpc.Call, *protocol.WatchMapRequest) (rpc.Message, error) {
					return newTestMap(9), nil
				})
			rpc.Handle(control, protocol.Method_REGISTER_NODE, rpc.AccessNode,
				func(_ context.Context, _ *rpc.Call, request *protocol.RegisterNodeRequest) (rpc.Message, error) {
					switch {
					case request.Node.Name != "accepted":
						return nil, protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "refused")
					case request.PreviousStartId != 42:
						return &protocol.RegisterNodeResponse{StartId: 42}, nil
					}
					return &protocol.RegisterNodeResponse{NodeId: 5, Epoch: 9}, nil
				})
		})
		_, err := agent.Register(t.Context(), &protocol.Node{Name: "other"}, nil)
		require.EqualError(t, err, `register node "other": refused`)
		response, err := agent.Register(t.Context(), &protocol.Node{Name: "accepted"}, nil)
		require.NoError(t, err)
		require.EqualValues(t, 5, response.NodeId)

		network.Crash("control")
		_, router := startNode(t, network, disk.CrashClone())
		require.True(t, newTestMap(9).EqualVT(router.View().Delta(0)))
	})
}

func TestWitnessKeepsHighestCountAndSavesOnlyChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		disk := filesystem.NewMemory()
		var heartbeatCount atomic.Uint64
		rpc.Handle(startControl(t, network), protocol.Method_HEARTBEAT, rpc.AccessNode,
			func(_ context.Context, _ *rpc.Call, request *protocol.HeartbeatRequest) (rpc.Message, error) {
				if request.NodeId == 5 && request.Activity.GetCommitCount() == 3 {
					heartbeatCount.Add(1)
				}
				// The store is rolled back after 300 heartbeats.
				syncCount := heartbeatCount.Load()
				if syncCount > 300 {
					syncCount = 1
				}
				return &protocol.HeartbeatResponse{
					SyncCounts: []*protocol.SyncCount{{StoreId: testStoreID, Count: syncCount}},
				}, nil
			})
		counting := &countingFS{FS: disk}
		agent, _ := startNode(t, network, counting)
		agent.StartHeartbeats(5, func(request *protocol.HeartbeatRequest) {
			request.Activity = &protocol.Activity{CommitCount: 3}
		})
		time.Sleep(10 * time.Minute)
		require.InDelta(t, 600, heartbeatCount.Load(), 30)
		require.InDelta(t, 150, counting.renameCount.Load(), 10, "one write per 2 s while the count advances")

		agent, _ = startNode(t, network, disk.CrashClone())
		count, err := getWitness(t, network, protocol.NodeKeyID)
		require.NoError(t, err)
		require.EqualValues(t, 300, count)
		agent.AddWitnessSource(func(storeID uint64) uint64 { return 10 * storeID })
		count, err = getWitness(t, network, protocol.NodeKeyID)
		require.NoError(t, err)
		require.EqualValues(t, 770, count)
	})
}

func TestWitnessIsBounded(t *testing.T) {
	var w heardCounts
	for storeID := range uint64(2 * maxWitnessedStores) {
		w.record([]*protocol.SyncCount{{StoreId: 0, Count: storeID + 1}, {StoreId: storeID, Count: 1}})
	}
	require.Len(t, w.counts, maxWitnessedStores)
	require.EqualValues(t, 2*maxWitnessedStores, w.getCount(0))
}

func TestMapIsSavedAtBoundedRateAndOnClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		disk := &countingFS{FS: filesystem.NewMemory()}
		agent, router := startNode(t, network, disk)
		for epoch := range uint64(100) {
			router.Install(newTestMap(epoch + 1))
			time.Sleep(time.Second)
		}
		time.Sleep(2 * mapSaveInterval)
		renameCount := disk.renameCount.Load()
		require.InDelta(t, 12, renameCount, 3)
		time.Sleep(time.Hour)
		require.Equal(t, renameCount, disk.renameCount.Load())

		router.Install(newTestMap(101))
		synctest.Wait()
		router.Install(newTestMap(102))
		agent.Close()
		_, router = startNode(t, network, disk)
		require.EqualValues(t, 102, router.View().Epoch())
	})
}

func TestCorruptFilesAreDiscardedAndAnotherClusterIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := filesystem.NewMemory()
		require.NoError(t, filesystem.CreateDirectory(disk, testDirectory))
		for _, name := range []string{mapFileName, witnessFileName} {
			require.NoError(
				t, filesystem.ReplaceFile(disk, disk.PathJoin(testDirectory, name), []byte("damaged content")),
			)
		}
		_, router := startNode(t, simnet.New(), disk)
		require.Nil(t, router.View())

		_, err := Open(Options{
			FS: disk.CrashClone(), Directory: testDirectory, ClusterID: "other", Router: router, Logger: testLogger,
		})
		require.ErrorContains(t, err, `belongs to cluster "cluster", but this node is configured for cluster "other"`)
	})
}

func TestRevocationClosesOpenConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		agent, router := startNode(t, network, filesystem.NewMemory())
		router.Install(newTestMap(1))
		_, err := getWitness(t, network, "client")
		require.Equal(t, protocol.Code_PERMISSION_DENIED, protocol.GetCode(err))

		rpc.Handle(agent.options.Server, protocol.Method_LOOKUP, rpc.AccessKey,
			func(context.Context, *rpc.Call, *protocol.Empty) (rpc.Message, error) {
				return nil, nil
			})
		pool := newRouter(t, network.Host("client"), "client").Pool()
		_, err = pool.Call(t.Context(), "node", rpc.Request{Method: protocol.Method_LOOKUP})
		require.NoError(t, err)

		router.Install(&protocol.ClusterMap{
			Epoch: 2, BaseEpoch: 1, Keys: []*protocol.AccessKey{{Epoch: 2, Id: "client", IsRevoked: true}},
		})
		time.Sleep(time.Second)
		_, err = pool.Call(t.Context(), "node", rpc.Request{Method: protocol.Method_LOOKUP})
		require.Equal(t, protocol.Code_UNAUTHENTICATED, protocol.GetCode(err))
	})
}

func TestFilesAreReadableByOwnerOnly(t *testing.T) {
	directory := t.TempDir()
	router := newRouter(t, simnet.New().Host("node"), protocol.NodeKeyID)
	router.Install(newTestMap(1))
	agent, err := Open(Options{
		FS: filesystem.NewOS(), Directory: directory, ClusterID: testClusterID, Router: router, Logger: testLogger,
	})
	require.NoError(t, err)
	agent.Close()
	for _, name := range []string{mapFileName, witnessFileName} {
		info, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode())
	}
}
