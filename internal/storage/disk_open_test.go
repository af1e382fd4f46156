package storage

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// pickupDelay covers a probe, a poll of the directory, the registration and a heartbeat.
const pickupDelay = probeInterval + directoryPollInterval + 2*time.Second

func TestServerServesWhileOneDiskRebuildsItsIndex(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 2)
		rebuilt := n.write(1, 0, 100)
		other := n.write(2, 0, 100)
		n.stop()
		require.NoError(t, n.memory.RemoveAll("/disk-1/index"))
		n.memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
			isRecoveryRead := strings.HasPrefix(path, "/disk-1/s") && (operation == filesystem.OperationRead)
			if isRecoveryRead {
				time.Sleep(hangTimeout + watchdogInterval/2)
			}
			return nil
		})
		require.NoError(t, n.start())
		n.memory.SetFaultHook(nil)
		n.requirePresent(other, n.write(2, 0, 100))
		n.requireCode(protocol.Code_DISK_OFFLINE, "reader", rebuilt.newRead())
		c.requireOffline(1, "the index is rebuilt from 0 of 1 segments")
		time.Sleep(pickupDelay)
		c.requireOnline(1)
		n.requirePresent(rebuilt)
	})
}

func TestLateMountIsPickedUp(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		stored := n.write(1, 0, 100)
		n.stop()
		n.disks[0].IsMounted = true
		require.NoError(t, n.memory.Rename("/disk-1", "/unmounted"))
		require.NoError(t, n.start())
		time.Sleep(time.Minute)
		c.requireOffline(1, "not mounted")
		require.False(t, n.server.IsReady())
		require.NoError(t, n.memory.Rename("/unmounted", "/disk-1"))
		time.Sleep(pickupDelay)
		c.requireOnline(1)
		require.True(t, n.server.IsReady())
		n.requirePresent(stored)
	})
}

func TestServerStartsDespiteSwapAtEachOperationOfItsOnlyDisk(t *testing.T) {
	for swapNumber, isSwapped := int64(1), true; isSwapped; swapNumber++ {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			n := c.startNode("storage", 1)
			n.write(1, 0, 100)
			n.stop()
			var operationCount atomic.Int64
			n.memory.SetFaultHook(func(_ filesystem.Operation, path string) error {
				if !strings.HasPrefix(path, "/disk-1/") {
					return nil
				}
				operationNumber := operationCount.Add(1)
				if operationNumber != swapNumber {
					return nil
				}
				return errors.Join(n.memory.RemoveAll("/disk-1"), n.memory.MkdirAll("/disk-1", 0o700))
			})
			require.NoError(t, n.start(), "swap at operation %d", swapNumber)
			n.memory.SetFaultHook(nil)
			isSwapped = operationCount.Load() >= swapNumber
			if isSwapped {
				time.Sleep(minReopenDelay + pickupDelay)
				c.requireOnline(2)
				n.requirePresent(n.write(2, 0, 100))
			}
		})
	}
}

func TestFailingDiskIsRetriedLessOftenUntilItIsSwapped(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 2)
		stored := n.write(1, 0, 100)
		c.setVerdict(protocol.Verdict_VERDICT_KEEP, stored)
		n.memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
			if (operation == filesystem.OperationWrite) && strings.HasPrefix(path, "/disk-1/segments/") {
				return syscall.EIO
			}
			return nil
		})
		for delay := minReopenDelay; delay < 3*time.Minute; delay *= 2 {
			n.requireCode(protocol.Code_DISK_OFFLINE, "writer", newTestFragment(1, 0, 100).newWrite())
			time.Sleep(delay - time.Second)
			c.requireOffline(1, "input/output error")
			time.Sleep(3 * time.Second)
			c.requireOnline(1)
			n.requirePresent(stored)
		}
		n.requireCode(protocol.Code_DISK_OFFLINE, "writer", newTestFragment(1, 0, 100).newWrite())
		time.Sleep(time.Second)
		n.memory.SetFaultHook(nil)
		require.NoError(t, n.memory.RemoveAll("/disk-1"))
		time.Sleep(pickupDelay)
		c.requireOnline(3)
		n.requirePresent(n.write(3, 0, 100))
		n.requireCode(protocol.Code_DISK_OFFLINE, "writer", stored.newWrite())
	})
}

func TestSetDisksAddsAndRemovesDirectories(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 2)
		kept := n.write(1, 0, 100)
		removed := n.write(2, 0, 100)
		require.ErrorContains(t, n.server.SetDisks([]DiskConfig{n.disks[0], n.disks[0]}), "distinct")
		require.NoError(t, n.server.SetDisks([]DiskConfig{n.disks[0], {Path: "/disk-3"}}))
		n.requirePresent(kept)
		time.Sleep(pickupDelay)
		n.requirePresent(kept, n.write(3, 0, 100))
		n.requireCode(protocol.Code_DISK_OFFLINE, "reader", removed.newRead())
		require.EqualValues(t, 1, n.getMetric("commits_total"), "the first disk has stayed open")

		require.NoError(t, filesystem.CreateDirectory(n.memory, "/copy"))
		require.NoError(t, vfs.Copy(n.memory, "/disk-1/FORMAT", "/copy/FORMAT"))
		require.NoError(t, n.server.SetDisks(append(n.disks, DiskConfig{Path: "/copy"})))
		time.Sleep(pickupDelay)
		n.requirePresent(kept, removed)
		c.requireOffline(0, "one is a copy of the other")
	})
}

func TestDrainedDiskIsClosed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 2)
		c.inspect(func() {
			c.clusterMap.Disks[0].State = protocol.State_STATE_REMOVED
			c.publishMapLocked()
		})
		time.Sleep(time.Minute)
		c.inspect(func() { clear(c.diskReports) })
		time.Sleep(time.Minute)
		_, err := n.memory.Lock("/disk-1/LOCK")
		require.NoError(t, err)
		c.inspect(func() { require.Len(t, c.diskReports, 1) })
	})
}

// The shard's leader has a stale map, in which the store still has its previous disk ID.
func TestCollectorIgnoresVerdictsForPreviousDiskID(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		c.inspect(func() {
			previous := c.clusterMap.Disks[0]
			renumbered := previous.CloneVT()
			renumbered.Id = 2
			previous.State = protocol.State_STATE_REMOVED
			previous.StoreId = 0
			c.emptyDiskID = previous.Id
			c.clusterMap.Disks = append(c.clusterMap.Disks, renumbered)
			c.publishMapLocked()
		})
		time.Sleep(time.Second)
		committed := n.write(2, 0, 100)
		c.setVerdict(protocol.Verdict_VERDICT_KEEP, committed)
		time.Sleep(verdictDelay)
		n.requirePresent(committed)
	})
}

func TestCopyOfADiskDoesNotStopItsServer(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		_, err := vfs.Clone(n.memory, n.memory, "/disk-1", "/copy")
		require.NoError(t, err)
		stored := n.write(1, 0, 100)
		time.Sleep(time.Minute)
		n.stop()
		n.disks = append([]DiskConfig{{Path: "/copy"}}, n.disks...)
		require.NoError(t, n.start())
		n.requirePresent(stored)
		c.requireOffline(0, "one is a copy of the other")
	})
}
