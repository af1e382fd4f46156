package segment

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

const flashDirectory, otherFlashDirectory = "/flash", "/other-flash"

// listTestParents makes indexParent the only external directory that accepts an index.
func listTestParents(fileSystem filesystem.FS, indexParent string) (parents []IndexParent) {
	for _, directory := range []string{flashDirectory, otherFlashDirectory} {
		parent := IndexParent{FS: fileSystem, Directory: directory, FreeBytes: 1 << 30}
		parent.MustEvacuate = directory != indexParent
		parents = append(parents, parent)
	}
	return parents
}

func openWithIndexParent(t require.TestingT, memory *filesystem.Memory, indexParent string) *Store {
	options := newOptions(memory)
	options.ListIndexParents = func() []IndexParent { return listTestParents(memory, indexParent) }
	store, err := Open(options)
	require.NoError(t, err)
	return store
}

// writeAndClose also marks the index, so that wasIndexKept can tell it from a rebuilt one.
func writeAndClose(t *testing.T, memory *filesystem.Memory, indexParent string, fragments ...Fragment) {
	store := openWithIndexParent(t, memory, indexParent)
	writeEach(t, store, fragments...)
	store.UpdateProgress(func(progress *Progress) { progress.ScrubStartUnixMs = 1 })
	require.NoError(t, store.Close())
}

func wasIndexKept(store *Store) bool { return store.GetProgress().ScrubStartUnixMs == 1 }

func requireExactly(t *testing.T, store *Store, fragments ...Fragment) {
	requirePresence(t, store, true, fragments...)
	require.EqualValues(t, len(fragments), store.GetStats().FragmentCount)
}

func TestIndexMovesWithoutRebuildDespiteCrashAtEveryStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := filesystem.NewMemory()
		fragments := newFragments(5, 100_000)
		writeAndClose(t, memory, "", fragments...)
		random := rand.New(rand.NewPCG(1, 2))
		previousParent := ""
		for _, indexParent := range []string{flashDirectory, otherFlashDirectory, ""} {
			crashes := make(chan *filesystem.Memory, 10_000)
			var mutex sync.Mutex
			memory.SetFaultHook(func(operation filesystem.Operation, _ string) error {
				mutex.Lock()
				defer mutex.Unlock()
				if operation != filesystem.OperationRead {
					crashes <- memory.PartialCrashClone(random, 0.5)
					crashes <- memory.Clone()
				}
				return nil
			})
			moving := openWithIndexParent(t, memory, indexParent)
			moving.StartIndexMove()
			synctest.Wait()
			require.NoError(t, moving.Close())
			memory.SetFaultHook(nil)
			close(crashes)
			require.Equal(t, indexParent == "", memory.GetAllocatedBytes(testDirectory+"/"+indexDirectory) > 0)
			require.Equal(t, indexParent == flashDirectory, memory.GetAllocatedBytes(flashDirectory) > 0)
			for crashed := range crashes {
				for _, nextParent := range []string{previousParent, indexParent} {
					store := openWithIndexParent(t, crashed.Clone(), nextParent)
					require.True(t, wasIndexKept(store))
					requireExactly(t, store, fragments...)
					require.NoError(t, store.Close())
				}
			}
			previousParent = indexParent
		}
	})
}

func TestExternalIndexOfAnotherHistoryIsRebuilt(t *testing.T) {
	fragments := newFragments(3, 1000)
	for directory, expected := range map[string][]Fragment{flashDirectory: fragments, testDirectory: fragments[:1]} {
		synctest.Test(t, func(t *testing.T) {
			memory := filesystem.NewMemory()
			store := openWithIndexParent(t, memory, flashDirectory)
			store.UpdateProgress(func(progress *Progress) { progress.ScrubStartUnixMs = 1 })
			var copies []*filesystem.Memory
			for _, fragment := range fragments {
				writeEach(t, store, fragment)
				time.Sleep(2 * checkpointDelay)
				copies = append(copies, memory.Clone())
			}
			require.NoError(t, store.Close())
			// Only one of the two devices is restored from its oldest copy.
			require.NoError(t, memory.RemoveAll(directory))
			_, err := vfs.Clone(copies[0], memory, directory, directory)
			require.NoError(t, err)
			store = openWithIndexParent(t, memory, flashDirectory)
			defer store.Close()
			requireExactly(t, store, expected...)
			require.False(t, wasIndexKept(store))
		})
	}
}

func TestIndexLeavesAnUnwritableDeviceWithoutRebuild(t *testing.T) {
	for _, failing := range []filesystem.Operation{
		filesystem.OperationCreate, filesystem.OperationWrite, filesystem.OperationSync,
	} {
		synctest.Test(t, func(t *testing.T) {
			memory := filesystem.NewMemory()
			fragments := newFragments(3, 1000)
			writeAndClose(t, memory, flashDirectory, fragments[0])
			store := openWithIndexParent(t, memory, flashDirectory)
			memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
				if operation == failing && strings.HasPrefix(path, flashDirectory) {
					return syscall.EIO
				}
				return nil
			})
			writeEach(t, store, fragments[1])
			time.Sleep(2 * checkpointDelay)
			require.NoError(t, store.Err())
			require.Equal(t, testDirectory, store.GetIndexParent())
			require.NoError(t, store.Close())

			store = openWithIndexParent(t, memory, flashDirectory)
			require.NoError(t, store.Delete(listIDs(fragments[0])))
			writeEach(t, store, fragments[2])
			require.NoError(t, store.Close())

			// The device returns with its old index.
			memory.SetFaultHook(nil)
			store = openWithIndexParent(t, memory, flashDirectory)
			defer store.Close()
			time.Sleep(2 * checkpointDelay)
			require.True(t, wasIndexKept(store))
			requireExactly(t, store, fragments[1:]...)
			_, err := memory.Stat(store.joinPath(indexDirectory))
			require.ErrorIs(t, err, fs.ErrNotExist)
		})
	}
}

// v0.1.0 ignores the link, and its rebuild can reuse a segment number below the external index's position.
func TestExternalIndexThatSkipsASegmentIsRebuilt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkPath = testDirectory + "/" + indexLinkName
		memory := filesystem.NewMemory()
		fragments := newFragments(2, 1000)
		writeAndClose(t, memory, flashDirectory, fragments[0])
		for range 2 {
			writeAndClose(t, memory, flashDirectory)
		}
		require.NoError(t, memory.Rename(linkPath, "/ignored"))
		writeAndClose(t, memory, "", fragments[1])
		require.NoError(t, memory.Rename("/ignored", linkPath))
		require.NoError(t, memory.RemoveAll(testDirectory+"/"+indexDirectory))

		store := openWithIndexParent(t, memory, flashDirectory)
		defer store.Close()
		requireExactly(t, store, fragments...)
	})
}

func TestCopyOfAStoreDoesNotShareItsExternalIndex(t *testing.T) {
	for _, isOriginalOpen := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			memory := filesystem.NewMemory()
			fragments := newFragments(3, 1000)
			writeAndClose(t, memory, flashDirectory, fragments[0])
			original := openWithIndexParent(t, memory, flashDirectory)
			if !isOriginalOpen {
				require.NoError(t, original.Close())
			}
			options := original.options
			options.FS = memory
			options.Directory = "/copy"
			_, err := vfs.Clone(memory, memory, testDirectory, options.Directory)
			require.NoError(t, err)
			copied, err := Open(options)
			require.NoError(t, err)
			writeEach(t, copied, fragments[1])
			requireExactly(t, copied, fragments[:2]...)
			require.NoError(t, errors.Join(copied.Close(), original.Close()))

			original = openWithIndexParent(t, memory, flashDirectory)
			defer original.Close()
			writeEach(t, original, fragments[2])
			requireExactly(t, original, fragments[0], fragments[2])
		})
	}
}

func TestFullDiskKeepsItsIndexInMemoryUntilThereIsSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := filesystem.NewMemory()
		fragments := newFragments(20, 200_000)
		writeAndClose(t, memory, flashDirectory, fragments...)
		require.NoError(t, errors.Join(memory.RemoveAll(flashDirectory), memory.Remove(testDirectory+"/"+reserveName)))
		memory.SetCapacity(memory.GetAllocatedBytes("/"))
		store := openWithIndexParent(t, memory, "")
		defer store.Close()
		require.Equal(t, memoryDirectory, store.GetIndexParent())
		requireExactly(t, store, fragments...)
		require.NoError(t, store.Delete(listIDs(fragments[1:]...)))
		time.Sleep(locationRetryDelay)
		store.StartIndexMove()
		synctest.Wait()
		require.Equal(t, testDirectory, store.GetIndexParent())
		requireExactly(t, store, fragments[0])
	})
}

// Simulated time would not advance during a move, so this test uses real time.
func TestIndexMovesUnderLoad(t *testing.T) {
	memory := filesystem.NewMemory()
	var indexParent atomic.Value
	indexParent.Store(testDirectory)
	options := newOptions(memory)
	options.ListIndexParents = func() []IndexParent { return listTestParents(memory, indexParent.Load().(string)) }
	store, err := Open(options)
	require.NoError(t, err)
	defer store.Close()
	var live []Fragment
	for moveIndex := range 12 {
		target := []string{flashDirectory, otherFlashDirectory, testDirectory}[moveIndex%3]
		indexParent.Store(target)
		for store.GetIndexParent() != target {
			store.StartIndexMove()
			kept := newFragment(2*len(live), 10)
			deleted := newFragment(2*len(live)+1, 10)
			writeEach(t, store, kept, deleted)
			require.NoError(t, store.Delete(listIDs(deleted)))
			live = append(live, kept)
			ids, _, err := store.ScanFragments(nil, 1<<20)
			require.NoError(t, err)
			require.Equal(t, listIDs(live...), ids)
		}
	}
	recovered := openWithIndexParent(t, memory.CrashClone(), "")
	defer recovered.Close()
	requireExactly(t, recovered, live...)
}

func TestIndexCleanupSparesDiskThatReplacesItsOwn(t *testing.T) {
	memory := filesystem.NewMemory()
	indexPath := memory.PathJoin(flashDirectory, formatIndexName(1))
	require.NoError(t, filesystem.CreateDirectory(memory, indexPath))
	err := RemoveAbandonedIndexes(IndexParent{FS: memory, Directory: flashDirectory}, func(uint64) bool {
		require.NoError(t, memory.Rename(flashDirectory, otherFlashDirectory))
		require.NoError(t, filesystem.CreateDirectory(memory, indexPath))
		return true
	})
	require.ErrorIs(t, err, filesystem.ErrReplaced)
	_, err = memory.Stat(indexPath)
	require.NoError(t, err)
}
