package multiraft

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestCommitWaitsForTheFastestMajorityOfDisks(t *testing.T) {
	const syncDelay = 300 * time.Millisecond
	for name, test := range map[string]struct {
		voterCount    int
		slowNodeIDs   []protocol.NodeID
		needsSlowDisk bool
	}{
		"leader of 3":              {3, []protocol.NodeID{1}, false},
		"leader and follower of 3": {3, []protocol.NodeID{1, 2}, true},
		"followers of 3":           {3, []protocol.NodeID{2, 3}, true},
		"leader and follower of 5": {5, []protocol.NodeID{1, 2}, false},
		"majority of 5":            {5, []protocol.NodeID{1, 2, 3}, true},
		"only voter":               {1, []protocol.NodeID{1}, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, test.voterCount, test.voterCount, 1)
				c.moveLeaders(1)
				for _, nodeID := range test.slowNodeIDs {
					c.delayLogWrites(nodeID, syncDelay)
				}
				duration := c.commitEntry(0, 10)
				require.Equal(t, test.needsSlowDisk, duration >= syncDelay, "the commit took %s", duration)
			})
		})
	}
}

// The leader crashes with acknowledged entries that its log lacks, and then forms a majority with one follower.
func TestLeaderCrashesBeforeItSyncsAppliedEntries(t *testing.T) {
	for name, isFlushed := range map[string]bool{"database ahead of the log": true, "both behind": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, 3, 3, 2)
				c.moveLeaders(1)
				c.commitEntries(3, 10)
				c.delayLogWrites(1, time.Second)
				syncCount := c.getHost(1).SyncCount()
				c.commitEntries(20, 500)
				if isFlushed {
					require.NoError(t, c.getHost(1).flushDatabase())
				}
				require.Equal(t, syncCount, c.getHost(1).SyncCount())
				c.crash(1, 2, 3)
				c.nodes[0].onOperation.Store(nil)
				c.restart(1)
				c.restart(2)
				c.requireConvergence(1, 2)
				c.crash(1, 2)
				c.restart(1)
				c.restart(3)
				c.requireConvergence(1, 3)
			})
		})
	}
}

// A former leader holds entries that Raft regards as stable. It must not acknowledge them before they are.
func TestFormerLeaderAcknowledgesOnlySyncedEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncDelay = time.Second
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		c.commitEntries(1, 10)
		syncedIndex := c.getHost(1).getGroup(0).appliedIndex.Load()
		startTime := time.Now()
		c.faults.Store(&networkFaults{isBlocked: func(fromID, toID protocol.NodeID, batch []byte) bool {
			header, body, _ := parseBatch(batch)
			if (fromID != 1) || (header.kind != kindMessages) || (time.Since(startTime) >= syncDelay) {
				return false
			}
			messages, _ := decodeMessages(body, fromID, toID)
			for _, m := range messages {
				if (m.messageType == raftpb.MsgAppResp) && !m.message.GetReject() && (m.index > syncedIndex) {
					t.Errorf("node 1 acknowledged index %d, but has synced only index %d", m.index, syncedIndex)
				}
			}
			return false
		}})
		c.delayLogWrites(1, syncDelay)
		c.commitEntries(5, 10)
		c.moveLeaders(2)
		require.Less(t, time.Since(startTime), syncDelay/2)
		time.Sleep(syncDelay)
		c.nodes[0].onOperation.Store(nil)
		c.requireConvergence(1, 2, 3)
	})
}

// hangLogWrites blocks the node's log writes until resume is called, or the test ends.
func (c *testCluster) hangLogWrites(nodeID protocol.NodeID) (resume func()) {
	ctx, resume := context.WithCancel(c.t.Context())
	c.nodes[nodeID-1].onOperation.Store(new(func(operation errorfs.Op) error { //nolint:unparam // The hook's type.
		if isLogWrite(operation) {
			<-ctx.Done()
		}
		return nil
	}))
	return resume
}

// Reads need no disk, but votes do. So a transfer without a quorum of working disks would leave no leader.
func TestLeaderStaysWhileMostDisksHang(t *testing.T) {
	for name, test := range map[string]struct {
		voterCount int
		// The disks of lateNodeIDs hang just before node 1 would hand over, and have no pending write.
		earlyNodeIDs, lateNodeIDs []protocol.NodeID
	}{
		"leader and follower":       {3, []protocol.NodeID{1, 2}, nil},
		"leader, then one follower": {3, []protocol.NodeID{1}, []protocol.NodeID{2}},
		"leader, then followers":    {3, []protocol.NodeID{1}, []protocol.NodeID{2, 3}},
		"three followers":           {5, []protocol.NodeID{2, 3, 4}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, test.voterCount, test.voterCount, 4)
				c.moveLeaders(1)
				c.commitEntries(1, 10)
				leader := c.getHost(1)
				for _, nodeID := range test.earlyNodeIDs {
					c.hangLogWrites(nodeID)
				}
				leader.Propose(0, []byte("entry"), func(any, error) {})
				time.Sleep((diskTimeoutTicks - 2) * tickInterval)
				for _, nodeID := range test.lateNodeIDs {
					c.hangLogWrites(nodeID)
				}
				time.Sleep(time.Second)
				leader.TransferLeadership(1, protocol.NodeID(test.voterCount))
				time.Sleep(5 * time.Second)
				for groupID := range protocol.GroupID(c.groupCount) {
					require.NoError(t, c.read(leader, groupID))
				}
			})
		})
	}
}

func TestHungFollowerHoldsBoundedResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 16)
		c.moveLeaders(1)
		c.commitEntries(1, 10)
		resume := c.hangLogWrites(2)
		c.hangLogWrites(3)
		for groupID := range protocol.GroupID(c.groupCount) {
			c.getHost(1).Propose(groupID, []byte("entry"), func(any, error) {})
		}
		time.Sleep(30 * time.Second)
		follower := c.getHost(2)
		var waiterCount int
		require.NoError(t, follower.runInLoop(func() error {
			waiterCount = len(follower.loop.writingWaiters) + len(follower.loop.unsealedWaiters)
			return nil
		}))
		require.Less(t, waiterCount, maxSyncWaiterCount+10*int(c.groupCount))
		resume()
		c.requireConvergence(1, 2)
	})
}
