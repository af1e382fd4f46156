package storage

import (
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	hardDiskID, flashDiskID = 1, 2
	flashIndexesPath        = "/disk-2/" + indexesDirectory
	accessTime              = 10 * time.Millisecond
)

// runWithTieredNode gives the node its classes at a restart, after a fragment was written to the hard disk.
func runWithTieredNode(t *testing.T, test func(*testing.T, *testNode, testFragment)) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage-1", 2)
		stored := n.write(hardDiskID, 0, 32<<10)
		n.stop()
		n.disks = []DiskConfig{
			{Path: "/disk-1", Class: protocol.DiskClass_DISK_CLASS_HDD, HasClass: true},
			{Path: "/disk-2", Class: protocol.DiskClass_DISK_CLASS_FLASH, HasClass: true},
		}
		require.NoError(t, n.start())
		test(t, n, stored)
	})
}

func (n *testNode) delaySegmentAccesses() {
	n.memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
		isAccess := operation == filesystem.OperationRead || operation == filesystem.OperationSync
		if isAccess && strings.Contains(path, "/segments/") {
			time.Sleep(accessTime)
		}
		return nil
	})
}

func TestHardDiskSurvivesTheFlashThatHoldsItsIndex(t *testing.T) {
	runWithTieredNode(t, func(t *testing.T, n *testNode, stored testFragment) {
		require.Zero(t, n.memory.GetAllocatedBytes("/disk-1/index"))
		require.Positive(t, n.memory.GetAllocatedBytes(flashIndexesPath))
		added := n.write(hardDiskID, 0, 1000)
		n.memory.SetFaultHook(func(_ filesystem.Operation, path string) error {
			if strings.HasPrefix(path, "/disk-2") {
				return syscall.EIO
			}
			return nil
		})
		time.Sleep(time.Minute)
		n.requirePresent(stored, added)
		require.Positive(t, n.memory.GetAllocatedBytes("/disk-1/index"))
	})
}

func TestIndexFollowsDrainedAndRemovedDisks(t *testing.T) {
	for diskID, state := range map[int]protocol.State{
		flashDiskID: protocol.State_STATE_DRAINING, hardDiskID: protocol.State_STATE_REMOVED,
	} {
		runWithTieredNode(t, func(t *testing.T, n *testNode, _ testFragment) {
			n.cluster.inspect(func() {
				n.cluster.clusterMap.Disks[diskID-1].State = state
				n.cluster.publishMapLocked()
			})
			time.Sleep(time.Minute)
			n.stop()
			if diskID == hardDiskID {
				n.disks = n.disks[1:]
			}
			require.NoError(t, n.start())
			require.Zero(t, n.memory.GetAllocatedBytes(flashIndexesPath), state)
		})
	}
}

func TestBusyHardDiskDeclinesOnlyReadsWithAnAlternative(t *testing.T) {
	runWithTieredNode(t, func(t *testing.T, n *testNode, stored testFragment) {
		readQueueLength := func() uint32 {
			request := stored.newRead()
			request.Message.(*protocol.ReadFragmentRequest).HasAlternative = true
			data, err := n.call("reader", request)
			require.NoError(t, err)
			length := request.Response.(*protocol.ReadFragmentResponse).QueueLength
			require.Equal(t, length > 0, len(data) == 0)
			return length
		}
		require.Zero(t, readQueueLength())
		n.write(hardDiskID, 0, 1000)
		n.delaySegmentAccesses()
		var writing sync.WaitGroup
		writing.Go(func() {
			_, err := n.call("writer", newTestFragment(hardDiskID, 0, 1000).newWrite())
			assert.NoError(t, err)
		})
		time.Sleep(accessTime / 2)
		require.EqualValues(t, longOperationLength, readQueueLength())
		n.requirePresent(stored)
		writing.Wait()
		synctest.Wait()
		require.Zero(t, readQueueLength())
	})
}

func TestRepairUsesAThirdOfAHardDisk(t *testing.T) {
	runWithTieredNode(t, func(t *testing.T, n *testNode, stored testFragment) {
		n.delaySegmentAccesses()
		const requestCount = 1000
		startedAt := time.Now()
		for range requestCount / 2 {
			read := stored.newRead()
			read.Message.(*protocol.ReadFragmentRequest).IsBackground = true
			_, err := n.call(protocol.NodeKeyID, read)
			require.NoError(t, err)
			write := newTestFragment(hardDiskID, 0, 1000).newWrite()
			write.Message.(*protocol.WriteFragmentRequest).IsBackground = true
			_, err = n.call(protocol.NodeKeyID, write)
			require.NoError(t, err)
		}
		require.InDelta(t, backgroundTimeShare, float64(requestCount*accessTime)/float64(time.Since(startedAt)), 0.04)
	})
}
