package multiraft

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func isAnyNode(protocol.NodeID) bool { return true }

// copySecondDisk copies the disk of node 2 just after its periodic record, so that the next one is seconds away.
func (c *testCluster) copySecondDisk() *vfs.MemFS {
	host := c.getHost(2)
	host.RequireVerification()
	c.waitUntil("the store is verified", host.IsVerified)
	time.Sleep(10 * networkDelay)
	return cloneAfterCrash(c.nodes[1].memory)
}

func (c *testCluster) restartFromCopy(nodeID protocol.NodeID, disk *vfs.MemFS) *Host {
	c.nodes[nodeID-1].memory = disk
	return c.restart(nodeID)
}

// requireRollbackDetected waits until the node has stopped, and leaves it down.
func (c *testCluster) requireRollbackDetected(nodeID protocol.NodeID) {
	host := c.getHost(nodeID)
	c.waitUntil("the host has failed", func() bool { return host.Err() != nil })
	require.ErrorIs(c.t, host.Err(), ErrRolledBack)
	c.nodes[nodeID-1].host.Store(nil)
	require.NoError(c.t, host.Close())
}

func (c *testCluster) requireNoLeader(duration time.Duration) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(5 * time.Millisecond) {
		require.Zero(c.t, c.findLeader(0))
	}
}

func TestOldDiskWithWitnessedCommitIsDetected(t *testing.T) {
	for _, leaderID := range []protocol.NodeID{1, 2} {
		t.Run(fmt.Sprintf("leader=%d", leaderID), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, 3, 3, 1)
				c.moveLeaders(leaderID)
				c.crash(3)
				oldDisk := c.copySecondDisk()
				c.commitEntries(1, 10)
				c.crash(1, 2)
				c.restart(3)
				c.restartFromCopy(2, oldDisk)
				c.requireRollbackDetected(2)
				c.restart(1)
				c.requireConvergence(1, 3)
			})
		})
	}
}

func TestOldDiskWithWitnessedVoteIsDetected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(3)
		oldDisk := c.copySecondDisk()
		// Node 1 is elected, but none of its entries arrives.
		c.faults.Store(&networkFaults{isBlocked: func(_, _ protocol.NodeID, batch []byte) bool {
			return hasMessage(batch, raftpb.MsgApp)
		}})
		c.crash(3)
		c.waitUntil("a node is elected", func() bool {
			return (c.getHost(1).getElectedGroup(0) != nil) || (c.getHost(2).getElectedGroup(0) != nil)
		})
		c.crash(2)
		c.restartFromCopy(2, oldDisk)
		c.requireRollbackDetected(2)
	})
}

func hasMessage(batch []byte, messageType raftpb.MessageType) bool {
	header, body, err := parseBatch(batch)
	if (err != nil) || (header.kind != kindMessages) {
		return false
	}
	messages, _ := decodeMessages(body, header.nodeID, header.toNodeID)
	return slices.ContainsFunc(messages, func(m *incomingMessage) bool { return m.messageType == messageType })
}

func TestOldDiskLosesNoUnanimousCommit(t *testing.T) {
	for name, testCase := range map[string]struct {
		leaderID protocol.NodeID
		downIDs  []protocol.NodeID
	}{
		"follower under a running leader": {leaderID: 1},
		"leader":                          {leaderID: 2},
		"follower of a dead leader":       {leaderID: 1, downIDs: []protocol.NodeID{1}},
		"leader with a dead follower":     {leaderID: 2, downIDs: []protocol.NodeID{1}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, 3, 3, 1)
				c.moveLeaders(testCase.leaderID)
				c.commitEntries(3, 10)
				time.Sleep(time.Second)
				oldDisk := c.copySecondDisk()
				c.commitEntries(5, 10)
				time.Sleep(2 * tickInterval) // No append is in flight afterwards.
				c.crash(append(testCase.downIDs, 2)...)
				c.restartFromCopy(2, oldDisk)
				time.Sleep(time.Second) // Heartbeats precede the next append.
				c.requireConvergence(2, 3)
			})
		})
	}
}

func TestTwoVotersServeAfterPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 3)
		c.commitEntries(3, 10)
		// The dead node and only one of the others have the last commits.
		c.crash(3)
		c.commitEntries(3, 10)
		c.crash(1, 2)
		c.restart(2)
		c.restart(3)
		c.requireConvergence(2, 3)
	})
}

func TestUnanimousDecisionsNeedNoWitnesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		time.Sleep(time.Second)
		requestCount := c.witnesses.sharedRecordCount.Load()
		c.commitEntries(20, 10)
		require.Equal(t, requestCount, c.witnesses.sharedRecordCount.Load())

		c.witnesses.cutOff(isAnyNode)
		c.crash(1, 2, 3)
		c.restart(1)
		c.restart(2)
		c.requireNoLeader(5 * time.Second)
		c.restart(3)
		c.requireConvergence(1, 2, 3)
		require.NoError(t, c.read(c.getHost(c.findLeader(0)), 0))
	})
}

// The unverified store's own writes must not raise its count above the recorded one, also across a restart.
func TestUnverifiedOldDiskIsDetectedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.crash(3)
		c.waitForLeaders()
		oldDisk := c.copySecondDisk()
		c.commitEntries(1, 10)
		c.crash(1, 2)
		c.witnesses.cutOff(func(nodeID protocol.NodeID) bool { return nodeID == 2 })
		c.restart(3)
		c.restartFromCopy(2, oldDisk)
		c.requireNoLeader(30 * time.Second)
		c.crash(2)
		c.restart(2)
		c.requireNoLeader(5 * time.Second)
		c.witnesses.isCutOff.Store(nil)
		c.requireRollbackDetected(2)
	})
}

func TestUnverifiedStoreCompletesNoQuorumOfRead(t *testing.T) {
	for _, unverifiedID := range []protocol.NodeID{1, 2} {
		t.Run(fmt.Sprintf("unverified=%d", unverifiedID), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, 3, 3, 1)
				c.moveLeaders(1)
				c.crash(3)
				c.witnesses.cutOff(isAnyNode)
				c.getHost(unverifiedID).RequireVerification()
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				require.Error(t, c.getHost(1).WaitForRead(ctx, 0))
				c.witnesses.isCutOff.Store(nil)
				require.NoError(t, c.read(c.getHost(1), 0))
			})
		})
	}
}

// The leader's request arrives after the follower has forgotten its acknowledgement and passed its verification.
func TestAcknowledgementOfEarlierStartIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		c.crash(3)
		time.Sleep(time.Second)
		oldDisk := c.copySecondDisk()
		c.witnesses.extraRecordDelay.Store(int64(200 * time.Millisecond))
		result := make(chan error)
		go func() { result <- c.propose(c.getHost(1), 0, 10) }()
		time.Sleep(20 * time.Millisecond)
		c.isolate(1)
		c.crash(2)
		c.restartFromCopy(2, oldDisk)
		require.Error(t, <-result)
		c.restart(3)
		c.requireConvergence(2, 3)
	})
}

// Node 2 leads a term with all votes, and campaigns for it again after a rollback.
func TestVoteIsNotRepeatedForOldDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		time.Sleep(time.Second)
		oldDisk := c.copySecondDisk()
		c.faults.Store(&networkFaults{isBlocked: func(fromID, _ protocol.NodeID, batch []byte) bool {
			return (fromID == 2) && hasMessage(batch, raftpb.MsgApp)
		}})
		c.getHost(1).TransferLeadership(0, 2)
		c.waitUntil("node 2 is elected", func() bool { return c.getHost(2).getElectedGroup(0) != nil })
		forgotten, _ := c.getHost(2).GetStatus(0)
		c.crash(2)
		c.heal()
		host := c.restartFromCopy(2, oldDisk)
		// A pre-vote of Raft's own campaign could reveal the term first.
		c.waitUntil("the store is verified", host.IsVerified)
		host.postToGroup(0, func(g *group) {
			host.loop.step(g, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), Term: new(g.log.HardState().Term)})
		})
		c.waitForLeaders()
		status, _ := c.getHost(c.findLeader(0)).GetStatus(0)
		require.Greater(t, status.Term, forgotten.Term)
	})
}

func TestResumedStoreIsDetectedAfterItsCopyHasRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		disk := c.copySecondDisk()
		original := c.nodes[1].host.Swap(nil)
		c.witnesses.cutOff(func(protocol.NodeID) bool { return c.getHost(2) == nil })
		resumed := make(chan struct{})
		original.inbox.addCommand(func() { <-resumed })
		c.restartFromCopy(2, disk)
		c.crash(3)
		c.commitEntries(3, 10)
		c.crash(2)
		c.nodes[1].host.Store(original)
		close(resumed)
		c.requireRollbackDetected(2)
	})
}

func TestSlowVoterDelaysCommitOnlyUntilWitnessesAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		const extraDelay = 100 * time.Millisecond
		c.faults.Store(&networkFaults{extraDelays: map[protocol.NodeID]time.Duration{3: extraDelay}})
		for range 20 {
			require.Less(t, c.commitEntry(0, 10), extraDelay/4)
		}
	})
}

func TestSlowWitnessesAreNotAskedForSlightlyLateVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		c.witnesses.extraRecordDelay.Store(int64(maxWitnessLatencySample))
		countRequests := func(voterDelay time.Duration) int64 {
			c.faults.Store(&networkFaults{extraDelays: map[protocol.NodeID]time.Duration{3: voterDelay}})
			previousCount := c.witnesses.sharedRecordCount.Load()
			for range 10 {
				c.commitEntry(0, 10)
				time.Sleep(4 * voterDelay)
			}
			return c.witnesses.sharedRecordCount.Load() - previousCount
		}
		require.Positive(t, countRequests(minUnanimityDelay+time.Millisecond))
		require.Zero(t, countRequests(minUnanimityDelay+time.Millisecond))
		require.EqualValues(t, 10, countRequests(2*maxWitnessLatencySample))
	})
}

func TestLeaderWithoutWitnessesHandsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		c.crash(3)
		c.witnesses.cutOff(func(nodeID protocol.NodeID) bool { return nodeID == 1 })
		result := make(chan error)
		go func() { result <- c.propose(c.getHost(1), 0, 10) }()
		time.Sleep(time.Second)
		c.getHost(1).HandOverAll(t.Context())
		require.Error(t, <-result)
		c.waitForLeaders(1)
		c.requireConvergence(1, 2)
	})
}

// Node 1 is the only voter, as after a recovery. Its old disk is from before the growth has ended.
func TestOldDiskOfFormerSoleVoterServesNothing(t *testing.T) {
	for name, isCopied := range map[string]func(*group) bool{
		"sole voter": func(*group) bool { return true },
		"joint configuration in the log": func(g *group) bool {
			hasChange := len(g.listConfigurationChanges(g.log.GetLastIndex())) > 0
			return (len(g.configuration.learners) == 2) && hasChange
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, 3, 1, 1)
				voters := makeReplicaIDs(1, 2, 3)
				c.joinGroups(voters[1])
				c.joinGroups(voters[2])
				c.announceMembership(1, voters)
				startTime := time.Now()
				for isDue := false; !isDue; time.Sleep(networkDelay / 4) {
					require.Less(t, time.Since(startTime), 10*time.Second)
					require.NoError(t, c.getHost(1).runInLoop(func() error {
						isDue = isCopied(c.getHost(1).getGroup(0))
						return nil
					}))
				}
				oldDisk := cloneAfterCrash(c.nodes[0].memory)
				c.setMembership(1, voters)
				c.commitEntries(3, 10)
				c.crash(1)
				c.commitEntries(3, 10)
				c.isolate(1)
				c.witnesses.cutOff(func(nodeID protocol.NodeID) bool { return nodeID == 1 })
				host := c.restartFromCopy(1, oldDisk)
				time.Sleep(time.Second)
				require.Error(t, c.read(host, 0))
				require.Error(t, c.propose(host, 0, 10))
				c.witnesses.isCutOff.Store(nil)
				time.Sleep(time.Second)
				require.Error(t, c.read(host, 0))
				c.requireRollbackDetected(1)
			})
		})
	}
}

// A node is elected, and loses the witnesses before the first entry of its term commits. The other reaches them.
func TestUnestablishedLeaderWithoutWitnessesHandsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(3)
		time.Sleep(time.Second)
		c.faults.Store(&networkFaults{isBlocked: func(_, _ protocol.NodeID, batch []byte) bool {
			return hasMessage(batch, raftpb.MsgApp)
		}})
		c.crash(3)
		var leaderID protocol.NodeID
		c.waitUntil("a node is elected", func() bool {
			for _, nodeID := range []protocol.NodeID{1, 2} {
				if c.getHost(nodeID).getElectedGroup(0) != nil {
					leaderID = nodeID
				}
			}
			return leaderID != 0
		})
		c.witnesses.cutOff(func(nodeID protocol.NodeID) bool { return nodeID == leaderID })
		c.nodes[leaderID-1].lacksLease.Store(true)
		c.heal()
		c.waitForLeaders(leaderID)
	})
}

func TestStalledLeaderRefusesProposals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		c.crash(3)
		c.witnesses.cutOff(isAnyNode)
		require.Equal(t, protocol.Code_OUTCOME_UNKNOWN, protocol.GetCode(c.propose(c.getHost(1), 0, 10)))
		time.Sleep(time.Second)
		require.ErrorIs(t, c.propose(c.getHost(1), 0, 10), errCommitsStalled)
		c.witnesses.isCutOff.Store(nil)
		c.requireConvergence(1, 2)
	})
}

func TestRandomRollbacks(t *testing.T) {
	seedCount := uint64(24)
	if testing.Short() {
		seedCount = 4
	}
	for seed := range seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runRandomRollbacks(t, seed) })
		})
	}
}

// runRandomRollbacks rolls one node at a time back by up to 300 ms, while other nodes are cut off or lose power.
func runRandomRollbacks(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	nodeIDs := []protocol.NodeID{1, 2, 3, 4, 5}[:3+2*(seed%4/3)]
	c := startCluster(t, len(nodeIDs), len(nodeIDs), 3)
	voters := makeReplicaIDs(nodeIDs...)
	stopClients := c.startClients(8)
	defer stopClients()
	drawDuration := func(limitMs int) time.Duration { return time.Duration(random.IntN(limitMs)) * time.Millisecond }
	for epoch := uint64(2); epoch < 10; epoch++ {
		order := slices.Clone(nodeIDs)
		random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		rolledBackID, laggingID, holderID := order[0], order[1], order[2]
		if random.IntN(2) == 0 {
			c.isolate(laggingID)
			time.Sleep(drawDuration(700))
		} else if random.IntN(2) == 0 {
			c.getHost(holderID).HandOverAll(t.Context())
		}
		oldDisk := cloneAfterCrash(c.nodes[rolledBackID-1].memory)
		time.Sleep(drawDuration(300))
		downIDs := [][]protocol.NodeID{{rolledBackID}, {rolledBackID, holderID}, order}[random.IntN(3)]
		c.crash(downIDs...)
		c.faults.Store(&networkFaults{maxJitter: drawDuration(10), duplicatePercent: random.IntN(15)})
		if random.IntN(3) == 0 {
			c.witnesses.cutOff(func(nodeID protocol.NodeID) bool { return nodeID == rolledBackID })
		}
		c.nodes[rolledBackID-1].memory = oldDisk
		for _, nodeID := range downIDs {
			if nodeID != holderID {
				c.restart(nodeID)
			}
		}
		time.Sleep(drawDuration(3000))
		if c.getHost(holderID) == nil {
			c.restart(holderID)
		}
		time.Sleep(drawDuration(1000))
		c.witnesses.isCutOff.Store(nil)
		host := c.getHost(rolledBackID)
		c.waitUntil("the verification has ended", func() bool { return host.IsVerified() || (host.Err() != nil) })
		if host.Err() != nil {
			c.requireRollbackDetected(rolledBackID)
			c.restartFromCopy(rolledBackID, vfs.NewCrashableMem())
			voters = c.replaceVoter(voters, rolledBackID, epoch, func() {})
		}
		// The next rollback would be a second fault until the replica has caught up.
		c.waitForEachGroup("all voters are healthy", func(groupID protocol.GroupID) bool {
			leaderID := c.findLeader(groupID)
			if leaderID == 0 {
				return false
			}
			status, _ := c.getHost(leaderID).GetStatus(groupID)
			return len(status.HealthyVoterIDs) == len(nodeIDs)
		})
		time.Sleep(time.Second)
	}
	c.heal()
	stopClients()
	c.requireConvergence(nodeIDs...)
	require.Greater(t, len(c.acknowledged[0]), 20)
}
