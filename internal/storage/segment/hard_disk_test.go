package segment

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/base/invariants"
)

func runWithHardDisk(t *testing.T, test func(*testing.T, *filesystem.Memory, *Store)) {
	synctest.Test(t, func(t *testing.T) {
		memory := filesystem.NewMemory()
		options := newOptions(memory)
		options.Background = admission.NewTimeLimiter(0.25)
		store, err := Open(options)
		require.NoError(t, err)
		defer store.Close()
		test(t, memory, store)
	})
}

func TestHardDiskWritesABatchInOneCommit(t *testing.T) {
	runWithHardDisk(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(6, 4<<20)
		store.WriteBatch(fragments, func(err error) { assert.NoError(t, err) })
		synctest.Wait()
		require.EqualValues(t, 1, store.GetStats().CommitCount)
		recovered := openTestStore(t, memory.CrashClone())
		defer recovered.Close()
		requirePresence(t, recovered, true, fragments...)
	})
}

func TestHardDiskBatchesDeletesAndHoles(t *testing.T) {
	runWithHardDisk(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(20, 32<<10)
		store.WriteBatch(fragments, func(err error) { assert.NoError(t, err) })
		synctest.Wait()
		var logWriteCount, readCount, punchCount atomic.Int64
		memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
			switch {
			case operation == filesystem.OperationWrite && strings.Contains(path, deletesDirectory):
				logWriteCount.Add(1)
			case operation == filesystem.OperationRead && strings.Contains(path, segmentsDirectory):
				readCount.Add(1)
			case operation == filesystem.OperationPunch:
				punchCount.Add(1)
			}
			return nil
		})
		var deletes sync.WaitGroup
		for _, fragment := range fragments[1:13] {
			deletes.Go(func() { assert.NoError(t, store.Delete(listIDs(fragment))) })
			time.Sleep(350 * time.Millisecond)
		}
		deletes.Wait()
		time.Sleep(maxDeadSpaceAge + 2*reclaimDelay)
		require.EqualValues(t, 12*32<<10, store.GetStats().ReclaimedBytes)
		require.EqualValues(t, 2, logWriteCount.Load())
		require.EqualValues(t, 1, punchCount.Load())
		if invariants.Enabled {
			readCount.Add(-1) // An assertion reads the header.
		}
		require.Zero(t, readCount.Load())
	})
}

func TestHardDiskPunchesWithinItsShareOfTime(t *testing.T) {
	runWithHardDisk(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		var deleted []Fragment
		for pair := range slices.Chunk(newFragments(80, 128<<10), 2) {
			require.NoError(t, errors.Join(writeAll(store, pair...)...))
			deleted = append(deleted, pair[1])
		}
		var punchCount atomic.Int64
		memory.SetFaultHook(func(operation filesystem.Operation, _ string) error {
			if operation == filesystem.OperationPunch {
				punchCount.Add(1)
				time.Sleep(time.Second)
			}
			return nil
		})
		require.NoError(t, store.Delete(listIDs(deleted...)))
		time.Sleep(maxDeadSpaceAge + 80*time.Second)
		require.InDelta(t, 20, punchCount.Load(), 3)
		time.Sleep(100 * time.Second)
		require.Zero(t, store.GetStats().UnreclaimedBytes)
	})
}

func TestSaturatedHardDiskReclaimsOverdueDeadSpace(t *testing.T) {
	runWithHardDisk(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		var deleted []Fragment
		for pair := range slices.Chunk(newFragments(80, 128<<10), 2) {
			require.NoError(t, errors.Join(writeAll(store, pair...)...))
			deleted = append(deleted, pair[1])
		}
		memory.SetFaultHook(func(operation filesystem.Operation, _ string) error {
			if operation == filesystem.OperationPunch {
				time.Sleep(8 * time.Second)
			}
			return nil
		})
		require.NoError(t, store.Delete(listIDs(deleted...)))
		time.Sleep(3 * time.Minute)
		require.Equal(t, 3*time.Minute, store.GetDeadSpaceAge())
		// With the default stage_timeout, the write is then 14 minutes old.
		time.Sleep(6 * time.Minute)
		require.Zero(t, store.GetStats().UnreclaimedBytes)
		require.Zero(t, store.GetDeadSpaceAge())
	})
}
