package segment

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// countRebuildReads rebuilds the index of a closed store's copy, and counts the reads of its segments.
func countRebuildReads(t *testing.T, original *filesystem.Memory, live []Fragment) int64 {
	memory := original.Clone()
	require.NoError(t, memory.RemoveAll(testDirectory+"/"+indexDirectory))
	var readCount atomic.Int64
	memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
		if (operation == filesystem.OperationRead) && strings.Contains(path, segmentsDirectory) {
			readCount.Add(1)
		}
		return nil
	})
	store := openTestStore(t, memory)
	defer store.Close()
	memory.SetFaultHook(nil)
	require.EqualValues(t, len(live), store.GetStats().FragmentCount)
	requirePresence(t, store, true, live...)
	return readCount.Load()
}

func TestRebuildReadsNoSegment(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(200, 10_000)
		writeEach(t, store, fragments...)
		require.NoError(t, store.Close())
		require.Zero(t, countRebuildReads(t, memory, fragments))

		store = openTestStore(t, memory)
		defer store.Close()
		dead, live := splitFragments(fragments, 10)
		require.NoError(t, store.Delete(listIDs(dead...)))
		time.Sleep(3 * checkpointDelay)
		require.EqualValues(t, 2*len(dead), countRebuildReads(t, memory, live), "only holes are read")

		require.NoError(t, store.Delete(listIDs(live...)))
		time.Sleep(2 * reclaimDelay)
		require.Zero(t, memory.GetAllocatedBytes(store.joinPath(summariesDirectory)))
	})
}

func TestMissingSummariesAreWrittenOnline(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		w := &workload{fragments: newFragments(100, 10_000), expectations: make([]expectation, 100)}
		for index := range w.fragments {
			w.change(store, expectPresent, index)
		}
		w.change(store, expectAbsent, 3, 50)
		require.NoError(t, store.Close())
		require.NoError(t, memory.RemoveAll(store.joinPath(summariesDirectory)))
		live := slices.Concat(w.fragments[:3], w.fragments[4:50], w.fragments[51:])
		require.Greater(t, countRebuildReads(t, memory, live), int64(len(live)))

		// A full disk postpones the summaries.
		memory.SetCapacity(memory.GetAllocatedBytes("/") + minReserveBytes/2)
		store = openTestStore(t, memory)
		defer store.Close()
		time.Sleep(3 * summaryScanDelay / 2)
		require.Zero(t, memory.GetAllocatedBytes(store.joinPath(summariesDirectory)))
		memory.SetCapacity(1 << 30)
		var crashes []crash
		w.recordCrashes(memory, &crashes, 0, 0.5, 1)
		time.Sleep(summaryScanDelay)
		memory.SetFaultHook(nil)
		require.Zero(t, countRebuildReads(t, memory, live))
		w.mutex.Lock()
		defer w.mutex.Unlock()
		require.NotEmpty(t, crashes)
		for _, c := range crashes {
			require.NoError(t, c.memory.RemoveAll(store.joinPath(indexDirectory)))
			w.requireRecovery(t, c.memory, c.expectations)
		}
	})
}

func TestScrubReplacesDamagedSummaries(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(3, 256<<10)
		writeEach(t, store, fragments...)
		require.NoError(t, store.Close())
		store = openTestStore(t, memory)
		defer store.Close()
		time.Sleep(2 * summaryScanDelay)
		flipBit(t, memory, store.getFilePath(summariesDirectory, 1), 30)
		require.NoError(t, memory.DamageSector(store.getFilePath(summariesDirectory, 2), 0))
		require.Positive(t, countRebuildReads(t, memory, fragments))
		require.NoError(t, store.ScrubSummaries(t.Context()))
		time.Sleep(2 * summaryScanDelay)
		require.Zero(t, countRebuildReads(t, memory, fragments))
	})
}

func failSummaryReads(operation filesystem.Operation, path string) error {
	if (operation == filesystem.OperationRead) && strings.Contains(path, summariesDirectory+"/") {
		return syscall.EIO
	}
	return nil
}

// Only the summary locates a fragment whose header is damaged and has no copy.
func TestTransientSummaryErrorDuringRebuildDestroysNoFragment(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(2, 100)
		writeEach(t, store, fragments...)
		path, headerOffset, _ := findPage(t, store, fragments[1])
		require.NoError(t, errors.Join(store.Close(), store.discardIndex()))
		withBadSector := memory.Clone()
		require.NoError(t, withBadSector.DamageSector(path, headerOffset))
		flipBit(t, memory, path, headerOffset+30)
		flipBit(t, memory, path, headerOffset+pageSize/2+30)
		for _, damaged := range []*filesystem.Memory{memory, withBadSector} {
			countRebuildReads(t, damaged, fragments)
			damaged.SetFaultHook(failSummaryReads)
			rebuilt := openTestStore(t, damaged)
			requirePresence(t, rebuilt, false, fragments[1])
			require.NoError(t, rebuilt.ScrubSummaries(t.Context()))
			damaged.SetFaultHook(nil)
			require.NoError(t, rebuilt.Delete(listIDs(fragments[0])))
			time.Sleep(2*summaryScanDelay + 2*compactionDelay)
			require.NoError(t, rebuilt.Close())

			reopened := openTestStore(t, damaged)
			defer reopened.Close()
			requireExactly(t, reopened, fragments[1])
		}
	})
}

// A hole separates the damaged header from the fragment, so each is a single page that the headers do not explain.
func TestTransientSummaryErrorOnHardDiskDestroysNoSinglePageFragment(t *testing.T) {
	runWithHardDisk(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		first := newFragment(0, 100)
		writeEach(t, store, first)
		batch := []Fragment{newFragment(1, 100_000), newFragment(2, 100)}
		store.WriteBatch(batch, func(err error) { assert.NoError(t, err) })
		time.Sleep(time.Second)
		path, headerOffset, dataOffset := findPage(t, store, batch[1])
		require.Greater(t, dataOffset, headerOffset+pageSize)
		require.NoError(t, store.Delete(listIDs(batch[0])))
		time.Sleep(time.Minute)
		require.NoError(t, errors.Join(store.Close(), store.discardIndex()))
		flipBit(t, memory, path, headerOffset+30)
		flipBit(t, memory, path, headerOffset+pageSize/2+30)
		countRebuildReads(t, memory, []Fragment{first, batch[1]})

		memory.SetFaultHook(failSummaryReads)
		rebuilt, err := Open(store.options)
		require.NoError(t, err)
		requirePresence(t, rebuilt, false, batch[1])
		memory.SetFaultHook(nil)
		require.NoError(t, rebuilt.Close())

		reopened := openTestStore(t, memory)
		defer reopened.Close()
		requireExactly(t, reopened, first, batch[1])
	})
}

// reuseSegmentNumber does as v0.1.0, which leaves the summary of a segment that it unlinks, and can reuse the
// segment's number after a rebuild. It returns the fragment in the new segment.
func reuseSegmentNumber(t *testing.T, memory *filesystem.Memory, store *Store) Fragment {
	fragments := newFragments(2, 1000)
	writeEach(t, store, fragments[0])
	require.NoError(t, errors.Join(store.Close(), store.discardIndex()))
	summaryPath := store.getFilePath(summariesDirectory, 1)
	staleSummary, err := filesystem.ReadFile(memory, summaryPath)
	require.NoError(t, err)
	require.NoError(t, memory.Remove(store.getFilePath(segmentsDirectory, 1)))
	downgraded := openTestStore(t, memory)
	writeEach(t, downgraded, fragments[1])
	closeWithIndexVersion(t, downgraded, 0)
	require.NoError(t, filesystem.ReplaceFile(memory, summaryPath, staleSummary))
	return fragments[1]
}

func TestSummariesAreDiscardedAfterDowngrade(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		current := reuseSegmentNumber(t, memory, store)
		upgraded := openTestStore(t, memory)
		require.NoError(t, errors.Join(upgraded.Close(), upgraded.discardIndex()))
		rebuilt := openTestStore(t, memory)
		defer rebuilt.Close()
		requireExactly(t, rebuilt, current)
	})
}

func TestLaterSummaryVersionIsRefused(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		writeEach(t, store, newFragment(1, 100))
		contents := byteOrder.AppendUint32(make([]byte, 8), summaryVersion+1)
		contents = byteOrder.AppendUint64(contents, xxh3.HashSeed(contents, store.getSummarySeed(1)))
		require.NoError(t, errors.Join(store.Close(), store.discardIndex()))
		require.NoError(t, filesystem.ReplaceFile(memory, store.getFilePath(summariesDirectory, 1), contents))
		_, err := Open(newOptions(memory))
		require.ErrorContains(t, err, "unsupported version: 2")
	})
}

// FuzzSummary gives arbitrary records a valid trailer.
func FuzzSummary(f *testing.F) {
	valid := appendSummaryRecord(nil, record{newID(1), entry{location: location{1, 2, 3, 100}, table: make([]byte, 8)}})
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Fuzz(func(t *testing.T, input []byte) {
		contents := appendSummaryTrailer(slices.Clone(input), 7, pageSize)
		_, err := parseSummary(contents, 7, 2*pageSize)
		require.ErrorIs(t, err, errSummaryInvalid)
		records, err := parseSummary(contents, 7, pageSize)
		if err == nil {
			var encoded []byte
			for _, r := range records {
				encoded = appendSummaryRecord(encoded, r)
			}
			require.Len(t, encoded, len(input))
		}
	})
}

func TestStaleSummaryIsDiscardedAfterDowngradeAndLostIndex(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		current := reuseSegmentNumber(t, memory, store)
		require.NoError(t, store.discardIndex())
		legacyPath := store.joinPath(legacyReserveName)
		require.NoError(t, filesystem.ReplaceFile(memory, legacyPath, make([]byte, reserveFileBytes)))
		rebuilt := openTestStore(t, memory)
		defer rebuilt.Close()
		requireExactly(t, rebuilt, current)
		_, err := memory.Stat(legacyPath)
		require.True(t, filesystem.IsMissing(err))
	})
}
