package multiraft

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func isLogWrite(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, "/log/")
}

func (c *testCluster) delayLogWrites(nodeID protocol.NodeID, delay time.Duration) {
	//nolint:unparam // The hook's type requires the result.
	c.nodes[nodeID-1].onOperation.Store(new(func(operation errorfs.Op) error {
		if isLogWrite(operation) {
			time.Sleep(delay)
		}
		return nil
	}))
}

func (c *testCluster) sumTerms(nodeID protocol.NodeID) (sum uint64) {
	for _, status := range c.getHost(nodeID).ListGroups() {
		sum += status.Term
	}
	return sum
}

func TestFailover(t *testing.T) {
	faults := map[string]func(c *testCluster) (excludedID protocol.NodeID){
		"crash":     func(c *testCluster) protocol.NodeID { c.crash(1); return 1 },
		"partition": func(c *testCluster) protocol.NodeID { c.isolate(1); return 1 },
		"restart":   func(c *testCluster) protocol.NodeID { c.crash(1); c.restart(1); return 0 },
		"one-way partition": func(c *testCluster) protocol.NodeID {
			c.faults.Store(&networkFaults{isBlocked: func(_, toID protocol.NodeID, _ []byte) bool { return toID == 1 }})
			time.Sleep(peerTimeoutTicks * tickInterval) // The leader must first notice the silence.
			return 1
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			for _, nodeCount := range []int{3, 5} {
				synctest.Test(t, func(t *testing.T) {
					c := startCluster(t, nodeCount, nodeCount, 64)
					c.moveLeaders(1)
					defer c.startClients(16)()
					// Loss makes the followers' logs differ.
					c.faults.Store(&networkFaults{lossPercent: 5, maxJitter: 2 * time.Millisecond})
					time.Sleep(time.Second + rand.N(tickInterval))
					c.heal()
					duration := c.waitForLeaders(injectFault(c))
					t.Logf("%d nodes: %s", nodeCount, duration)
					require.LessOrEqual(t, duration, 700*time.Millisecond)
				})
			}
		})
	}
}

// The first batch of the restarted host is lost, so the followers detect the restart after the new election.
func TestLeaderElectedAfterItsRestartIsNotDeposed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 5, 5, 1)
		c.moveLeaders(1)
		c.commitEntries(1, 10)
		for range 20 {
			time.Sleep(time.Second + rand.N(tickInterval))
			oldStatus, _ := c.getHost(1).GetStatus(0)
			restartTime := time.Now()
			hasNewLeader := map[protocol.NodeID]bool{}
			c.blockMessages(func(fromID, _ protocol.NodeID, messages []*incomingMessage) bool {
				for _, m := range messages {
					if m.messageType == raftpb.MsgAppResp && m.term > oldStatus.Term {
						hasNewLeader[fromID] = true
					} else if m.messageType == raftpb.MsgPreVote && hasNewLeader[fromID] {
						t.Errorf("node %d campaigned against the new leader", fromID)
					}
				}
				return time.Since(restartTime) < networkDelay
			})
			c.crash(oldStatus.LeaderNodeID)
			c.restart(oldStatus.LeaderNodeID)
			c.waitForLeaders()
		}
	})
}

// A candidate deposes the leader, but its vote requests are lost, so the other followers still trust that leader.
func TestFollowersOfDeposedLeaderVoteWithoutTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 5, 5, 1)
		c.moveLeaders(1)
		time.Sleep(time.Second)
		oldStatus, _ := c.getHost(1).GetStatus(0)
		c.blockMessages(func(fromID, toID protocol.NodeID, messages []*incomingMessage) bool {
			return slices.ContainsFunc(messages, func(m *incomingMessage) bool {
				isFirstVoteRequest := m.messageType == raftpb.MsgVote && m.term == oldStatus.Term+1
				return (isFirstVoteRequest && toID != 1) || (m.messageType == raftpb.MsgPreVote && fromID == 1)
			})
		})
		c.getHost(1).TransferLeadership(0, 2)
		require.LessOrEqual(t, c.waitForLeaders(1), 700*time.Millisecond)
	})
}

func TestRefusedConnectionShortensFailover(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, nodeCount, nodeCount, 64)
			c.moveLeaders(1)
			defer c.startClients(16)()
			c.faults.Store(&networkFaults{refusesConnections: true})
			time.Sleep(time.Second + rand.N(tickInterval))
			c.crash(1)
			duration := c.waitForLeaders(1)
			t.Logf("%d nodes: %s", nodeCount, duration)
			require.Less(t, duration, peerTimeoutTicks*tickInterval)
		})
	}
}

func TestSlowSyncCausesNoElectionAndBlocksNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 4)
		c.moveLeaders(1)
		terms := c.sumTerms(1)
		c.delayLogWrites(1, 600*time.Millisecond)
		stopClients := c.startClients(4)
		for range 200 {
			startTime := time.Now()
			require.NoError(t, c.read(c.getHost(1), 0))
			require.LessOrEqual(t, time.Since(startTime), 4*networkDelay)
			time.Sleep(30 * time.Millisecond)
		}
		stopClients()
		require.Equal(t, terms, c.sumTerms(1))
	})
}

func TestElectionCompletesWithSlowSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 16)
		c.moveLeaders(3)
		c.delayLogWrites(1, 400*time.Millisecond)
		c.delayLogWrites(2, 400*time.Millisecond)
		c.crash(3)
		require.Less(t, c.waitForLeaders(), 10*time.Second)
	})
}

func TestHungDiskGivesUpLeadership(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 8)
		c.moveLeaders(1)
		c.delayLogWrites(1, 20*time.Second)
		startTime := time.Now()
		require.NoError(t, c.propose(c.getHost(1), 0, 10))
		c.waitForLeaders(1)
		require.Less(t, time.Since(startTime), 2*time.Second)
		c.nodes[0].onOperation.Store(nil)
		c.requireConvergence(1, 2, 3)
	})
}

func TestHandOverAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 16)
		c.moveLeaders(1)
		time.Sleep(time.Second)
		c.getHost(1).HandOverAll(context.Background())
		require.Less(t, c.waitForLeaders(1), tickInterval)
		err := c.propose(c.getHost(1), 0, 10)
		require.Equal(t, protocol.Code_NOT_LEADER, protocol.GetCode(err))
		//nolint:errorlint // The type itself is the contract.
		require.Equal(t, c.findLeader(0), err.(*protocol.Error).LeaderNodeId)
	})
}

func TestIsolatedLeaderCompletesPendingRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		c.isolate(1)
		codes := make(chan protocol.Code, maxPendingReadCount+maxPendingProposalCount+2)
		for range maxPendingReadCount + 1 {
			c.getHost(1).ConfirmRead(0, func(err error) { codes <- protocol.GetCode(err) })
		}
		for range maxPendingProposalCount + 1 {
			c.getHost(1).Propose(0, []byte{1}, func(_ any, err error) { codes <- protocol.GetCode(err) })
		}
		time.Sleep(time.Second)
		counts := map[protocol.Code]int{}
		for range len(codes) {
			counts[<-codes]++
		}
		require.Equal(t, map[protocol.Code]int{
			protocol.Code_OVERLOADED: 2, protocol.Code_NOT_LEADER: maxPendingReadCount,
			protocol.Code_OUTCOME_UNKNOWN: maxPendingProposalCount,
		}, counts)
		require.Zero(t, c.getHost(1).pendingProposalBytes.Load())
	})
}

// TestDeposedLeaderConfirmsNoRead deposes a leader that receives only read
// confirmations, so that it still acts as the leader.
func TestDeposedLeaderConfirmsNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		c.commitEntries(1, 10)
		c.faults.Store(&networkFaults{isBlocked: func(fromID, toID protocol.NodeID, batch []byte) bool {
			header, _, _ := parseBatch(batch)
			return (fromID == 1 || toID == 1) && header.kind == kindMessages
		}})
		require.NoError(t, c.read(c.getHost(1), 0))
		c.waitForLeaders(1)
		c.commitEntries(1, 10)
		status, _ := c.getHost(1).GetStatus(0)
		require.True(t, status.IsLeader)
		require.Equal(t, protocol.Code_NOT_LEADER, protocol.GetCode(c.read(c.getHost(1), 0)))
	})
}

// TestDelayedConfirmationConfirmsNoLaterRead replays responses from before a change of leader.
func TestDelayedConfirmationConfirmsNoLaterRead(t *testing.T) {
	for _, shouldRestart := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, 3, 3, 1)
			c.moveLeaders(1)
			responses := make(chan []byte, 2)
			c.faults.Store(&networkFaults{isBlocked: func(_, _ protocol.NodeID, batch []byte) bool {
				header, _, _ := parseBatch(batch)
				if header.kind == kindConfirmResponse {
					responses <- append([]byte(nil), batch...)
				}
				return false
			}})
			require.NoError(t, c.read(c.getHost(1), 0))
			time.Sleep(tickInterval)
			require.Len(t, responses, 2)
			c.heal()
			if shouldRestart {
				c.crash(1)
				c.restart(1) // Its round IDs start again.
				c.moveLeaders(1)
			}
			c.isolate(1)
			c.waitForLeaders(1)
			c.commitEntries(1, 10)
			completed := make(chan error, 1)
			go func() { completed <- c.read(c.getHost(1), 0) }()
			synctest.Wait()
			require.NoError(t, c.getHost(1).Receive(<-responses))
			require.NoError(t, c.getHost(1).Receive(<-responses))
			require.Error(t, <-completed)
		})
	}
}

func TestSingleVoterReadsAfterRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, 1)
		for range 5 {
			c.commitEntries(3, 10)
			c.crash(1)
			c.delayLogWrites(1, 10*time.Millisecond) // Reads arrive before the new term's entry is committed.
			for host := c.restart(1); c.read(host, 0) != nil; {
				time.Sleep(time.Millisecond)
			}
		}
		c.requireConvergence(1)
	})
}

func TestLatencyAndIdleTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncDelay = 3 * time.Millisecond
		c := startCluster(t, 3, 3, 257)
		host := c.getHost(c.findLeader(0))
		time.Sleep(time.Second)
		sentBytes := c.sentBytes.Load()
		time.Sleep(time.Second)
		// The history claims of the heartbeats and their responses take 12 KiB.
		require.Less(t, c.sentBytes.Load()-sentBytes, int64(52<<10))

		for _, node := range c.nodes {
			c.delayLogWrites(node.id, syncDelay)
		}
		var commitTimes []time.Duration
		for range 10 {
			startTime := time.Now()
			require.NoError(t, c.propose(host, 0, 10))
			commitTimes = append(commitTimes, time.Since(startTime))
			startTime = time.Now()
			require.NoError(t, c.read(host, 0))
			require.Equal(t, 2*networkDelay, time.Since(startTime))
		}
		// A commit that grows a segment file makes two writes.
		require.Contains(t, commitTimes, syncDelay+2*networkDelay)
	})
}
