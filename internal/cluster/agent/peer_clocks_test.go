package agent

import (
	"cmp"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

// testPeer describes the server named peer-INDEX.
type testPeer struct {
	clockOffset time.Duration
	replyDelay  time.Duration
	isStorage   bool
	isDown      bool
	// address defaults to the name.
	address string
}

func startClockAgent(t *testing.T, network *simnet.Network, name string, clock *Clock) *Agent {
	router := newRouter(t, network.Host(name), protocol.NodeKeyID)
	agent, err := Open(Options{
		FS: filesystem.NewMemory(), Directory: testDirectory, ClusterID: testClusterID, NodeName: name,
		Router: router, Server: serve(t, network, name, router.GetSecrets), Clock: clock, Logger: testLogger,
	})
	require.NoError(t, err)
	t.Cleanup(agent.Close)
	agent.StartHeartbeats(1, nil)
	return agent
}

// startPolling returns the clock of a node that polls peers. Its machine is an hour ahead.
func startPolling(t *testing.T, peers []testPeer) *Clock {
	network := simnet.New()
	clusterMap := newTestMap(1)
	for index, peer := range peers {
		name := fmt.Sprint("peer-", index)
		node := &protocol.Node{
			Epoch: 1, Id: protocol.NodeID(index + 1), Name: name, Machine: name,
			Address: cmp.Or(peer.address, name), Role: protocol.Role_ROLE_METADATA,
		}
		if peer.isStorage {
			node.Role = protocol.Role_ROLE_STORAGE
		}
		clusterMap.Nodes = append(clusterMap.Nodes, node)
		network.SetDelay(name, "node", peer.replyDelay)
		if !peer.isDown {
			startClockAgent(t, network, name, NewClock(func() time.Time { return time.Now().Add(peer.clockOffset) }))
		}
	}
	clock := NewClock(func() time.Time { return time.Now().Add(time.Hour) })
	agent := startClockAgent(t, network, "node", clock)
	agent.options.Router.Install(clusterMap)
	agent.StartPeerClockPolling()
	return clock
}

func TestPollUsesTimeOfMajority(t *testing.T) {
	const wrongOffset = 48 * time.Hour
	wrong := testPeer{clockOffset: wrongOffset}
	slow := testPeer{replyDelay: 50 * time.Millisecond, isStorage: true}
	down := testPeer{isDown: true}
	for name, peers := range map[string][]testPeer{
		"two wrong clocks answer first":    {wrong, wrong, slow, slow, slow},
		"wrong clock at a reused address":  {wrong, {isDown: true, address: "peer-0"}, slow, slow},
		"most metadata servers are absent": {wrong, down, down, down, down, slow, slow},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				clock := startPolling(t, peers)
				time.Sleep(3 * time.Second)
				require.WithinDuration(t, time.Now(), clock.ReadTime(), time.Second)
			})
		})
	}
}

// Without replacements, one poll in ten would have the two wrong clocks and one right one.
func TestPollReplacesPeersThatAreDown(t *testing.T) {
	wrong := testPeer{clockOffset: 48 * time.Hour, isStorage: true}
	right := testPeer{isStorage: true}
	down := testPeer{isDown: true}
	synctest.Test(t, func(t *testing.T) {
		clock := startPolling(t, []testPeer{{}, down, down, wrong, wrong, right, right, right})
		for range 100 {
			time.Sleep(sampleRefreshAge)
			require.WithinDuration(t, time.Now(), clock.ReadTime(), time.Second)
		}
	})
}

func TestRepeatedPollsKeepTimeRecentButUnconfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := startPolling(t, make([]testPeer, 2))
		time.Sleep(time.Minute)
		_, isRecent := clock.ReadRecentTime()
		require.True(t, isRecent)
		_, isConfirmed := clock.ReadConfirmedTime()
		require.False(t, isConfirmed)
	})
}
