package segment

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// visitSectors visits each page of the files at or below path, except for the reserve file's.
func visitSectors(t *testing.T, memory *filesystem.Memory, path string, visit func(path string, offset int64)) {
	info, err := memory.Stat(path)
	require.NoError(t, err)
	for offset := int64(0); (offset < info.Size()) && (info.Name() != reserveName); offset += pageSize {
		visit(path, offset)
	}
	names, err := memory.List(path)
	require.NoError(t, err)
	for _, name := range names {
		visitSectors(t, memory, path+"/"+name, visit)
	}
}

// openAndScan opens a store, again if a scan finds its index damaged, as its server would.
func openAndScan(t *testing.T, memory *filesystem.Memory) *Store {
	store := openTestStore(t, memory)
	_, _, err := store.ScanFragments(nil, 1<<20)
	if err == nil {
		return store
	}
	require.ErrorIs(t, errors.Join(store.Err(), store.Close()), ErrIndexCorrupt)
	return openTestStore(t, memory)
}

func TestBadSectorCostsOnlyItsOwnFragment(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(30, 100)
		// One commit has two groups.
		release := holdSegmentSyncs(memory)
		time.AfterFunc(time.Second, release)
		require.NoError(t, errors.Join(writeAll(store, fragments[:26]...)...))
		time.Sleep(2 * checkpointDelay)
		writeEach(t, store, newFragment(1000, 100))
		writeEach(t, store, fragments[26:]...)
		require.NoError(t, store.Delete([]protocol.FragmentID{newID(1000)}))
		time.Sleep(reclaimDelay / 2)
		crashed := memory.Clone()
		require.NoError(t, store.Close())
		for _, original := range []*filesystem.Memory{memory, crashed} {
			requireRecovery := func(damagedPath string, offset int64) {
				damaged := original.Clone()
				require.NoError(t, damaged.DamageSector(damagedPath, offset))
				recovered := openAndScan(t, damaged)
				defer recovered.Close()
				for index, fragment := range fragments {
					found, isKnown := store.index.getFromMemory(fragment.ID)
					require.True(t, isKnown)
					isInSegment := store.getFilePath(segmentsDirectory, found.segmentID) == damagedPath
					// The last header before a crash is in one sector only.
					isLastHeader := (original == crashed) && (index == 29) && (offset == getOffset(found.headerPage))
					isLost := isInSegment && (isLastHeader || (offset == getOffset(found.dataPage)))
					_, err := recovered.Verify(fragment.ID)
					require.Equal(t, isLost, err != nil, "fragment %d, %s at %d: %v", index, damagedPath, offset, err)
				}
			}
			visitSectors(t, original, testDirectory, requireRecovery)
			require.NoError(t, original.RemoveAll(store.joinPath(indexDirectory)))
			visitSectors(t, original, testDirectory, requireRecovery)
		}
	})
}

func TestUnreadableDeviceFailsOpenAndLosesNothing(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(5, 100)
		writeEach(t, store, fragments...)
		crashed := memory.CrashClone()
		var hasFailed atomic.Bool
		crashed.SetFaultHook(func(operation filesystem.Operation, path string) error {
			isFailing := hasFailed.Load() || strings.Contains(path, segmentsDirectory)
			if (operation == filesystem.OperationRead) && isFailing {
				hasFailed.Store(true)
				return syscall.EIO
			}
			return nil
		})
		_, err := Open(newOptions(crashed))
		require.ErrorIs(t, err, syscall.EIO)
		recovered := openTestStore(t, crashed.Clone())
		defer recovered.Close()
		requirePresence(t, recovered, true, fragments...)
	})
}

func TestVerifyReadsTheDevice(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragment := newFragment(1, 100)
		writeEach(t, store, fragment)
		path, _, dataOffset := findPage(t, store, fragment)
		flipBit(t, memory, path, dataOffset)
		file, err := memory.OpenDataFile(path)
		require.NoError(t, err)
		require.NoError(t, file.WriteVectorAt([][]byte{fragment.Data}, dataOffset))
		require.Error(t, memory.FailWriteback(filesystem.OperationSync, path))

		requirePresence(t, store, true, fragment)
		_, err = store.Verify(fragment.ID)
		testutil.RequireCode(t, protocol.Code_CORRUPT, err)
	})
}

// Each run fails two consecutive reads of a segment: that of a range, and that of the range's first page.
func TestTransientReadErrorDuringRecoveryDestroysNoFragment(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(6, 100)
		writeEach(t, store, fragments[:2]...)
		time.AfterFunc(time.Second, holdSegmentSyncs(memory))
		require.NoError(t, errors.Join(writeAll(store, fragments[2:]...)...))
		crashed := memory.CrashClone()
		withoutIndex := crashed.Clone()
		require.NoError(t, withoutIndex.RemoveAll(store.joinPath(indexDirectory)))
		for _, original := range []*filesystem.Memory{crashed, withoutIndex} {
			for failedIndex, hasFailed := int64(1), true; hasFailed; failedIndex++ {
				failing := original.Clone()
				var readCount atomic.Int64
				failing.SetFaultHook(func(operation filesystem.Operation, path string) error {
					if (operation != filesystem.OperationRead) || !strings.Contains(path, segmentsDirectory+"/") {
						return nil
					}
					index := readCount.Add(1)
					if (index == failedIndex) || (index == failedIndex+1) {
						return syscall.EIO
					}
					return nil
				})
				recovered := openTestStore(t, failing)
				failing.SetFaultHook(nil)
				hasFailed = readCount.Load() >= failedIndex
				time.Sleep(2 * summaryScanDelay)
				var missing []Fragment
				for _, fragment := range fragments {
					_, err := recovered.Verify(fragment.ID)
					if err != nil {
						missing = append(missing, fragment)
						continue
					}
					require.NoError(t, recovered.Delete(listIDs(fragment)))
				}
				time.Sleep(2 * compactionDelay)
				require.NoError(t, recovered.Close())

				reopened := openTestStore(t, failing)
				defer reopened.Close()
				requirePresence(t, reopened, true, missing...)
				require.EqualValues(t, len(missing), reopened.GetStats().FragmentCount)
			}
		}
	})
}

func TestPermanentBadSectorCausesNoRebuild(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(2, 100)
		writeEach(t, store, fragments...)
		path, _, dataOffset := findPage(t, store, fragments[1])
		damaged := memory.CrashClone()
		require.NoError(t, damaged.DamageSector(path, dataOffset))
		require.NoError(t, openTestStore(t, damaged).Close())

		options := newOptions(damaged)
		options.OnRebuildProgress = func(*Store, int, int) error { return errors.New("unexpected rebuild") }
		reopened, err := Open(options)
		require.NoError(t, err)
		defer reopened.Close()
		require.Len(t, reopened.index.state.UnreadablePages, 1)
		requirePresence(t, reopened, true, fragments[0])
	})
}

// largeBlockFS simulates blocks of several pages. The caller damages each page of a block, because a buffered read
// fails for all of them. A direct read fails only at badOffset.
type largeBlockFS struct {
	*filesystem.Memory
	intact    *filesystem.Memory
	path      string
	badOffset int64
}

func (f largeBlockFS) ReadUncachedAt(path string, data []byte, offset int64) error {
	if (path == f.path) && ((f.badOffset < offset) || (f.badOffset >= offset+int64(len(data)))) {
		return f.intact.ReadUncachedAt(path, data, offset)
	}
	return f.Memory.ReadUncachedAt(path, data, offset)
}

func TestPermanentBadSectorInLargeBlockCausesNoRebuild(t *testing.T) {
	const blockPageCount = 4
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(2, blockPageCount*pageSize)
		writeEach(t, store, fragments...)
		path, _, dataOffset := findPage(t, store, fragments[1])
		damaged := memory.CrashClone()
		options := newOptions(damaged)
		options.FS = largeBlockFS{Memory: damaged, intact: damaged.Clone(), path: path, badOffset: dataOffset}
		for pageIndex := range int64(blockPageCount) {
			require.NoError(t, damaged.DamageSector(path, dataOffset+pageIndex*pageSize))
		}
		require.NoError(t, openTestStore(t, damaged).Close())

		options.OnRebuildProgress = func(*Store, int, int) error { return errors.New("unexpected rebuild") }
		reopened, err := Open(options)
		require.NoError(t, err)
		defer reopened.Close()
		require.Len(t, reopened.index.state.UnreadablePages, blockPageCount)
		requirePresence(t, reopened, true, fragments[0])
	})
}
