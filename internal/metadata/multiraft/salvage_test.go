package multiraft

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// damageFirstGroup stops a node, damages a table that has only rows of group 0, and schedules the salvage.
func (c *testCluster) damageFirstGroup(nodeID protocol.NodeID) {
	node := c.nodes[nodeID-1]
	host := node.host.Swap(nil)
	marker := []byte("0123456789abcdefghijklmnopqrstuvwxyz")
	tables := &incomingSnapshot{host: host}
	require.NoError(c.t, tables.writeRow(append(KeyPrefix(0), 0xff), marker))
	require.NoError(c.t, tables.closeTable())
	require.NoError(c.t, host.db.Ingest(c.t.Context(), tables.paths))
	require.NoError(c.t, host.Close())
	damageDatabaseFiles(c.t, node.memory, "*.sst", func(table []byte) []byte {
		return bytes.ReplaceAll(table, marker, bytes.ToUpper(marker))
	})
	require.NoError(c.t, ScheduleSalvage(node.memory, "data/raft"))
}

func (c *testCluster) isInitialized(nodeID protocol.NodeID, groupID protocol.GroupID) bool {
	status, _ := c.getHost(nodeID).GetStatus(groupID)
	return status.IsInitialized
}

func listRetainedDirectories(t *testing.T, fileSystem vfs.FS) (paths []string) {
	names, err := fileSystem.List("data/raft")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, retainedDirectoryPrefix) {
			paths = append(paths, "data/raft/"+name)
		}
	}
	return paths
}

func startSalvageCluster(t *testing.T) *testCluster {
	c := startCluster(t, 3, 3, 3)
	c.commitEntries(20, 1000)
	return c
}

func TestDamagedReplicasAreRestoredWithOrWithoutLeader(t *testing.T) {
	for _, nodeIDs := range [][]protocol.NodeID{{1}, {1, 2}} {
		t.Run(fmt.Sprint(nodeIDs), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startSalvageCluster(t)
				for _, nodeID := range nodeIDs {
					c.damageFirstGroup(nodeID)
				}
				for _, nodeID := range nodeIDs {
					c.restart(nodeID)
					require.False(t, c.isInitialized(nodeID, 0))
					require.True(t, c.isInitialized(nodeID, 2))
				}
				c.commitEntries(3, 10)
				c.requireConvergence(1, 2, 3)
				c.crash(1, 3)
				c.restart(1)
				c.commitEntries(3, 10)
				c.requireConvergence(1, 2)
			})
		})
	}
}

func TestTablesOfDamagedReplicaAreRetainedUntilItIsRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSalvageCluster(t)
		c.crash(2, 3)
		for salvageCount := 1; salvageCount <= 2; salvageCount++ {
			c.damageFirstGroup(1)
			c.restart(1)
			time.Sleep(time.Minute)
			require.Len(t, listRetainedDirectories(t, c.nodes[0].memory), salvageCount)
		}
		c.restart(2)
		c.restart(3)
		c.commitEntries(3, 10)
		c.requireConvergence(1, 2, 3)
		time.Sleep(2 * retainedCheckInterval)
		require.Empty(t, listRetainedDirectories(t, c.nodes[0].memory))
	})
}

// Only nodes 1 and 2 have the last entries. Those of node 1 are in its log, or only in its lost rows.
func TestDamagedReplicaIsNotRestoredFromLaggingPeer(t *testing.T) {
	for _, isLogEmpty := range []bool{false, true} {
		t.Run(fmt.Sprint("isLogEmpty=", isLogEmpty), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startSalvageCluster(t)
				c.crash(3)
				c.commitEntries(100, 1000)
				time.Sleep(time.Second)
				c.crash(2)
				if isLogEmpty {
					c.expireLogEntries(1)
				}
				c.damageFirstGroup(1)
				c.restart(1)
				c.restart(3)
				time.Sleep(30 * time.Second)
				require.Zero(t, c.findLeader(0))
				require.False(t, c.isInitialized(1, 0))

				c.restart(2)
				c.commitEntries(3, 10)
				c.requireConvergence(1, 2, 3)
			})
		})
	}
}

func TestDamagedReplicaWithEmptyLogIsReportedAndNotActivated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSalvageCluster(t)
		time.Sleep(time.Second)
		c.crash(2, 3)
		c.expireLogEntries(1)
		status, _ := c.getHost(1).GetStatus(0)
		c.damageFirstGroup(1)
		host := c.restart(1)
		_, damaged, err := host.ReportReplicas()
		require.NoError(t, err)
		require.Len(t, damaged, 1)
		require.GreaterOrEqual(t, damaged[0].LastIndex, status.AppliedIndex)
		require.GreaterOrEqual(t, damaged[0].LastTerm, status.Term)
		err = host.ActivateGroup(0, status.ReplicaID, 1<<40, 1<<20, func(*pebble.DB) error { return nil })
		require.ErrorContains(t, err, "is damaged")
	})
}

func TestFencedDamagedReplicaIsNotRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSalvageCluster(t)
		time.Sleep(time.Second)
		c.crash(2, 3)
		c.damageFirstGroup(1)
		require.NoError(t, c.restart(1).FenceGroup(0, protocol.NewReplicaID(1, 100)))
		c.restart(2)
		time.Sleep(30 * time.Second)
		require.Zero(t, c.findLeader(0))
		require.False(t, c.isInitialized(1, 0))
	})
}

// expireLogEntries empties a node's log of group 0.
func (c *testCluster) expireLogEntries(nodeID protocol.NodeID) {
	for c.hasLogEntries(nodeID) {
		// Each start begins a segment, and the preceding ones expire.
		c.restartCleanly(nodeID)
		require.NoError(c.t, c.getHost(nodeID).JoinGroup(9, protocol.NewReplicaID(nodeID, 1)))
		time.Sleep(segmentRetention + time.Minute)
	}
}

func (c *testCluster) hasLogEntries(nodeID protocol.NodeID) (hasEntries bool) {
	host := c.getHost(nodeID)
	require.NoError(c.t, host.runInLoop(func() error {
		g := host.getGroup(0)
		hasEntries = g.log.GetLastIndex() > g.getTruncatedIndex()
		return nil
	}))
	return hasEntries
}

func TestSalvageSurvivesCrashAtEveryWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSalvageCluster(t)
		c.damageFirstGroup(1)
		node := c.nodes[0]
		images := make(chan *vfs.MemFS, 10_000)
		var isCloning atomic.Bool
		cloneBeforeWrite := func(operation errorfs.Op) error { //nolint:unparam // The hook type requires an error.
			if (operation.Kind.ReadOrWrite() == errorfs.OpIsWrite) && isCloning.CompareAndSwap(false, true) {
				images <- cloneAfterCrash(node.memory)
				isCloning.Store(false)
			}
			return nil
		}
		node.onOperation.Store(&cloneBeforeWrite)
		host, err := c.openHost(1)
		require.NoError(t, err)
		expectedIndex, err := ReadAppliedIndex(host.db, 2)
		require.NoError(t, err)
		require.NoError(t, host.Close())
		node.onOperation.Store(nil)
		close(images)
		require.Greater(t, len(images), 20)
		for node.memory = range images {
			host, err := c.openHost(1)
			require.NoError(t, err)
			_, _, err = host.db.Get(host.getGroup(0).appliedStateKey)
			require.ErrorIs(t, err, pebble.ErrNotFound)
			require.NotNil(t, host.getGroup(0).damage)
			require.Equal(t, expectedIndex, host.getGroup(2).appliedIndex.Load())
			require.NoError(t, host.Close())
		}
	})
}

// Node 3 lags, and only the log of the damaged replica continues its state.
func TestDamagedReplicaRetainsItsLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.commitEntries(1, 10)
		time.Sleep(time.Second)
		c.restartCleanly(3)
		c.crash(3)
		c.commitEntries(20, 1000)
		time.Sleep(time.Second)
		c.crash(2)
		c.damageFirstGroup(1)
		require.NoError(t, c.restart(1).JoinGroup(9, protocol.NewReplicaID(1, 1)))
		time.Sleep(segmentRetention + time.Minute)

		c.restart(3)
		c.requireConvergence(1, 3)
	})
}
