package membership

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/agent"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/control"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

const serverCount = 3

// testServer runs a Member up to the end of Join. Its Raft host is never started.
type testServer struct {
	t          *testing.T
	network    *simnet.Network
	name       string
	fileSystem *filesystem.Memory
	member     *Member
	stop       func()
}

func startServers(t *testing.T, network *simnet.Network) (servers []*testServer) {
	for index := range serverCount {
		server := &testServer{
			t: t, network: network, name: fmt.Sprint("server-", index), fileSystem: filesystem.NewMemory(),
		}
		server.start()
		t.Cleanup(func() { server.stop() })
		servers = append(servers, server)
	}
	return servers
}

func (s *testServer) start() {
	var addresses []string
	for index := range serverCount {
		addresses = append(addresses, fmt.Sprintf("server-%d:1", index))
	}
	logger := slog.New(slog.DiscardHandler)
	host := s.network.Host(s.name)
	router := routing.New(routing.Options{
		ClusterID: "test", MetadataAddresses: addresses,
		Credential: rpc.Credential{KeyID: protocol.NodeKeyID, Secret: "secret"}, Network: host,
	})
	rpcServer := rpc.NewServer(rpc.ServerOptions{ClusterID: "test", GetSecrets: router.GetSecrets, Logger: logger})
	nodeAgent, err := agent.Open(agent.Options{
		FS: s.fileSystem, Directory: "/data", ClusterID: "test", NodeName: s.name,
		Router: router, Server: rpcServer, Logger: logger,
	})
	require.NoError(s.t, err)
	settings := config.NewDevSettings().ToProto()
	settings.ShardCount = 1
	s.member, err = Open(Options{
		Node: &protocol.Node{Name: s.name, Address: s.name + ":1"}, Directory: "/data", FS: s.fileSystem,
		InitialAddresses: addresses, Settings: settings, AdminKey: &protocol.AccessKey{Id: "admin"},
		OpenHost: s.openHost, Router: router, Server: rpcServer, Agent: nodeAgent, Logger: logger,
	})
	require.NoError(s.t, err)
	listener, err := host.Listen(s.name + ":1")
	require.NoError(s.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	goroutines.Go(func() { _ = rpcServer.Serve(listener) })
	goroutines.Go(func() { _, _, _ = s.member.Join(ctx) })
	s.stop = func() {
		cancel()
		rpcServer.Close()
		goroutines.Wait()
		require.NoError(s.t, s.member.Close(nil))
		nodeAgent.Close()
		router.Close()
	}
}

func (s *testServer) openHost(directory string, _ func() *protocol.ClusterMap) (*multiraft.Host, error) {
	return multiraft.Open(multiraft.Options{
		FS: s.fileSystem, Directory: directory, ClusterID: "test", Sizes: multiraft.GetSmallSizes(),
		NewStateMachine: func(protocol.GroupID) multiraft.StateMachine { return control.NewStateMachine(nil, nil) },
	})
}

// restart cuts the power. Replies that the server has sent stay in transit.
func (s *testServer) restart(isWiped bool) {
	s.network.PowerOff(s.name)
	survivor := s.fileSystem.CrashClone()
	s.stop()
	s.fileSystem = survivor
	if isWiped {
		s.fileSystem = filesystem.NewMemory()
	}
	s.start()
}

// requireOneGenesis checks that the servers hold no two different geneses, and
// that only the stores which it lists have replicas. It returns their number.
func requireOneGenesis(t *testing.T, servers []*testServer) (genesisMemberCount int) {
	synctest.Wait()
	var known *protocol.ClusterMap
	for _, server := range servers {
		genesis := server.member.getGenesis()
		if known == nil {
			known = genesis
		}
		require.True(t, genesis == nil || genesis.EqualVT(known), "%s holds a second genesis", server.name)
		host := server.member.host
		if len(host.ListGroups()) > 0 {
			genesisMemberCount++
			require.Contains(t, fmt.Sprint(genesis.Nodes), fmt.Sprint(host.StoreID()), "%s has replicas", server.name)
		}
	}
	return genesisMemberCount
}

func TestClusterFormsOnlyWithAllInitialServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		network.Isolate("server-2")
		servers := startServers(t, network)
		time.Sleep(time.Minute)
		require.Zero(t, requireOneGenesis(t, servers))
		network.Heal()
		time.Sleep(10 * time.Second)
		require.Equal(t, serverCount, requireOneGenesis(t, servers))
	})
}

func TestClusterFormsPromptly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := startServers(t, simnet.New())
		time.Sleep(200 * time.Millisecond)
		require.Equal(t, serverCount, requireOneGenesis(t, servers))
	})
}

func TestGenesisInTransitIsDiscardedAfterReportingNoCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		network.Isolate("server-1")
		member := startServers(t, network)[1].member
		reportCount := member.getUnformedReportCount()
		response, err := member.handleGetGenesis(t.Context(), nil, &protocol.GetGenesisRequest{IsCoordinator: true})
		require.NoError(t, err)
		require.False(t, response.(*protocol.GetGenesisResponse).IsClusterFormed)

		isAdopted, err := member.adoptGenesis(&protocol.ClusterMap{Epoch: 1}, reportCount)
		require.NoError(t, err)
		require.False(t, isAdopted)
		require.Nil(t, member.getGenesis())
	})
}

func TestCrashesAndWipesDuringFormation(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				network := simnet.New()
				for link := range serverCount * serverCount {
					network.SetDelay(
						fmt.Sprint("server-", link/serverCount), fmt.Sprint("server-", link%serverCount),
						time.Duration(random.IntN(20))*time.Millisecond,
					)
				}
				servers := startServers(t, network)
				hasWipe := seed%3 != 0
				for range 6 {
					for range random.IntN(40) {
						time.Sleep(10 * time.Millisecond)
						requireOneGenesis(t, servers)
					}
					servers[random.IntN(serverCount)].restart(hasWipe && random.IntN(2) == 0)
				}
				time.Sleep(20 * time.Second)
				genesisMemberCount := requireOneGenesis(t, servers)
				if !hasWipe {
					require.Equal(t, serverCount, genesisMemberCount, "crashes alone must not prevent the formation")
				}
			})
		})
	}
}
