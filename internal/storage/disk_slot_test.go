package storage

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
)

// lookupFS blocks the calls that Memory's fault hook does not see, until the test ends.
type lookupFS struct {
	filesystem.FS
	// DetectMedium blocks for hungPath, and reports a hard disk otherwise.
	hungPath string
	// isFrozen blocks OpenDataFile.
	isFrozen atomic.Bool
	released <-chan struct{}
}

func (f *lookupFS) DetectMedium(path string) filesystem.Medium {
	if path == f.hungPath {
		<-f.released
	}
	return filesystem.MediumRotational
}

func (f *lookupFS) OpenDataFile(name string) (filesystem.DataFile, error) {
	if f.isFrozen.Load() {
		<-f.released
	}
	return f.FS.OpenDataFile(name)
}

func (n *testNode) restartWithLookupFS(hungPath string) *lookupFS {
	n.stop()
	wrapped := &lookupFS{FS: n.memory, hungPath: hungPath, released: n.cluster.t.Context().Done()}
	n.diskFS = wrapped
	require.NoError(n.cluster.t, n.start())
	return wrapped
}

func TestHardDiskOpensBesideDiskThatHangsInClassDetection(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		n := c.startNode("storage", 2)
		stored := n.write(1, 0, 100)
		n.restartWithLookupFS("/disk-2")
		time.Sleep(flashOpenTimeout + maxDetectionDelay)
		n.requirePresent(stored, n.write(1, 0, 100))
		c.requireOffline(2, "hung: a read")
	})
}

func TestFrozenDiskServesSegmentThatIsNotOpen(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		fileSystem := n.restartWithLookupFS("")
		stored := n.write(1, 0, 1<<20)
		fileSystem.isFrozen.Store(true)
		time.Sleep(time.Minute)
		c.requireOffline(1, "hung: a write")
		n.requirePresent(stored)
	})
}

func TestNewMountReplacesHungDisk(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 2)
		n.stop()
		n.memory.SetMountPoint("/disk-1")
		require.NoError(t, n.start())
		kept := n.write(2, 0, 100)
		frozen := n.startHang(filesystem.OperationWrite)
		n.requireCode(protocol.Code_DISK_OFFLINE, "writer", newTestFragment(1, 0, 100).newWrite())

		n.memory.SetFaultHook(nil)
		require.NoError(t, n.memory.Rename("/disk-1", "/unmounted"))
		n.memory.SetMountPoint("/disk-1")
		time.Sleep(pickupDelay)
		c.requireOnline(3)
		added := n.write(3, 0, 100)

		frozen.release()
		time.Sleep(pickupDelay)
		n.requirePresent(kept, added)
		n.crash()
		n.memory.SetMountPoint("/disk-1")
		require.NoError(t, n.start())
		n.requirePresent(kept, added)
	})
}

func TestChangeOfClassKeepsDiskOpen(t *testing.T) {
	runWithTieredNode(t, func(t *testing.T, n *testNode, stored testFragment) {
		opened := n.server.getSlots()[0].current.Load()
		for _, configs := range [][]DiskConfig{{{Path: "/disk-1"}, {Path: "/disk-2"}}, n.disks} {
			require.NoError(t, n.server.SetDisks(configs))
			n.requireHardDiskServes()
			require.Same(t, opened, n.server.getSlots()[0].current.Load())
			require.Equal(t, configs[0].Class, n.cluster.getReport(hardDiskID).Class)
			n.requireIndexOnFlash(configs[0].HasClass)
			n.requirePresent(stored)
		}
	})
}

func TestHardDiskStaysOnlineAfterRepeatedLossOfIndex(t *testing.T) {
	runWithTieredNode(t, func(t *testing.T, n *testNode, stored testFragment) {
		slot := n.server.getSlots()[0]
		n.cluster.setVerdict(protocol.Verdict_VERDICT_KEEP, stored)
		for _, expectedDelay := range []time.Duration{0, minReopenDelay, 3 * minReopenDelay} {
			// A move leaves the index's blocks uncached, so that they cannot be copied after the failure.
			for _, state := range []protocol.State{protocol.State_STATE_DRAINING, protocol.State_STATE_ACTIVE} {
				n.setFlashState(state)
				time.Sleep(2500 * time.Millisecond)
			}
			n.requireIndexOnFlash(true)
			opened := slot.current.Load()
			n.memory.SetFaultHook(func(_ filesystem.Operation, path string) error {
				if strings.HasPrefix(path, "/disk-2") {
					return syscall.EIO
				}
				return nil
			})
			for range 20 {
				time.Sleep(time.Second)
				n.cluster.requireOnline(hardDiskID)
			}
			require.ErrorIs(t, opened.store.Err(), segment.ErrIndexDeviceFailed)
			require.NotSame(t, opened, slot.current.Load())
			require.Equal(t, expectedDelay, slot.flashBackoff.delay)
			n.requirePresent(stored)
			n.memory.SetFaultHook(nil)
			time.Sleep(time.Minute)
		}
	})
}
