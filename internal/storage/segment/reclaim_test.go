package segment

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestDeleteReturnsAllSpace(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		const size = 32 << 10
		fragments := newFragments(100, size)
		writeEach(t, store, fragments...)
		require.EqualValues(t, 100*(size+pageSize), getSegmentBytes(memory))
		require.NoError(t, store.Delete(listIDs(fragments[3], fragments[3], fragments[50], newFragment(999, 1))))
		time.Sleep(2 * reclaimDelay)
		require.EqualValues(t, 98*(size+pageSize), getSegmentBytes(memory))
		require.EqualValues(t, 2*size, store.GetStats().ReclaimedBytes)

		time.Sleep(2 * checkpointDelay)
		require.NoError(t, store.Delete(listIDs(fragments...)))
		time.Sleep(2 * checkpointDelay)
		require.Zero(t, getSegmentBytes(memory))
		segmentIDs, err := store.listFiles(segmentsDirectory)
		require.NoError(t, err)
		require.Len(t, segmentIDs, 1)
		require.Less(t, memory.GetAllocatedBytes(testDirectory), int64(reserveFileBytes+8*pageSize))
	})
}

func TestSlowPunchingDefersSmallDeadSpace(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		// Eight fragments fill a segment.
		fragments := newFragments(33, 28<<10)
		writeEach(t, store, fragments...)
		var punchCount atomic.Int64
		memory.SetFaultHook(func(operation filesystem.Operation, _ string) error {
			if operation == filesystem.OperationPunch {
				punchCount.Add(1)
				time.Sleep(900 * time.Millisecond)
			}
			return nil
		})
		require.NoError(t, store.Delete(listIDs(fragments[0])))
		time.Sleep(2 * reclaimDelay)
		// The second segment gets one merged hole, the third is compacted and the fourth empties.
		for _, fragment := range slices.Concat(fragments[8:12], fragments[16:20], fragments[21:32]) {
			require.NoError(t, store.Delete(listIDs(fragment)))
			time.Sleep(reclaimDelay)
		}
		time.Sleep(checkpointDelay - 15*reclaimDelay)
		require.EqualValues(t, 1, punchCount.Load())
		synctest.Wait()
		require.EqualValues(t, 1, store.index.checkpointCount)

		// The checkpoint kept the delete log, so a crash forgets none of the deferred dead space.
		crashed := memory.CrashClone()
		recovered := openTestStore(t, crashed)
		defer recovered.Close()
		time.Sleep(2 * reclaimDelay)
		require.Equal(t, countLiveBytes(t, recovered), getSegmentBytes(crashed))

		time.Sleep(maxDeadSpaceAge - 15*reclaimDelay)
		require.EqualValues(t, 2, punchCount.Load())
		require.Equal(t, countLiveBytes(t, store), getSegmentBytes(memory))
		requirePresence(t, store, true, fragments[20])
		time.Sleep(2 * checkpointDelay)
		require.Zero(t, memory.GetAllocatedBytes(store.joinPath(deletesDirectory)))
	})
}

func TestSegmentWithManyHolesDelaysNoCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const holeCount, punchTime = 5 * punchBatchCount, 50 * time.Millisecond
		memory := filesystem.NewMemory()
		options := newOptions(memory)
		options.SegmentBytes = 64 << 20
		store, err := Open(options)
		require.NoError(t, err)
		defer store.Close()
		fragments := newFragments(2*holeCount, 64)
		writeEach(t, store, fragments...)
		var deleted []Fragment
		for pair := range slices.Chunk(fragments, 2) {
			deleted = append(deleted, pair[1])
		}
		memory.SetFaultHook(func(operation filesystem.Operation, _ string) error {
			if operation == filesystem.OperationPunch {
				time.Sleep(punchTime)
			}
			return nil
		})
		require.NoError(t, store.Delete(listIDs(deleted...)))
		time.Sleep(checkpointDelay + 2*punchBatchCount*punchTime)
		hasChanges, _, _ := store.index.getBacklog()
		require.False(t, hasChanges)

		time.Sleep(holeCount * punchTime)
		require.Zero(t, store.GetStats().UnreclaimedBytes)
		require.Equal(t, countLiveBytes(t, store), getSegmentBytes(memory))
	})
}

func TestSegmentOfTinyFragmentsIsCopiedOnlyIfFewOfItsPagesAreLive(t *testing.T) {
	runWithStore(t, func(t *testing.T, _ *filesystem.Memory, store *Store) {
		// A segment holds 32 of these, each with its header.
		fragments := newFragments(40, 64)
		writeEach(t, store, fragments...)
		require.False(t, store.index.isCopyCheaper(1, 4))
		require.NoError(t, store.Delete(listIDs(fragments[:28]...)))
		require.True(t, store.index.isCopyCheaper(1, 28))
	})
}

func TestReadRacingReclamation(t *testing.T) {
	for name, isCompaction := range map[string]bool{"delete": false, "compaction": true} {
		for readerName, isCached := range map[string]bool{"Read": false, "ReadCached": true} {
			t.Run(name+"/"+readerName, func(t *testing.T) {
				runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
					target := newFragment(100, 1000)
					padding := newFragments(5, 100<<10)
					writeEach(t, store, append([]Fragment{target}, padding...)...)
					requirePresence(t, store, true, target)
					// With the store idle, the hook first runs between the read's lookup and its I/O.
					synctest.Wait()
					memory.SetFaultHook(func(filesystem.Operation, string) error {
						memory.SetFaultHook(nil)
						if isCompaction {
							require.NoError(t, store.Delete(listIDs(padding...)))
						} else {
							require.NoError(t, store.Delete(listIDs(target)))
						}
						time.Sleep(3 * compactionDelay)
						return nil
					})
					if isCached {
						_, data := store.ReadCached(target.ID, allBlocks)
						require.Nil(t, data)
					}
					requirePresence(t, store, isCompaction, target)
				})
			})
		}
	}
}

func TestCompactionEmptiesSparseSegments(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		var survivors, dead []Fragment
		for i := range 5 {
			survivors = append(survivors, newFragment(i, 2000))
			dead = append(dead, newFragment(100+i, 256<<10))
			writeEach(t, store, survivors[i], dead[i])
		}
		writeEach(t, store, newFragment(1000, 1))
		path, _, dataOffset := findPage(t, store, survivors[0])
		flipBit(t, memory, path, dataOffset)
		require.NoError(t, store.Delete(listIDs(dead...)))
		time.Sleep(3 * compactionDelay)
		segmentIDs, err := store.listFiles(segmentsDirectory)
		require.NoError(t, err)
		require.Equal(t, []uint32{1, 6}, segmentIDs, "the corrupt fragment's segment and the active one remain")
		requirePresence(t, store, true, survivors[1:]...)
	})
}

func TestFullDiskReadsDeletesAndRecovers(t *testing.T) {
	for name, isFilledByOthers := range map[string]bool{"reserve": false, "no free page": true} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
				fragments := newFragments(100, 64<<10)
				if isFilledByOthers {
					writeEach(t, store, fragments[:60]...)
					memory.SetCapacity(memory.GetAllocatedBytes("/") + 2*pageSize)
				} else {
					const summaryBytes = 14 * pageSize
					memory.SetCapacity(memory.GetAllocatedBytes("/") + minReserveBytes + 60*(68<<10) + summaryBytes)
					store.Write(fragments[0], func(error) {})
					writeEach(t, store, fragments[:60]...)
				}
				testutil.RequireCode(t, protocol.Code_DISK_FULL, writeAll(store, fragments[60])[0])
				if isFilledByOthers {
					memory.SetCapacity(memory.GetAllocatedBytes("/"))
				}
				time.Sleep(3 * checkpointDelay)
				requirePresence(t, store, true, fragments[:60]...)

				restarted := openTestStore(t, memory.CrashClone())
				defer restarted.Close()
				for _, full := range []*Store{store, restarted} {
					require.NoError(t, full.Delete(listIDs(fragments[:50]...)))
					time.Sleep(3 * checkpointDelay)
					writeEach(t, full, fragments[60])
					requirePresence(t, full, true, fragments[50:61]...)
					requirePresence(t, full, false, fragments[:50]...)
				}
			})
		})
	}
}
