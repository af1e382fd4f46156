package witness

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	testPath      = "/counts"
	listedStoreID = 1
)

func openCountFile(disk *filesystem.Memory) *CountFile {
	return NewCountFile(disk, testPath, func(storeID uint64) bool { return storeID == listedStoreID })
}

// newStores returns storeCount stores, with IDs from 1.
func newStores(storeCount, count uint64) (stores []*protocol.StoreCount) {
	for storeID := range storeCount {
		stores = append(stores, &protocol.StoreCount{StoreId: storeID + 1, Count: count})
	}
	return stores
}

func readCount(t *testing.T, disk *filesystem.Memory, storeID uint64) uint64 {
	state, err := openCountFile(disk).GetStore(storeID)
	require.NoError(t, err)
	return state.GetCount()
}

// Each sync is interrupted in turn, in a process that has inherited an unsynced slot. A slot spans several pages.
func TestTornWriteKeepsTheAcknowledgedCount(t *testing.T) {
	const storeCount = 1000
	disk := filesystem.NewMemory()
	require.NoError(t, openCountFile(disk).MergeStores(t.Context(), newStores(storeCount, 1)))
	acknowledgedCount := uint64(1)
	random := rand.New(rand.NewPCG(1, 2))
	crashCount := 0
	for count := uint64(2); count < 40; count++ {
		file := openCountFile(disk)
		failingSyncIndex := random.IntN(4)
		var crashed []*filesystem.Memory
		disk.SetFaultHook(func(operation filesystem.Operation, path string) error {
			if (operation != filesystem.OperationSync) || (path != testPath) {
				return nil
			}
			crashed = append(crashed, disk.PartialCrashClone(random, 0.5))
			if len(crashed)-1 == failingSyncIndex {
				return disk.FailWriteback(operation, path)
			}
			return nil
		})
		for range 2 {
			firstCrashIndex := len(crashed)
			err := file.MergeStores(t.Context(), newStores(storeCount, count))
			for _, clone := range crashed[firstCrashIndex:] {
				require.GreaterOrEqual(t, readCount(t, clone, storeCount), acknowledgedCount)
				crashCount++
			}
			if err == nil {
				acknowledgedCount = count
				require.Equal(t, count, readCount(t, disk.CrashClone(), storeCount))
			} else if random.IntN(2) == 0 {
				break
			}
		}
	}
	require.Greater(t, crashCount, 40)
}

func TestCountsAreSavedOnAFullDisk(t *testing.T) {
	disk := filesystem.NewMemory()
	require.NoError(t, openCountFile(disk).EnsureSaved(t.Context()))
	disk.SetCapacity(disk.GetAllocatedBytes("/"))
	file := openCountFile(disk)
	for count := range uint64(3) {
		require.NoError(t, file.MergeStores(t.Context(), newStores(maxStoreCount, count+1)))
	}
	require.EqualValues(t, 3, readCount(t, disk.CrashClone(), maxStoreCount))
}

func TestFullCountFileEvictsAnUnlistedStore(t *testing.T) {
	disk := filesystem.NewMemory()
	require.NoError(t, openCountFile(disk).MergeStores(t.Context(), newStores(maxStoreCount+1, 7)))
	require.EqualValues(t, 7, readCount(t, disk, listedStoreID))
	require.Zero(t, readCount(t, disk, listedStoreID+1))
	require.EqualValues(t, 7, readCount(t, disk, maxStoreCount+1))
}

func TestHungDiskRetainsBoundedCallsThatShareOneWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := filesystem.NewMemory()
		file := openCountFile(disk)
		require.NoError(t, file.EnsureSaved(t.Context()))
		resumed := make(chan struct{})
		var syncCount, successCount, refusalCount atomic.Int64
		disk.SetFaultHook(func(operation filesystem.Operation, _ string) error {
			if operation == filesystem.OperationSync {
				syncCount.Add(1)
				<-resumed
			}
			return nil
		})
		var calls sync.WaitGroup
		for count := range uint64(2 * maxWaitingCalls) {
			calls.Go(func() {
				_, err := file.RecordCounts(t.Context(), newStores(1, count+1))
				if err == nil {
					successCount.Add(1)
				} else if protocol.GetCode(err) == protocol.Code_OVERLOADED {
					refusalCount.Add(1)
				}
			})
			synctest.Wait()
		}
		require.Zero(t, successCount.Load())
		require.EqualValues(t, maxWaitingCalls-1, refusalCount.Load())
		close(resumed)
		calls.Wait()
		require.EqualValues(t, maxWaitingCalls+1, successCount.Load())
		require.EqualValues(t, 2, syncCount.Load())
	})
}
