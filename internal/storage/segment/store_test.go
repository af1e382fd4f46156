package segment

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestStoreOnRealFileSystem(t *testing.T) {
	options := Options{FS: filesystem.NewOS(), Directory: t.TempDir() + "/new/disk", ClusterID: testClusterID}
	store, err := Open(options)
	require.NoError(t, err)
	fragments := []Fragment{
		newFragment(1, 1), newFragment(2, 32<<10), newFragment(3, protocol.MaxFragmentBytes), newFragment(4, 70_000),
	}
	require.NoError(t, errors.Join(writeAll(store, fragments...)...))
	require.NoError(t, store.Delete(listIDs(fragments[2])))
	_, err = Open(options)
	require.ErrorContains(t, err, "another process may be using it")
	path, _, _ := findPage(t, store, fragments[0])
	require.Eventually(t, func() bool {
		var status syscall.Stat_t
		return syscall.Stat(path, &status) == nil && status.Blocks*512 < 256<<10
	}, time.Minute, 50*time.Millisecond)
	storeID := store.ID()
	require.NoError(t, store.Close())

	store, err = Open(options)
	require.NoError(t, err)
	require.Equal(t, storeID, store.ID())
	requirePresence(t, store, true, fragments[0], fragments[1], fragments[3])
	requirePresence(t, store, false, fragments[2])
	require.NoError(t, store.Close())
	testutil.RequireCode(t, protocol.Code_DISK_OFFLINE, writeAll(store, fragments[0])[0])
	testutil.RequireCode(t, protocol.Code_DISK_OFFLINE, store.Delete(listIDs(fragments[0])))
}

func TestFragmentAboveTheCommitLimitIsStored(t *testing.T) {
	memory := filesystem.NewMemory()
	store := openTestStore(t, memory)
	size := protocol.MaxRewrittenFragmentBytes
	fragments := []Fragment{newFragment(1, size), newFragment(2, size)}
	require.NoError(t, errors.Join(writeAll(store, fragments...)...))
	require.NoError(t, store.Close())
	requirePresence(t, openTestStore(t, memory), true, fragments...)
}

func TestOpenRefusesForeignDirectories(t *testing.T) {
	original := filesystem.NewMemory()
	store := openTestStore(t, original)
	writeEach(t, store, newFragment(1, 100))
	require.NoError(t, store.Close())
	formatPath := store.joinPath(formatName)
	editFormat := func(old, replacement string) func(*filesystem.Memory) error {
		return func(memory *filesystem.Memory) error {
			require.NoError(t, memory.Remove(store.joinPath(formatCopyName)))
			contents, err := filesystem.ReadFile(memory, formatPath)
			return errors.Join(
				err,
				filesystem.ReplaceFile(
					memory, formatPath, []byte(strings.Replace(string(contents), old, replacement, 1)),
				),
			)
		}
	}
	for expected, damage := range map[string]func(*filesystem.Memory) error{
		"format version 3":  editFormat(`"format_version":2`, `"format_version":3`),
		"checksum mismatch": editFormat(testClusterID+`"`, `other"`),
		"FORMAT is corrupt": editFormat(`{`, ``),
		"no FORMAT file":    func(memory *filesystem.Memory) error { return memory.Remove(formatPath) },
		"does not belong to store": func(memory *filesystem.Memory) error {
			return filesystem.ReplaceFile(memory, store.joinPath(segmentsDirectory, "0000000009-0000000000000001"), nil)
		},
	} {
		memory := original.Clone()
		require.NoError(t, damage(memory))
		_, err := Open(newOptions(memory))
		require.ErrorContains(t, err, expected)
		require.Equal(t, getSegmentBytes(original), getSegmentBytes(memory))
	}
	options := newOptions(original)
	options.ClusterID = "other"
	_, err := Open(options)
	require.ErrorContains(t, err, `belongs to cluster "cluster"`)
}

func TestWriteRefusesInvalidFragments(t *testing.T) {
	runWithStore(t, func(t *testing.T, _ *filesystem.Memory, store *Store) {
		shortTable := newFragment(1, 70_000)
		corrupt := newFragment(2, 70_000)
		shortTable.ChecksumTable = shortTable.ChecksumTable[:checksum.EntrySize]
		corrupt.Data[69_999] ^= 1
		oversized := newFragment(4, protocol.MaxRewrittenFragmentBytes+1)
		results := writeAll(store, newFragment(3, 0), oversized, shortTable, corrupt)
		for _, err := range results[:3] {
			testutil.RequireCode(t, protocol.Code_INVALID_ARGUMENT, err)
		}
		testutil.RequireCode(t, protocol.Code_CORRUPT, results[3])
		require.Zero(t, store.GetStats().FragmentCount)
	})
}

func TestFragmentIsNeverOverwritten(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		original := newFragment(1, 5000)
		conflicting := newFragment(2, 5000)
		conflicting.ID = original.ID
		requireFirstWins := func() {
			results := writeAll(store, original, conflicting, original)
			require.NoError(t, errors.Join(results[0], results[2]))
			testutil.RequireCode(t, protocol.Code_ALREADY_EXISTS, results[1])
			requirePresence(t, store, true, original)
			require.EqualValues(t, 2, store.GetStats().FragmentCount)
		}
		// The held commit makes the three writes share the next one.
		release := holdSegmentSyncs(memory)
		store.Write(newFragment(3, 1), func(error) {})
		synctest.Wait()
		time.AfterFunc(time.Second, release)
		requireFirstWins()
		require.EqualValues(t, 2, store.GetStats().CommitCount)
		time.Sleep(2 * checkpointDelay)
		synctest.Wait()
		clear(store.index.cache)
		requireFirstWins()
	})
}

func TestReadSelectsBlocks(t *testing.T) {
	runWithStore(t, func(t *testing.T, _ *filesystem.Memory, store *Store) {
		fragment := newFragment(1, 2*checksum.BlockSize+10)
		writeEach(t, store, fragment)
		for blocks, expected := range map[BlockRange][]byte{
			{Count: 1}:                 fragment.Data[:checksum.BlockSize],
			{First: 1, Count: 1 << 31}: fragment.Data[checksum.BlockSize:],
			{First: 2, Count: 1}:       fragment.Data[2*checksum.BlockSize:],
			{First: 1, Count: 1, ByteOffset: 7, ByteCount: 100}: fragment.Data[checksum.BlockSize+7:][:100],
			{First: 2, Count: 1, ByteOffset: 7, ByteCount: 100}: fragment.Data[2*checksum.BlockSize+7:],
		} {
			_, data, err := store.Read(fragment.ID, blocks)
			require.NoError(t, err)
			require.Equal(t, expected, data.Bytes)
			table, cached := store.ReadCached(fragment.ID, blocks)
			require.Equal(t, expected, cached.GetBytes())
			if blocks.ByteCount > 0 {
				require.Nil(t, table)
			} else {
				require.Equal(t, fragment.ChecksumTable, table)
			}
		}
		for _, blocks := range []BlockRange{
			{}, {First: 3, Count: 1}, {First: 1<<32 - 1, Count: 1<<32 - 1},
			{Count: 1, ByteOffset: checksum.BlockSize, ByteCount: 1},
			{Count: 3, ByteOffset: 1<<32 - 1, ByteCount: 1<<32 - 1},
		} {
			_, _, err := store.Read(fragment.ID, blocks)
			testutil.RequireCode(t, protocol.Code_INVALID_RANGE, err)
			_, cached := store.ReadCached(fragment.ID, blocks)
			require.Nil(t, cached)
		}
	})
}

func TestSmallWriteOvertakesQueuedLargeWrites(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		// This creates the segment, so the held sync is a commit's and not the directory's.
		writeEach(t, store, newFragment(1001, 100))
		release := holdSegmentSyncs(memory)
		large := newFragment(0, protocol.MaxFragmentBytes)
		completed := make(chan int, 100)
		queuedCount := 0
		for isAccepted := true; isAccepted; queuedCount++ {
			large.ID = newID(queuedCount)
			store.Write(large, func(err error) {
				if err != nil {
					testutil.RequireCode(t, protocol.Code_OVERLOADED, err)
					isAccepted = false
				} else {
					completed <- len(large.Data)
				}
			})
			synctest.Wait()
		}
		require.Equal(t, maxLargeQueueBytes/len(large.Data)+2, queuedCount)
		store.Write(newFragment(1000, 100), func(err error) {
			assert.NoError(t, err)
			completed <- 100
		})
		release()
		require.Equal(t, []int{len(large.Data), 100}, []int{<-completed, <-completed})
	})
}

func TestVerifyMarksCorruptFragment(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragment := newFragment(1, 200_000)
		writeEach(t, store, fragment, newFragment(2, 1))
		path, _, dataOffset := findPage(t, store, fragment)
		flipBit(t, memory, path, dataOffset+199_999)
		_, err := store.Verify(fragment.ID)
		testutil.RequireCode(t, protocol.Code_CORRUPT, err)
		time.Sleep(2 * checkpointDelay)

		crashed := memory.CrashClone()
		recovered := openTestStore(t, crashed)
		defer recovered.Close()
		_, err = recovered.GetChecksum(fragment.ID)
		testutil.RequireCode(t, protocol.Code_CORRUPT, err)
		flipBit(t, crashed, path, dataOffset+199_999)
		_, err = recovered.Verify(fragment.ID)
		require.NoError(t, err)
		actual, err := recovered.GetChecksum(fragment.ID)
		require.NoError(t, err)
		require.Equal(t, checksum.HashTable(fragment.ChecksumTable), actual)
	})
}

func TestUnreadableSegmentAffectsOnlyItsFragments(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(2, 256<<10)
		writeEach(t, store, fragments...)
		badPath, _, _ := findPage(t, store, fragments[0])
		memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
			if operation == filesystem.OperationRead && path == badPath {
				return syscall.EIO
			}
			return nil
		})
		_, _, err := store.Read(fragments[0].ID, allBlocks)
		testutil.RequireCode(t, protocol.Code_CORRUPT, err)
		require.Equal(t, listIDs(fragments...), listUnconfirmedIDs(t, store))
		requirePresence(t, store, true, fragments[1])
	})
}

func TestOpenSegmentsAreBounded(t *testing.T) {
	options := newOptions(filesystem.NewMemory())
	options.SegmentBytes = 1
	store, err := Open(options)
	require.NoError(t, err)
	defer store.Close()
	fragments := newFragments(maxOpenSegmentCount+50, 10)
	writeEach(t, store, fragments...)
	requirePresence(t, store, true, fragments...)
	require.Len(t, store.files.files, maxOpenSegmentCount)
}

func TestIdleStorePerformsNoIO(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		writeEach(t, store, newFragments(3, 100)...)
		require.NoError(t, store.Delete([]protocol.FragmentID{newID(1)}))
		time.Sleep(2 * compactionDelay)
		memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
			t.Errorf("unexpected %s of %s", operation, path)
			return nil
		})
		time.Sleep(24 * time.Hour)
		memory.SetFaultHook(nil)
	})
}

func TestPrefetchLocatesBlocksInTheSegmentFile(t *testing.T) {
	options := newOptions(filesystem.NewOS())
	options.Directory = t.TempDir()
	store, err := Open(options)
	require.NoError(t, err)
	defer store.Close()
	fragment := newFragment(1, 3*checksum.BlockSize+5)
	writeEach(t, store, fragment)

	// The second pass reads from the device.
	for range 2 {
		table, blocks := store.Prefetch(fragment.ID, BlockRange{First: 1, Count: 9})
		require.NotNil(t, blocks)
		require.Equal(t, fragment.ChecksumTable, table)
		data := make([]byte, blocks.Length)
		_, err = unix.Pread(blocks.Descriptor, data, blocks.Offset)
		require.NoError(t, err)
		require.Equal(t, fragment.Data[checksum.BlockSize:], data)
		require.NoError(t, unix.Fadvise(blocks.Descriptor, 0, 0, unix.FADV_DONTNEED))
		blocks.Release()
	}

	path, _, dataOffset := findPage(t, store, fragment)
	require.NoError(t, os.Truncate(path, dataOffset+int64(len(fragment.Data))-1))
	_, blocks := store.Prefetch(fragment.ID, allBlocks)
	require.Nil(t, blocks, "the file is truncated")
	_, blocks = store.Prefetch(newID(2), allBlocks)
	require.Nil(t, blocks, "the fragment is absent")
}
