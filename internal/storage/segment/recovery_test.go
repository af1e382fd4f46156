package segment

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// expectation is what acknowledgements require of a fragment after a crash.
type expectation int

const (
	expectAbsent expectation = iota
	expectPresent
	expectEither
)

// workload passes through every kind of write, and records what has been acknowledged.
type workload struct {
	fragments []Fragment

	mutex        sync.Mutex
	expectations []expectation
}

func newWorkload() *workload {
	w := &workload{expectations: make([]expectation, 16)}
	for i := range w.expectations {
		w.fragments = append(w.fragments, newFragment(i, []int{100, 70_000, 130_000, 200_000}[i%4]))
	}
	return w
}

// change applies a write or a delete. While it is in flight or after it failed, either state is correct.
func (w *workload) change(store *Store, outcome expectation, indexes ...int) {
	record := func(index int, expected expectation) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.expectations[index] = expected
	}
	var fragments []Fragment
	for _, index := range indexes {
		record(index, expectEither)
		fragments = append(fragments, w.fragments[index])
	}
	var err error
	if outcome == expectPresent {
		err = errors.Join(writeAll(store, fragments...)...)
	} else {
		err = store.Delete(listIDs(fragments...))
	}
	for _, index := range indexes {
		if err == nil {
			record(index, outcome)
		}
	}
}

// run continues after failures. It returns the error of the last store.
func (w *workload) run(memory *filesystem.Memory) error {
	for _, steps := range []func(store *Store){
		func(store *Store) {
			w.change(store, expectPresent, 0, 1, 2, 3)
			w.change(store, expectPresent, 4, 5)
			w.change(store, expectAbsent, 1)
			w.change(store, expectPresent, 6, 7, 1)
			time.Sleep(2 * checkpointDelay)
			w.change(store, expectAbsent, 1, 2, 3, 5)
			w.change(store, expectPresent, 8, 9, 10)
		},
		func(store *Store) {
			w.change(store, expectPresent, 11, 12)
			w.change(store, expectAbsent, 6, 7, 9, 10)
			time.Sleep(3 * compactionDelay)
			w.change(store, expectAbsent, 0, 11)
			w.change(store, expectPresent, 13, 14, 15, 2)
		},
	} {
		store, err := Open(newOptions(memory))
		if err != nil {
			return err
		}
		steps(store)
		err = errors.Join(store.Err(), store.Close())
		if err != nil {
			return err
		}
	}
	return nil
}

// requireRecovery checks every fragment, and that nothing else keeps space.
func (w *workload) requireRecovery(t *testing.T, memory *filesystem.Memory, expectations []expectation) {
	store := openTestStore(t, memory)
	defer store.Close()
	var presentCount uint64
	for i, fragment := range w.fragments {
		isPresent := requireIntactOrAbsent(t, store, fragment)
		if expectations[i] != expectEither {
			require.Equal(t, expectations[i] == expectPresent, isPresent, "presence of fragment %d", i)
		}
		if isPresent {
			presentCount++
		}
	}
	require.Equal(t, presentCount, store.GetStats().FragmentCount)
	time.Sleep(2 * reclaimDelay)
	waitForRewrites(store)
	require.Equal(t, countLiveBytes(t, store), getSegmentBytes(memory))
	writeEach(t, store, newFragment(1000, 10))
	require.NoError(t, store.Close())
}

// countLiveBytes returns the size of the pages that the index refers to.
func countLiveBytes(t require.TestingT, store *Store) int64 {
	ids, _, err := store.ScanFragments(nil, 1<<20)
	require.NoError(t, err)
	var totalBytes int64
	headers := map[Position]bool{}
	for _, id := range ids {
		found, err := store.index.get(id)
		require.NoError(t, err)
		totalBytes += getOffset(countPages(int64(found.size)))
		headers[newPosition(found.segmentID, found.headerPage)] = true
	}
	return totalBytes + int64(len(headers))*pageSize
}

type crash struct {
	memory       *filesystem.Memory
	expectations []expectation
}

// recordCrashes appends the outcomes of a power loss before each change to memory.
func (w *workload) recordCrashes(memory *filesystem.Memory, crashes *[]crash, probabilities ...float64) {
	random := rand.New(rand.NewPCG(1, 2))
	memory.SetFaultHook(func(operation filesystem.Operation, _ string) error {
		if operation != filesystem.OperationRead {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			for _, probability := range probabilities {
				*crashes = append(*crashes, crash{
					memory.PartialCrashClone(random, probability), append([]expectation(nil), w.expectations...),
				})
			}
		}
		return nil
	})
}

// runWithEachBlockSize runs test for a store that frees space by holes, and for one that has to rewrite its segments.
func runWithEachBlockSize(t *testing.T, test func(t *testing.T, newMemory func() *filesystem.Memory)) {
	t.Run("small blocks", func(t *testing.T) { test(t, filesystem.NewMemory) })
	t.Run("large blocks", func(t *testing.T) { test(t, newLargeBlockMemory) })
}

func TestCrashAtEveryWritePoint(t *testing.T) { runWithEachBlockSize(t, crashAtEveryWritePoint) }

func crashAtEveryWritePoint(t *testing.T, newMemory func() *filesystem.Memory) {
	synctest.Test(t, func(t *testing.T) {
		memory := newMemory()
		w := newWorkload()
		var crashes []crash
		w.recordCrashes(memory, &crashes, 0, 0.5, 0.95, 1)
		require.NoError(t, w.run(memory))
		require.Greater(t, len(crashes), 400)
		for i, first := range crashes {
			// Some recoveries crash again at each of their own write points.
			var nestedCrashes []crash
			if i%61 == 0 {
				nested := &workload{expectations: first.expectations}
				nested.recordCrashes(first.memory, &nestedCrashes, 0.5)
				require.NoError(t, openTestStore(t, first.memory).Close())
				first.memory.SetFaultHook(nil)
			}
			for _, c := range append(nestedCrashes, first) {
				w.requireRecovery(t, c.memory, c.expectations)
			}
		}
	})
}

func TestFailureAtEveryWritePoint(t *testing.T) { runWithEachBlockSize(t, failAtEveryWritePoint) }

func failAtEveryWritePoint(t *testing.T, newMemory func() *filesystem.Memory) {
	for failingIndex, hasFailed := int64(1), true; hasFailed; failingIndex++ {
		synctest.Test(t, func(t *testing.T) {
			memory := newMemory()
			w := newWorkload()
			var operationCount atomic.Int64
			var isFatal atomic.Bool
			memory.SetFaultHook(func(operation filesystem.Operation, _ string) error {
				if operation != filesystem.OperationRead && operationCount.Add(1) == failingIndex {
					isFatal.Store(operation == filesystem.OperationWrite || operation == filesystem.OperationSync)
					return syscall.EIO
				}
				return nil
			})
			err := w.run(memory)
			hasFailed = operationCount.Load() >= failingIndex
			if !hasFailed {
				require.NoError(t, err)
			} else if isFatal.Load() && err != nil {
				require.ErrorIs(t, err, syscall.EIO)
			}
			w.requireRecovery(t, memory.CrashClone(), w.expectations)
			w.requireRecovery(t, memory.Clone(), w.expectations)
		})
	}
}

func TestFailedSyncTakesStoreOffline(t *testing.T) {
	for _, directory := range []string{segmentsDirectory, deletesDirectory, indexDirectory} {
		synctest.Test(t, func(t *testing.T) {
			memory := filesystem.NewMemory()
			store := openTestStore(t, memory)
			defer store.Close()
			fragments := newFragments(3, 100)
			writeEach(t, store, fragments[:2]...)
			memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
				if operation == filesystem.OperationSync && strings.Contains(path, directory) {
					return syscall.EIO
				}
				return nil
			})
			writeErr := writeAll(store, fragments[2])[0]
			deleteErr := store.Delete(listIDs(fragments[0]))
			require.Equal(t, directory == segmentsDirectory, writeErr != nil)
			require.Equal(t, directory != indexDirectory, deleteErr != nil)
			<-store.Done()
			require.ErrorIs(t, store.Err(), syscall.EIO)
			memory.SetFaultHook(nil)
			_, _, err := store.Read(fragments[1].ID, allBlocks)
			testutil.RequireCode(t, protocol.Code_DISK_OFFLINE, err)
			testutil.RequireCode(t, protocol.Code_DISK_OFFLINE, writeAll(store, fragments[1])[0])
		})
	}
}

func TestRecoveryContinuesAfterDamage(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(6, 5000)
		writeEach(t, store, fragments...)
		crashed := memory.CrashClone()
		// Fragment 0 loses one copy of its header, 1 both in its page, 2 has corrupt data and 3 is a hole.
		path, headerOffset, _ := findPage(t, store, fragments[0])
		flipBit(t, crashed, path, headerOffset+20)
		_, headerOffset, _ = findPage(t, store, fragments[1])
		flipBit(t, crashed, path, headerOffset+20)
		flipBit(t, crashed, path, headerOffset+headerCopySize+20)
		_, _, dataOffset := findPage(t, store, fragments[2])
		flipBit(t, crashed, path, dataOffset)
		_, headerOffset, _ = findPage(t, store, fragments[3])
		file, err := crashed.OpenDataFile(path)
		require.NoError(t, err)
		require.NoError(t, file.PunchHole(headerOffset, 3*pageSize))

		recovered := openTestStore(t, crashed)
		defer recovered.Close()
		requirePresence(t, recovered, true, fragments[0], fragments[1], fragments[4], fragments[5])
		requirePresence(t, recovered, false, fragments[3])
		_, err = recovered.Verify(fragments[2].ID)
		testutil.RequireCode(t, protocol.Code_CORRUPT, err)
	})
}

// newClosedStore returns the disk of a finished workload.
func newClosedStore(t *testing.T) (*filesystem.Memory, *workload) {
	memory := filesystem.NewMemory()
	w := newWorkload()
	require.NoError(t, w.run(memory))
	return memory, w
}

func TestDamagedIndexIsRebuilt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, w := newClosedStore(t)
		indexPath := testDirectory + "/" + indexDirectory
		names, err := original.List(indexPath)
		require.NoError(t, err)
		for _, name := range append(names, "") {
			memory := original.Clone()
			require.NoError(t, memory.RemoveAll(indexPath+"/"+name))
			w.requireRecovery(t, memory, w.expectations)

			info, err := original.Stat(indexPath + "/" + name)
			require.NoError(t, err)
			for offset := int64(0); offset < info.Size(); offset += 97 {
				memory = original.Clone()
				flipBit(t, memory, indexPath+"/"+name, offset)
				// Damage that Open does not read fails the store later, and the next Open rebuilds.
				store := openTestStore(t, memory)
				for _, fragment := range w.fragments {
					_, _ = store.GetChecksum(fragment.ID)
				}
				err := errors.Join(store.Err(), store.Close())
				if err != nil {
					require.ErrorIs(t, err, ErrIndexCorrupt)
				}
				w.requireRecovery(t, memory, w.expectations)
			}
		}
	})
}

func TestMissingSegmentLosesOnlyItsFragments(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(3, 256<<10)
		writeEach(t, store, fragments...)
		path, _, _ := findPage(t, store, fragments[1])
		require.NoError(t, store.Close())
		require.NoError(t, memory.Remove(path))
		reopened := openTestStore(t, memory)
		defer reopened.Close()
		requirePresence(t, reopened, true, fragments[0], fragments[2])
		requirePresence(t, reopened, false, fragments[1])
	})
}

func TestRebuildCheckpointsLargeIndex(t *testing.T) {
	if testing.Short() {
		t.Skip("writes 70,000 fragments")
	}
	synctest.Test(t, func(t *testing.T) {
		options := newOptions(filesystem.NewMemory())
		options.SegmentBytes = 16 << 20
		store, err := Open(options)
		require.NoError(t, err)
		fragments := newFragments(70_000, 1)
		for start := 0; start < len(fragments); start += 1000 {
			require.NoError(t, errors.Join(writeAll(store, fragments[start:start+1000]...)...))
		}
		require.NoError(t, store.Delete(listIDs(fragments[69_000])))
		require.NoError(t, errors.Join(store.Close(), store.discardIndex()))
		store, err = Open(options)
		require.NoError(t, err)
		defer store.Close()
		require.EqualValues(t, 1, store.index.checkpointCount)
		require.EqualValues(t, len(fragments)-1, store.GetStats().FragmentCount)
		requirePresence(t, store, true, fragments[0], fragments[69_999])
	})
}
