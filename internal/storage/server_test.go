package storage

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
	"github.com/curlew-genomics/cpstore/internal/stripe/stripeio"
)

// corruptFiles flips a bit in each file of a directory that contains pattern.
func corruptFiles(t *testing.T, memory *filesystem.Memory, directory string, pattern []byte) {
	names, err := memory.List(directory)
	require.NoError(t, err)
	corruptCount := 0
	for _, name := range names {
		contents, err := filesystem.ReadFile(memory, directory+"/"+name)
		require.NoError(t, err)
		offset := bytes.Index(contents, pattern)
		if offset >= 0 {
			file, err := memory.OpenDataFile(directory + "/" + name)
			require.NoError(t, err)
			require.NoError(
				t, errors.Join(file.WriteVectorAt([][]byte{{pattern[0] ^ 1}}, int64(offset)), file.SyncData()),
			)
			corruptCount++
		}
	}
	require.Positive(t, corruptCount)
}

func TestAcknowledgedChangesSurvivePowerLossWithoutControlGroup(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 2)
		small := n.write(1, 0, 100)
		large := n.write(2, 0, 1<<20)
		deleted := n.write(1, 0, 100)
		_, err := n.call(protocol.NodeKeyID, deleted.newDelete())
		require.NoError(t, err)
		n.crash()
		for _, address := range metadataAddresses {
			c.network.Isolate(address)
		}
		require.NoError(t, n.start())
		require.True(t, n.server.IsReady())
		later := n.write(2, 1, 100)
		time.Sleep(3 * stageTimeout)
		n.requirePresent(small, large, later, small)
		n.requireAbsent(deleted)
	})
}

func TestGrants(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		stored := n.write(1, 0, 100)
		foreign := newTestFragment(1, 0, 100)
		foreign.id = protocol.NewFragmentID(protocol.NewAttemptID(otherBucketID, 0, time.Now()), 0)
		for keyID, requests := range map[string][]rpc.Request{
			"reader": {
				stored.newWrite(), foreign.newRead(), stored.newDelete(), {Method: protocol.Method_COUNT_ORPHANS},
			},
			"writer": {stored.newRead(), foreign.newWrite(), stored.newDelete()},
			"admin": {
				stored.newDelete(), {Method: protocol.Method_CHECK_FRAGMENTS},
				{Method: protocol.Method_REBUILD_FRAGMENTS},
			},
		} {
			for _, request := range requests {
				n.requireCode(protocol.Code_PERMISSION_DENIED, keyID, request)
			}
		}
		overwrite := newTestFragment(1, 0, 101)
		overwrite.id = stored.id
		n.requireCode(protocol.Code_ALREADY_EXISTS, "writer", overwrite.newWrite())
		n.requirePresent(stored)
	})
}

func TestInvalidRequests(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		c.startNode("other", 1)
		tooManyIDs := make([]byte, (protocol.MaxBatchFragments+1)*protocol.FragmentIDSize)
		for _, request := range []rpc.Request{
			{Method: protocol.Method_WRITE_FRAGMENT},
			{Method: protocol.Method_READ_FRAGMENT},
			{Method: protocol.Method_REBUILD_FRAGMENTS},
			{Method: protocol.Method_COPY_FRAGMENTS, Message: &protocol.CopyFragmentsRequest{DiskId: 1}},
			newTestFragment(1, 0, 0).newWrite(),
			{
				Method:  protocol.Method_DELETE_FRAGMENTS,
				Message: &protocol.DeleteFragmentsRequest{DiskId: 1, FragmentIds: []byte{1}},
			},
			{
				Method:  protocol.Method_CHECK_FRAGMENTS,
				Message: &protocol.CheckFragmentsRequest{DiskId: 1, FragmentIds: tooManyIDs},
			},
			{
				Method:  protocol.Method_COUNT_ORPHANS,
				Message: &protocol.CountOrphansRequest{DiskId: 1, Cursor: []byte{1}},
			},
		} {
			n.requireCode(protocol.Code_INVALID_ARGUMENT, protocol.NodeKeyID, request)
		}
		for _, diskID := range []protocol.DiskID{0, 2, 99} {
			n.requireCode(protocol.Code_STALE_MAP, "writer", newTestFragment(diskID, 0, 1).newWrite())
		}
		corrupt := newTestFragment(1, 0, 100)
		corrupt.data[0] ^= 1
		n.requireCode(protocol.Code_CORRUPT, "writer", corrupt.newWrite())
		n.requireAbsent(corrupt)
	})
}

func TestUnusableDisksDoNotStopOthers(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 5)
		var fragments []testFragment
		for diskID := range protocol.DiskID(5) {
			fragments = append(fragments, n.write(diskID+1, 0, 100))
		}
		// Disk 1 is emptied, 2 cannot be opened, 3 fails a sync and 4 is removed.
		n.stop()
		require.NoError(t, errors.Join(n.memory.RemoveAll("/disk-1"), n.memory.Remove("/disk-2/FORMAT")))
		c.inspect(func() { c.clusterMap.Disks[3].State = protocol.State_STATE_REMOVED })
		require.NoError(t, n.start())
		n.memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
			if operation == filesystem.OperationSync && strings.HasPrefix(path, "/disk-3") {
				return syscall.EIO
			}
			return nil
		})
		for _, fragment := range fragments[:4] {
			n.requireCode(protocol.Code_DISK_OFFLINE, "writer", newTestFragment(fragment.diskID, 0, 1).newWrite())
			n.requireCode(protocol.Code_DISK_OFFLINE, protocol.NodeKeyID, fragment.newDelete())
			synctest.Wait()
			if fragment.diskID == 3 {
				n.requirePresent(fragment)
				continue
			}
			n.requireCode(protocol.Code_DISK_OFFLINE, "reader", fragment.newRead())
			n.requireCode(protocol.Code_DISK_OFFLINE, protocol.NodeKeyID, rpc.Request{
				Method:  protocol.Method_CHECK_FRAGMENTS,
				Message: &protocol.CheckFragmentsRequest{DiskId: fragment.diskID, FragmentIds: fragment.id[:]},
			})
		}
		n.requirePresent(fragments[4], n.write(6, 0, 200))
		time.Sleep(5 * time.Second)
		require.True(t, n.server.IsReady())
		c.inspect(func() {
			require.True(t, c.diskReports[3].IsOffline)
			require.False(t, c.diskReports[6].IsOffline)
			require.EqualValues(t, 200, c.diskReports[6].StoredBytes)
		})

		n.stop()
		n.disks = n.disks[1:2]
		require.ErrorContains(t, n.start(), "no FORMAT file")
	})
}

func TestCorruptIndexIsRebuiltWhileRunning(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		var fragments []testFragment
		for range 500 {
			time.Sleep(time.Millisecond)
			fragments = append(fragments, n.write(1, 0, 10))
		}
		n.stop()
		corruptFiles(t, n.memory, "/disk-1/index", fragments[250].table)
		require.NoError(t, n.start())
		n.requireCode(protocol.Code_DISK_OFFLINE, "reader", fragments[250].newRead())
		time.Sleep(2 * minReopenDelay)
		n.requirePresent(fragments...)
	})
}

func TestColdReadDoesNotBlockConnection(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 2)
		cold := n.write(1, 0, 100)
		other := n.write(2, 0, 100)
		released := make(chan struct{})
		result := make(chan error)
		n.memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
			if operation == filesystem.OperationRead && strings.HasPrefix(path, "/disk-1/segments") {
				<-released
			}
			return nil
		})
		go func() {
			_, err := n.call("reader", cold.newRead())
			result <- err
		}()
		synctest.Wait()
		n.requirePresent(other)
		close(released)
		require.NoError(t, <-result)
	})
}

func TestScrubberReportsCorruptFragment(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		intact := n.write(1, 0, 1000)
		corrupt := n.write(1, 1, 1001)
		checked := n.write(1, 0, 1002)
		c.setVerdict(protocol.Verdict_VERDICT_KEEP, intact, corrupt, checked)
		corruptFiles(t, n.memory, "/disk-1/segments", checked.data)
		require.Equal(
			t, []uint64{0, checksum.HashTable(intact.table), 0},
			n.checkFragments(true, checked, intact, newTestFragment(1, 0, 1)),
		)
		_, err := n.call(protocol.NodeKeyID, checked.newDelete())
		require.NoError(t, err)

		corruptFiles(t, n.memory, "/disk-1/segments", corrupt.data)
		c.inspect(func() {
			c.clusterMap.Settings.RepairDelayMs = 1000
			c.publishMapLocked()
		})
		require.NotZero(t, n.checkFragments(false, corrupt)[0])
		time.Sleep(repairDelay + 10*time.Second)
		c.inspect(func() {
			// A collector's round between the scrubber's mark and its report sends the same hint.
			require.LessOrEqual(t, len(c.reportedIDs), 2)
			require.Equal(t, []protocol.FragmentID{corrupt.id}, slices.Compact(c.reportedIDs))
		})
		require.Equal(t, []uint64{checksum.HashTable(intact.table), 0}, n.checkFragments(false, intact, corrupt))
	})
}

func TestScrubIsRateLimitedAndResumes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		const fragmentCount = 4 * scrubPageSize
		n := c.startNode("storage", 1)
		for range fragmentCount {
			c.setVerdict(protocol.Verdict_VERDICT_KEEP, n.write(1, 0, minScrubCostBytes))
		}
		n.stop()
		c.inspect(func() {
			c.clusterMap.Settings.RepairDelayMs = 1000
			c.publishMapLocked()
		})
		time.Sleep(scrubPeriodRepairDelays * repairDelay)
		require.NoError(t, n.start())
		time.Sleep(3 * time.Second)
		require.InDelta(
			t, protocol.MaxFragmentBytes+5*scrubRateBytes, n.getMetric("scrubbed_bytes_total"), 2*minScrubCostBytes,
		)
		n.stop()
		require.NoError(t, n.start())
		time.Sleep(time.Minute)
		require.EqualValues(t, (fragmentCount-2*scrubPageSize)*minScrubCostBytes, n.getMetric("scrubbed_bytes_total"))
	})
}

func TestRebuildReproducesLostFragment(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		nodes := []*testNode{c.startNode("storage-1", 1), c.startNode("storage-2", 1), c.startNode("storage-3", 1)}
		attemptID := protocol.NewAttemptID(testBucketID, 0, time.Now())
		stripe, err := stripeio.New(nodes[0].router).Stage(t.Context(), attemptID, newTestFragment(0, 0, 2<<20).data)
		require.NoError(t, err)
		target := c.startNode("storage-4", 1)
		nodes[stripe.DiskIds[1]-1].crash()

		start := time.Now()
		for range 8 {
			replacementID := protocol.NewAttemptID(testBucketID, 0, time.Now())
			request := &protocol.RebuildFragmentsRequest{
				Stripe: stripe, AttemptId: replacementID[:], FragmentIndexes: []uint32{1},
				DiskIds: []protocol.DiskID{4},
			}
			_, err = target.call(protocol.NodeKeyID, rpc.Request{
				Method: protocol.Method_REBUILD_FRAGMENTS, Message: request,
			})
			require.NoError(t, err)
			require.Equal(
				t, stripe.Checksums[1:2],
				target.checkFragments(true, testFragment{diskID: 4, id: protocol.NewFragmentID(replacementID, 1)}),
			)
		}
		require.GreaterOrEqual(t, time.Since(start), 4*time.Second, "8 MiB at 1 MiB/s, after a burst of 4 MiB")
	})
}
