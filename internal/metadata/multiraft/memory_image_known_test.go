//go:build known

package multiraft

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// commitAfterMemoryImage leaves the followers of node 1 as if it had committed data in group 0, and had then resumed
// from a memory image of the moment before. A process cannot be copied, so this sends the append in its name.
func (c *testCluster) commitAfterMemoryImage(data string) {
	leader := c.getHost(1)
	var acknowledgingIDs sync.Map
	c.faults.Store(&networkFaults{isBlocked: func(fromID, toID protocol.NodeID, batch []byte) bool {
		if hasMessage(batch, raftpb.MsgAppResp) {
			acknowledgingIDs.Store(fromID, true)
		}
		return toID == 1
	}})
	for _, nodeID := range []protocol.NodeID{2, 3} {
		var batch []byte
		require.NoError(c.t, leader.runInLoop(func() error {
			g := leader.getGroup(0)
			term, lastIndex := g.leadership.term, g.log.GetLastIndex()
			message := &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), From: &g.ReplicaID, To: new(protocol.NewReplicaID(nodeID, 1)),
				Term: &term, LogTerm: &term, Index: &lastIndex,
				Entries: []*raftpb.Entry{{Term: &term, Data: []byte(data)}},
			}
			claim, _ := leader.loop.makeHistoryClaim(g, message)
			batch = appendMessage(startBatch(nil), 0, message, lastIndex, claim)
			batch = leader.finishBatch(batch, nodeID, kindMessages, flagHasContact|flagSharesGroup)
			return nil
		}))
		require.NoError(c.t, c.getHost(nodeID).Receive(batch))
		c.waitUntil("the follower acknowledges the entry", func() bool {
			_, hasAcknowledged := acknowledgingIDs.Load(nodeID)
			return hasAcknowledged
		})
	}
	c.heal()
}

func TestKnownIssueLeaderFromMemoryImageReusesIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		c.commitEntries(3, 10)
		time.Sleep(time.Second)
		c.commitAfterMemoryImage("before the resumption")

		leader := c.getHost(1)
		readErr := leader.WaitForRead(context.Background(), 0)
		_, writeErr := leader.ProposeAndWait(context.Background(), 0, []byte("after the resumption"))
		time.Sleep(time.Second)
		leaderHistory, followerHistory := readHistory(t, leader, 0), readHistory(t, c.getHost(2), 0)
		c.crash(1, 2, 3)
		isReadStale := (readErr == nil) && !slices.Contains(leaderHistory, "before the resumption")
		isWriteLost := (writeErr == nil) && !slices.Contains(followerHistory, "after the resumption")
		testutil.RequireKnownIssue(t, isReadStale && isWriteLost,
			"the leader confirms a read without one commit, and acknowledges another that its followers lack")
	})
}
