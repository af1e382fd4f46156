package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// loseCommit has nodes 2 and 3 and the witnesses forget one entry, and commit laterCount others. It returns the
// history of node 1, which has that entry and is down.
func (c *testCluster) loseCommit(leaderID protocol.NodeID, laterCount int) []string {
	c.moveLeaders(leaderID)
	c.commitEntries(3, 10)
	time.Sleep(time.Second)
	c.crash(3)
	time.Sleep(time.Second)
	oldDisk := cloneAfterCrash(c.nodes[1].memory)
	c.commitEntries(1, 10)
	time.Sleep(time.Second)
	history := readHistory(c.t, c.getHost(1), 0)
	c.crash(1, 2)
	c.nodes[1].memory = oldDisk
	c.witnesses.forgetCounts()
	clear(c.acknowledged)
	clear(c.lastPosition)
	c.restart(2)
	c.restart(3)
	c.commitEntries(laterCount, 1000)
	c.waitForLeaders()
	return history
}

func (c *testCluster) requireSuspension(history []string) {
	time.Sleep(10 * time.Second)
	for range 100 {
		require.Zero(c.t, c.findLeader(0))
		time.Sleep(100 * time.Millisecond)
	}
	require.Equal(c.t, history, readHistory(c.t, c.getHost(1), 0))
	status, _ := c.getHost(1).GetStatus(0)
	require.True(c.t, status.HasLostCommits)
}

func TestReplicaWithLostCommitsSuspendsItsGroup(t *testing.T) {
	for name, testCase := range map[string]struct {
		leaderID   protocol.NodeID
		laterCount int
		downtime   time.Duration
	}{
		"former leader":   {leaderID: 1},
		"former follower": {leaderID: 2, laterCount: 3},
		"snapshot":        {leaderID: 1, laterCount: 200, downtime: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, 3, 3, 1)
				history := c.loseCommit(testCase.leaderID, testCase.laterCount)
				time.Sleep(testCase.downtime)
				c.restart(1)
				c.requireSuspension(history)

				c.crash(1)
				require.True(t, c.restart(1).getGroup(0).hasLostCommits.Load())
				c.requireSuspension(history)

				// The operator gives the commits up.
				c.crash(1)
				c.requireConvergence(2, 3)
			})
		})
	}
}

// A paused or partitioned leader of the lost history can still send its entries, or a snapshot.
func TestDeposedLeaderMarksNoOtherReplicaAsHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.loseCommit(1, 3)
		h := c.getHost(c.findLeader(0))
		g := h.getGroup(0)
		err := h.runInLoop(func() error {
			state := g.log.HardState()
			m := &incomingMessage{}
			m.messageType = raftpb.MsgApp
			m.term, m.logTerm = state.Term-1, state.Term-1
			m.index, m.commit = state.Commit, state.Commit
			h.loop.admitMessage(g, m)
			return h.loop.checkSnapshotHistory(g, &incomingSnapshot{state: appliedState{index: m.index, term: m.term}})
		})
		require.Equal(t, protocol.Code_PRECONDITION_FAILED, protocol.GetCode(err))
		require.False(t, g.hasLostCommits.Load())
	})
}
