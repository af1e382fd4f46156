package storage

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// maxDetectionDelay allows for the polls of the watchdog.
const maxDetectionDelay = hangTimeout + 2*watchdogInterval

// hang blocks calls on the first disk until release.
type hang struct {
	release      func()
	blockedCount atomic.Int64
}

// isDataPath excludes the index, because simulated time stops while a goroutine waits for one of Pebble's mutexes.
func isDataPath(path string) bool {
	return strings.HasPrefix(path, "/disk-1/") && !strings.Contains(path, "/index")
}

func (n *testNode) startHang(operations ...filesystem.Operation) *hang {
	released := make(chan struct{})
	started := &hang{release: sync.OnceFunc(func() { close(released) })}
	n.cluster.t.Cleanup(started.release)
	n.memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
		if slices.Contains(operations, operation) && isDataPath(path) {
			started.blockedCount.Add(1)
			<-released
		}
		return nil
	})
	return started
}

func (c *testCluster) getReport(diskID protocol.DiskID) (report *protocol.DiskReport) {
	c.inspect(func() { report = c.diskReports[diskID] })
	return report
}

func (c *testCluster) requireOffline(diskID protocol.DiskID, expectedReason string) {
	c.t.Helper()
	require.True(c.t, c.getReport(diskID).GetIsOffline())
	require.Contains(c.t, c.getReport(diskID).OfflineReason, expectedReason)
}

func (c *testCluster) requireOnline(diskID protocol.DiskID) {
	c.t.Helper()
	require.NotNil(c.t, c.getReport(diskID))
	require.False(c.t, c.getReport(diskID).IsOffline, c.getReport(diskID).OfflineReason)
}

// requireConcurrentRefusals requires that all requests fail with DISK_OFFLINE within maxDetectionDelay.
func (n *testNode) requireConcurrentRefusals(requests []rpc.Request) {
	startTime := time.Now()
	var calls sync.WaitGroup
	for _, request := range requests {
		calls.Go(func() {
			_, err := n.call(protocol.NodeKeyID, request)
			assert.Equal(n.cluster.t, protocol.Code_DISK_OFFLINE, protocol.GetCode(err), err)
		})
	}
	calls.Wait()
	require.LessOrEqual(n.cluster.t, time.Since(startTime), maxDetectionDelay)
}

func TestIdleFrozenDiskIsOfflineAndServesReads(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		n := c.startNode("storage", 2)
		stored := n.write(1, 0, 1<<20)
		frozen := n.startHang(filesystem.OperationWrite)
		time.Sleep(2*probeInterval + maxDetectionDelay + time.Second)
		c.requireOffline(1, "hung: a write")
		c.requireOnline(2)
		n.requirePresent(stored, n.write(2, 0, 100))
		n.requireCode(protocol.Code_DISK_OFFLINE, "writer", newTestFragment(1, 0, 100).newWrite())

		frozen.release()
		time.Sleep(4 * time.Second)
		c.requireOnline(1)
		n.requirePresent(stored, n.write(1, 0, 100))
	})
}

func TestFrozenDiskAnswersChecks(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		intact := n.write(1, 0, 100_000)
		corrupt := n.write(1, 0, 100_001)
		expectedChecksums := n.checkFragments(false, intact, corrupt)
		corruptFiles(t, n.memory, "/disk-1/segments", corrupt.data)
		n.startHang(filesystem.OperationWrite)
		time.Sleep(2*probeInterval + maxDetectionDelay + time.Second)
		c.requireOffline(1, "hung: a write")
		require.Equal(t, expectedChecksums, n.checkFragments(false, intact, corrupt))
		require.Equal(t, []uint64{expectedChecksums[0], 0}, n.checkFragments(true, intact, corrupt))
	})
}

func TestHangAnswersPendingWritesAndKeepsTheirData(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		n := c.startNode("storage", 2)
		requests := []rpc.Request{n.write(1, 0, 100).newDelete()}
		var fragments []testFragment
		for range 20 {
			fragment := newTestFragment(1, 0, 100_000)
			fragments = append(fragments, fragment)
			requests = append(requests, fragment.newWrite())
		}
		frozen := n.startHang(filesystem.OperationWrite)
		n.requireConcurrentRefusals(requests)
		// These would reuse any buffer that a refusal had released.
		for range 20 {
			n.write(2, 0, 100_001)
		}
		frozen.release()
		time.Sleep(4 * time.Second)
		n.requirePresent(fragments...)
	})
}

func TestHangAnswersPendingReadsAndBoundsBlockedCalls(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		stored := n.write(1, 0, 1<<20)
		hung := n.startHang(filesystem.OperationRead)
		for range 3 {
			n.requireConcurrentRefusals(slices.Repeat([]rpc.Request{stored.newRead()}, 3*maxActiveReadCount))
			time.Sleep(10 * time.Second)
		}
		c.requireOffline(1, "hung: a read")
		require.LessOrEqual(t, hung.blockedCount.Load(), int64(maxActiveReadCount+2),
			"the reads, and the directory checks of the probe and of a checkpoint")
		hung.release()
		time.Sleep(4 * time.Second)
		n.requirePresent(stored)
	})
}

func TestOneStuckWriteIsFoundWhileReadsComplete(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		stored := n.write(1, 0, 1<<20)
		n.startHang(filesystem.OperationSync)
		for range (busyHangTimeout + 5*time.Second) / time.Second {
			n.requirePresent(stored)
			time.Sleep(time.Second)
		}
		c.requireOffline(1, "hung: a write")
	})
}

// Each sync takes twice hangTimeout, as if it waited behind the reads.
func TestBusyDiskStaysOnline(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		stored := n.write(1, 0, 1<<20)
		delays := map[filesystem.Operation]time.Duration{
			filesystem.OperationRead: time.Second, filesystem.OperationSync: 2 * hangTimeout,
		}
		n.memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
			if strings.Contains(path, "/segments/") {
				time.Sleep(delays[operation])
			}
			return nil
		})
		var writes sync.WaitGroup
		for range 60 {
			writes.Go(func() {
				_, err := n.call("writer", newTestFragment(1, 0, 100).newWrite())
				assert.NoError(t, err)
			})
			n.requirePresent(stored)
			c.requireOnline(1)
		}
		n.memory.SetFaultHook(nil)
		for range 2 * hangTimeout / time.Second {
			n.requirePresent(stored)
			time.Sleep(time.Second)
		}
		writes.Wait()
	})
}

func TestCloseDoesNotWaitForHungDisk(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 2)
		n.startHang(filesystem.OperationWrite)
		time.Sleep(2 * probeInterval)
		startTime := time.Now()
		require.NoError(t, n.server.Close())
		require.LessOrEqual(t, time.Since(startTime), maxDetectionDelay)
		_, err := n.memory.Lock("/disk-2/LOCK")
		require.NoError(t, err)
	})
}
