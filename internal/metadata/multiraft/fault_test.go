package multiraft

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// startClients proposes and reads at random nodes until the returned function is called.
func (c *testCluster) startClients(clientCount int) (stop func()) {
	var isStopped atomic.Bool
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for !isStopped.Load() {
				time.Sleep(rand.N(20 * time.Millisecond))
				host := c.getHost(protocol.NodeID(1 + rand.Uint32N(uint32(len(c.nodes)))))
				groupID := protocol.GroupID(rand.Uint32N(c.groupCount))
				switch {
				case host == nil:
				case rand.IntN(2) == 0:
					_ = c.propose(host, groupID, rand.IntN(1000))
				default:
					_ = c.read(host, groupID)
				}
			}
		})
	}
	return func() {
		isStopped.Store(true)
		clients.Wait()
	}
}

func TestRandomFaults(t *testing.T) {
	seedCount := uint64(24)
	if testing.Short() {
		seedCount = 4
	}
	for seed := range seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runRandomFaults(t, seed, false) })
		})
		t.Run(fmt.Sprintf("seed=%d,stalls", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runRandomFaults(t, seed, true) })
		})
	}
}

// stallLogWrites delays some log writes and flushes the database meanwhile, so that a leader's gets ahead of its log.
func (node *testNode) stallLogWrites() {
	node.onOperation.Store(new(func(operation errorfs.Op) error { //nolint:unparam // The hook's type.
		host := node.host.Load()
		if (host == nil) || !isLogWrite(operation) || (rand.IntN(10) > 0) {
			return nil
		}
		time.Sleep(rand.N(300 * time.Millisecond))
		_ = host.flushDatabase() // It may fail while the host closes.
		time.Sleep(rand.N(500 * time.Millisecond))
		return nil
	}))
}

// runRandomFaults draws the faults from seed. The network has its own seed, and goroutine scheduling has none.
func runRandomFaults(t *testing.T, seed uint64, hasStalls bool) {
	random := rand.New(rand.NewPCG(seed, 0))
	voterCount := 3 + 2*int(seed%2)
	c := startCluster(t, voterCount+1, voterCount, 3)
	if hasStalls {
		for _, node := range c.nodes {
			node.stallLogWrites()
		}
	}
	voters := makeReplicaIDs(1, 2, 3, 4, 5)[:voterCount]
	stopClients := c.startClients(8)
	defer stopClients()
	for epoch := uint64(2); epoch < 14; epoch++ {
		nodeID := protocol.NodeID(1 + random.Uint32N(uint32(len(c.nodes))))
		otherID := protocol.NodeID(1 + random.Uint32N(uint32(len(c.nodes))))
		faults := networkFaults{
			lossPercent: random.IntN(15), duplicatePercent: random.IntN(15),
			maxJitter: time.Duration(random.IntN(40)) * time.Millisecond,
		}
		duration := time.Duration(random.IntN(3000)) * time.Millisecond
		action := random.IntN(7)
		switch action {
		case 0:
			faults.isBlocked = func(fromID, toID protocol.NodeID, _ []byte) bool {
				return fromID == nodeID || toID == nodeID
			}
		case 1:
			faults.isBlocked = func(fromID, toID protocol.NodeID, _ []byte) bool {
				return toID == nodeID && fromID != otherID
			}
		}
		c.faults.Store(&faults)
		switch action {
		case 2:
			c.crash(nodeID)
			time.Sleep(duration)
			c.restart(nodeID)
		case 3:
			c.crash([]protocol.NodeID{1, 2, 3, 4, 5, 6}[:len(c.nodes)]...)
			for _, node := range c.nodes {
				c.restart(node.id)
			}
		case 4:
			c.getHost(nodeID).HandOverAll(context.Background())
		case 5, 6:
			voters = c.replaceVoter(voters, nodeID, epoch, func() {
				time.Sleep(duration / 10)
				c.crash(otherID)
				c.restart(otherID)
			})
		}
		time.Sleep(duration)
	}
	c.heal()
	stopClients()
	var nodeIDs []protocol.NodeID
	for _, replicaID := range voters {
		nodeIDs = append(nodeIDs, getNodeID(replicaID))
	}
	c.requireConvergence(nodeIDs...)
	require.Greater(t, len(c.acknowledged[0]), 20)
}

// replaceVoter gives nodeID a new, empty replica of each group, in place of its own or of another voter.
func (c *testCluster) replaceVoter(voters []uint64, nodeID protocol.NodeID, epoch uint64, interrupt func()) []uint64 {
	voters = slices.Clone(voters)
	replicaID := protocol.NewReplicaID(nodeID, uint32(epoch))
	voters[max(slices.IndexFunc(voters, func(id uint64) bool { return getNodeID(id) == nodeID }), 0)] = replicaID
	for groupID := range protocol.GroupID(c.groupCount) {
		require.NoError(c.t, c.getHost(nodeID).RemoveGroup(groupID))
	}
	c.joinGroups(replicaID)
	c.announceMembership(epoch, voters)
	interrupt()
	c.setMembership(epoch, voters)
	return voters
}

// TestCrashAtEveryWrite cuts a follower's power before each of its writes, from
// appends through a snapshot and a removal, and checks that each state recovers.
func TestCrashAtEveryWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		type crashState struct {
			memory    *vfs.MemFS
			syncCount uint64
		}
		var mutex sync.Mutex
		var states []crashState
		node := c.nodes[2]
		host := c.getHost(3)
		node.onOperation.Store(new(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				mutex.Lock()
				defer mutex.Unlock()
				syncCount := host.SyncCount()
				states = append(states, crashState{cloneAfterCrash(node.memory), syncCount})
			}
			return nil
		}))
		c.commitEntries(10, 2000)
		c.isolate(3)
		c.commitEntries(20, 4000)
		time.Sleep(2 * time.Second)
		c.heal()
		c.commitEntries(10, 2000)
		c.requireConvergence(1, 2, 3)
		require.Positive(t, getCount(c.getHost(1).metrics.sentSnapshots))
		expected := [][]string{readHistory(t, host, 0), readHistory(t, host, 1)}
		require.NoError(t, host.RemoveGroup(1))
		node.onOperation.Store(nil)
		c.crash(3)

		require.Greater(t, len(states), 100)
		for _, state := range states {
			node.memory = state.memory
			host, err := c.openHost(3)
			require.NoError(t, err)
			require.GreaterOrEqual(t, host.SyncCount(), state.syncCount)
			for groupID := range protocol.GroupID(c.groupCount) {
				history := readHistory(t, host, groupID)
				count, err := readCount(host.DB(), KeyPrefix(groupID))
				require.NoError(t, err)
				require.True(t, slices.Equal(expected[groupID][:count], history))
			}
			require.NoError(t, host.Close())
		}
	})
}
