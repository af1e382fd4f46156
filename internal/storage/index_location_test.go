package storage

import (
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const localIndexPath = "/disk-1/index"

// requireHardDiskServes writes and reads for longer than a checkpoint's delay, and returns the fragments.
func (n *testNode) requireHardDiskServes() (fragments []testFragment) {
	for range 60 {
		fragments = append(fragments, n.write(hardDiskID, 0, 1000))
		n.requirePresent(fragments[0])
		n.cluster.requireOnline(hardDiskID)
		time.Sleep(time.Second)
	}
	return fragments
}

func (n *testNode) requireIndexOnFlash(expected bool) {
	t := n.cluster.t
	t.Helper()
	isOnFlash := n.server.getSlots()[0].current.Load().store.GetIndexParent() == flashIndexesPath
	require.Equal(t, expected, isOnFlash)
	require.Equal(t, expected, n.memory.GetAllocatedBytes(localIndexPath) == 0)
}

// interceptChanges runs hook before each change at or below directory.
func (n *testNode) interceptChanges(directory string, hook func() error) {
	n.memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
		if (operation == filesystem.OperationRead) || !strings.HasPrefix(path, directory) {
			return nil
		}
		return hook()
	})
}

func (n *testNode) setFlashState(state protocol.State) {
	n.cluster.inspect(func() {
		n.cluster.clusterMap.Disks[flashDiskID-1].State = state
		n.cluster.publishMapLocked()
	})
}

func (n *testNode) freezeFlash() (thaw func()) {
	thawed := make(chan struct{})
	thaw = sync.OnceFunc(func() { close(thawed) })
	n.cluster.t.Cleanup(thaw)
	n.interceptChanges("/disk-2", func() error {
		<-thawed
		return nil
	})
	return thaw
}

func TestIndexLeavesFlashAndReturnsOnline(t *testing.T) {
	for name, injectFault := range map[string]func(*testing.T, *testNode) (undo func()){
		"full": func(_ *testing.T, n *testNode) func() {
			n.memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
				if (operation == filesystem.OperationWrite) && strings.HasPrefix(path, "/disk-2") {
					return syscall.ENOSPC
				}
				return nil
			})
			return func() { n.memory.SetFaultHook(nil) }
		},
		"read-only": func(_ *testing.T, n *testNode) func() {
			n.interceptChanges("/disk-2", func() error { return syscall.EROFS })
			return func() { n.memory.SetFaultHook(nil) }
		},
		"frozen": func(_ *testing.T, n *testNode) func() { return n.freezeFlash() },
		"draining": func(_ *testing.T, n *testNode) func() {
			n.setFlashState(protocol.State_STATE_DRAINING)
			return func() { n.setFlashState(protocol.State_STATE_ACTIVE) }
		},
		"unconfigured": func(t *testing.T, n *testNode) func() {
			require.NoError(t, n.server.SetDisks(n.disks[:1]))
			return func() { require.NoError(t, n.server.SetDisks(n.disks)) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTieredNode(t, func(t *testing.T, n *testNode, stored testFragment) {
				opened := n.server.getSlots()[0].current.Load()
				n.requireIndexOnFlash(true)
				undo := injectFault(t, n)
				fragments := append(n.requireHardDiskServes(), stored)
				n.cluster.setVerdict(protocol.Verdict_VERDICT_KEEP, fragments...)
				n.requireIndexOnFlash(false)
				undo()
				time.Sleep(11 * time.Minute)
				n.requireIndexOnFlash(true)
				require.Same(t, opened, n.server.getSlots()[0].current.Load(), "the store has stayed open")
				n.crash()
				require.NoError(t, n.start())
				n.requirePresent(fragments...)
			})
		})
	}
}

func TestHardDiskRestartsWhileFlashIsFrozen(t *testing.T) {
	runWithTieredNode(t, func(t *testing.T, n *testNode, stored testFragment) {
		n.crash()
		thaw := n.freezeFlash()
		require.NoError(t, n.start())
		time.Sleep(flashOpenTimeout + maxDetectionDelay)
		n.cluster.requireOffline(flashDiskID, "disk /disk-2 is hung")
		n.requireHardDiskServes()
		n.requirePresent(stored)

		// The index that could not be removed during the hang is abandoned.
		require.Positive(t, n.memory.GetAllocatedBytes(flashIndexesPath))
		n.setFlashState(protocol.State_STATE_DRAINING)
		time.Sleep(time.Second)
		thaw()
		time.Sleep(pickupDelay + indexCleanupInterval)
		require.Zero(t, n.memory.GetAllocatedBytes(flashIndexesPath))
	})
}

func TestHardDiskStaysOnlineWhileItRebuildsALostIndex(t *testing.T) {
	runWithTieredNode(t, func(t *testing.T, n *testNode, stored testFragment) {
		// A restart evicts the index's blocks from the cache, from which they could be copied.
		var added testFragment
		for range 500 {
			added = n.write(hardDiskID, 0, 10)
		}
		n.stop()
		require.NoError(t, n.start())
		rebuildStarted := make(chan struct{})
		reportRebuildStart := sync.OnceFunc(func() { close(rebuildStarted) })
		n.memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
			if strings.HasPrefix(path, "/disk-2") {
				return syscall.EIO
			}
			if (operation == filesystem.OperationRead) && strings.HasPrefix(path, "/disk-1/summaries/") {
				reportRebuildStart()
				time.Sleep(4 * time.Second)
			}
			return nil
		})
		// The rebuild starts after 2 or 3 s. The checks must fall between its first and its second summary.
		select {
		case <-rebuildStarted:
		case <-time.After(pickupDelay):
			require.FailNow(t, "the rebuild has not started")
		}
		time.Sleep(6 * time.Second)
		n.cluster.requireOnline(hardDiskID)
		n.requirePresent(stored)
		n.requireCode(protocol.Code_DISK_OFFLINE, "reader", added.newRead())
		time.Sleep(pickupDelay)
		n.requirePresent(stored, added)
		n.requireHardDiskServes()
	})
}
