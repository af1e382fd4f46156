package multiraft

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func getCount(counter prometheus.Counter) float64 { return testutil.ToFloat64(counter) }

func (c *testCluster) countSegments(nodeID protocol.NodeID) int {
	names, err := c.nodes[nodeID-1].memory.List("data/raft/log")
	require.NoError(c.t, err)
	return len(names)
}

func TestShortOutageNeedsNoSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		c.crash(3)
		c.commitEntries(10, 2000)
		time.Sleep(2 * flushDelay)
		c.restart(3)
		c.requireConvergence(1, 2, 3)
		require.Zero(t, getCount(c.getHost(1).metrics.sentSnapshots))
		time.Sleep(2 * flushDelay)
		for _, node := range c.nodes {
			require.Equal(t, 1, c.countSegments(node.id))
		}
	})
}

func TestDeadFollowerAndStuckGroupDoNotPinLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		c.crash(3)
		// Group 1 loses its quorum with an uncommitted entry in its log.
		require.NoError(t, c.getHost(2).RemoveGroup(1))
		require.Equal(t, protocol.Code_OUTCOME_UNKNOWN, protocol.GetCode(c.propose(c.getHost(1), 1, 10)))
		for range 200 {
			require.NoError(t, c.propose(c.getHost(1), 0, 4000))
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(flushDelay)
		require.LessOrEqual(t, c.countSegments(1), 10)

		c.crash(1)
		c.restart(1)
		c.restart(3)
		c.requireConvergence(1, 3)
		require.Len(t, readHistory(t, c.getHost(3), 1), 2, "the relocated entry survives")
	})
}

func TestDiskErrorStopsHost(t *testing.T) {
	errDisk := errors.New("disk error")
	for name, isFailing := range map[string]func(errorfs.Op) bool{
		"log write": isLogWrite,
		"log sync": func(op errorfs.Op) bool {
			return op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "/log/")
		},
		"table": func(op errorfs.Op) bool { return op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") },
		"manifest": func(op errorfs.Op) bool {
			return op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST")
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, 3, 3, 1)
				c.moveLeaders(1)
				host := c.getHost(1)
				c.nodes[0].onOperation.Store(new(func(operation errorfs.Op) error {
					if isFailing(operation) {
						return errDisk
					}
					return nil
				}))
				for err := error(nil); err == nil; {
					err = c.propose(host, 0, 100<<10)
				}
				<-host.Done()
				require.ErrorContains(t, host.Err(), errDisk.Error())
				require.NotErrorIs(t, host.Err(), ErrCorrupt)
				require.Error(t, c.read(host, 0))
				c.nodes[0].host.Store(nil)
				_ = host.Close() // It may report the same error.
				c.nodes[0].onOperation.Store(nil)
				c.nodes[0].memory = cloneAfterCrash(c.nodes[0].memory)
				c.restart(1)
				c.requireConvergence(1, 2, 3)
			})
		})
	}
}

func TestRollbackIsWitnessed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		c.crash(2)
		time.Sleep(time.Second)
		storeID := c.getHost(3).StoreID()
		oldMemory := cloneAfterCrash(c.nodes[2].memory)
		c.commitEntries(1, 10)
		syncCount := c.getHost(3).SyncCount()
		require.Equal(
			t, syncCount, c.getHost(1).GetWitnessedCount(storeID), "the acknowledgement carries the count of its fsync",
		)
		c.commitEntries(1, 10)
		c.crash(3)

		c.nodes[2].memory = oldMemory
		for range 3 {
			host, err := c.openHost(3)
			require.NoError(t, err)
			require.Equal(t, storeID, host.StoreID())
			require.Less(t, host.SyncCount(), syncCount, "restarts must not raise the count")
			require.NoError(t, host.Close())
		}
		host := c.restart(3)
		<-host.Done()
		require.ErrorIs(t, host.Err(), ErrRolledBack)
		c.nodes[2].host.Store(nil)
		require.NoError(t, host.Close())

		c.crash(1)
		require.GreaterOrEqual(t, c.restart(1).GetWitnessedCount(storeID), syncCount)
	})
}

func TestPanicOfRaftStopsOnlyTheHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		host := c.nodes[2].host.Swap(nil)
		host.postToGroup(0, func(g *group) { host.loop.raiseCommitIndex(g, g.log.GetLastIndex()+100) })
		<-host.Done()
		require.ErrorContains(t, host.Err(), "out of range")
		require.NoError(t, host.Close())
	})
}

func TestOpenRefusesDamagedStore(t *testing.T) {
	remove := func(name string) func(vfs.FS) error {
		return func(fs vfs.FS) error { return fs.RemoveAll("data/raft/" + name) }
	}
	writeIdentity := func(contents string) func(vfs.FS) error {
		return func(fs vfs.FS) error { return filesystem.ReplaceFile(fs, "data/raft/store.json", []byte(contents)) }
	}
	for _, test := range []struct {
		damage          func(vfs.FS) error
		expectedMessage string
		isCorrupt       bool
	}{
		{remove("store.json"), "store.json is missing", true},
		{remove("log"), "the Raft log is empty", true},
		{remove("state"), "has applied index 1", true},
		{writeIdentity("{"), "store.json", true},
		{writeIdentity(`{"format_version":2}`), "checksum mismatch", true},
		{writeIdentity(`{"format_version":3}`), "format version 3", false},
		{writeIdentity(`{"format_version":1,"cluster_id":"other"}`), `cluster ID is "other"`, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, 1, 1, 1)
			c.commitEntries(10, 4000)
			time.Sleep(2 * flushDelay)
			c.crash(1)
			require.NoError(t, test.damage(c.nodes[0].memory))
			_, err := c.openHost(1)
			require.ErrorContains(t, err, test.expectedMessage)
			require.Equal(t, test.isCorrupt, errors.Is(err, ErrCorrupt))
		})
	}
}

func TestReopenWithSameRegisterer(t *testing.T) {
	options := Options{
		FS: vfs.NewMem(), Directory: "raft", Registerer: prometheus.NewRegistry(), Sizes: GetSmallSizes(),
	}
	for range 2 {
		host, err := Open(options)
		require.NoError(t, err)
		require.NoError(t, host.Close())
		require.ErrorIs(t, host.JoinGroup(0, protocol.NewReplicaID(1, 1)), errStopped)
	}
}

// The bubble also fails if a failed Open leaves a goroutine behind.
func TestOpenReturnsWhenDiskFillsUp(t *testing.T) { synctest.Test(t, openOnFillingDisk) }

func openOnFillingDisk(t *testing.T) {
	for allowedWriteCount, isOpen := int64(0), false; !isOpen; allowedWriteCount++ {
		memory := filesystem.NewMemory()
		options := Options{FS: memory, Directory: "raft", Sizes: GetSmallSizes()}
		host, err := Open(options)
		require.NoError(t, err)
		require.NoError(t, host.Close())
		var writeCount atomic.Int64
		memory.SetFaultHook(func(operation filesystem.Operation, _ string) error {
			if operation == filesystem.OperationWrite && writeCount.Add(1) > allowedWriteCount {
				return syscall.ENOSPC
			}
			return nil
		})
		host, err = Open(options)
		if err == nil {
			isOpen = true
			err = host.Close()
		} else {
			require.ErrorContains(t, err, syscall.ENOSPC.Error())
		}
		require.NotErrorIs(t, err, ErrCorrupt)
	}
}
