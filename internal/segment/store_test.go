package segment

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/checksum"
	"github.com/curlew-genomics/cpstore/internal/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testutil"
)

const (
	testDirectory = "/disk"
	testClusterID = "cluster"
)

func newOptions(fileSystem filesystem.FS) Options {
	return Options{FS: fileSystem, Directory: testDirectory, ClusterID: testClusterID, SegmentBytes: 256 << 10}
}

func openTestStore(t require.TestingT, fileSystem filesystem.FS) *Store {
	store, err := Open(newOptions(fileSystem))
	require.NoError(t, err)
	return store
}

func newID(number int) (id protocol.FragmentID) {
	binary.BigEndian.PutUint64(id[:], uint64(number))
	return id
}

// newFragment returns a fragment whose data depends on number and size only.
func newFragment(number, size int) Fragment {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(number))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(data)
	if size > 0 {
		data[0] |= 1
	}
	return Fragment{ID: newID(number), ChecksumSeed: uint64(number), ChecksumTable: checksum.AppendTable(nil, uint64(number), data), Data: data}
}

func newFragments(count, size int) []Fragment {
	fragments := make([]Fragment, count)
	for i := range fragments {
		fragments[i] = newFragment(i, size)
	}
	return fragments
}

func listIDs(fragments ...Fragment) []protocol.FragmentID {
	ids := make([]protocol.FragmentID, len(fragments))
	for i, fragment := range fragments {
		ids[i] = fragment.ID
	}
	return ids
}

// writeAll queues the fragments together and returns their results.
func writeAll(store *Store, fragments ...Fragment) []error {
	results := make([]error, len(fragments))
	var pending sync.WaitGroup
	for i, fragment := range fragments {
		pending.Add(1)
		store.Write(fragment, func(err error) {
			results[i] = err
			pending.Done()
		})
	}
	pending.Wait()
	return results
}

// writeEach gives each fragment its own commit.
func writeEach(t require.TestingT, store *Store, fragments ...Fragment) {
	for _, fragment := range fragments {
		require.NoError(t, writeAll(store, fragment)[0])
	}
}

// requireIntactOrAbsent reports whether the fragment is present.
func requireIntactOrAbsent(t require.TestingT, store *Store, fragment Fragment) bool {
	table, data, err := store.Read(fragment.ID, allBlocks)
	if err != nil {
		testutil.RequireCode(t, protocol.Code_NOT_FOUND, err)
		return false
	}
	defer data.Release()
	require.Equal(t, fragment.ChecksumTable, table)
	require.True(t, string(fragment.Data) == string(data.Bytes), "data of fragment %s", fragment.ID)
	return true
}

func requirePresence(t require.TestingT, store *Store, expected bool, fragments ...Fragment) {
	for _, fragment := range fragments {
		require.Equal(t, expected, requireIntactOrAbsent(t, store, fragment), "presence of fragment %s", fragment.ID)
	}
}

func getSegmentBytes(memory *filesystem.Memory) int64 {
	return memory.GetAllocatedBytes(testDirectory + "/" + segmentsDirectory)
}

func flipBit(t require.TestingT, memory *filesystem.Memory, path string, offset int64) {
	file, err := memory.OpenDataFile(path)
	require.NoError(t, err)
	contents := make([]byte, 1)
	_, err = file.ReadAt(contents, offset)
	require.NoError(t, err)
	contents[0] ^= 0x10
	require.NoError(t, errors.Join(file.WriteVectorAt([][]byte{contents}, offset), file.SyncData(), file.Close()))
}

// findPage returns the path of a fragment's segment and the offsets of its header and its data.
func findPage(t require.TestingT, store *Store, fragment Fragment) (path string, headerOffset, dataOffset int64) {
	found, err := store.findFragment(fragment.ID, false)
	require.NoError(t, err)
	return store.getFilePath(segmentsDirectory, found.segmentID), getOffset(found.headerPage), getOffset(found.dataPage)
}

// holdSegmentSyncs blocks the committer's syncs until the returned function is called.
func holdSegmentSyncs(memory *filesystem.Memory) (release func()) {
	released := make(chan struct{})
	memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
		if operation == filesystem.OperationSync && strings.Contains(path, segmentsDirectory) {
			<-released
		}
		return nil
	})
	return func() { close(released) }
}

// runWithStore runs test in simulated time.
func runWithStore(t *testing.T, test func(t *testing.T, memory *filesystem.Memory, store *Store)) {
	synctest.Test(t, func(t *testing.T) {
		memory := filesystem.NewMemory()
		store := openTestStore(t, memory)
		defer func() { assert.NoError(t, store.Close()) }()
		test(t, memory, store)
	})
}

func TestStoreOnRealFileSystem(t *testing.T) {
	options := Options{FS: filesystem.NewOS(), Directory: t.TempDir() + "/new/disk", ClusterID: testClusterID}
	store, err := Open(options)
	require.NoError(t, err)
	fragments := []Fragment{newFragment(1, 1), newFragment(2, 32<<10), newFragment(3, protocol.MaxFragmentBytes), newFragment(4, 70_000)}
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

func TestOpenRefusesForeignDirectories(t *testing.T) {
	original := filesystem.NewMemory()
	store := openTestStore(t, original)
	writeEach(t, store, newFragment(1, 100))
	require.NoError(t, store.Close())
	formatPath := store.joinPath(formatName)
	editFormat := func(old, replacement string) func(*filesystem.Memory) error {
		return func(memory *filesystem.Memory) error {
			contents, err := filesystem.ReadFile(memory, formatPath)
			return errors.Join(err, filesystem.ReplaceFile(memory, formatPath, []byte(strings.Replace(string(contents), old, replacement, 1))))
		}
	}
	for expected, damage := range map[string]func(*filesystem.Memory) error{
		"format version 2":  editFormat(`"format_version":1`, `"format_version":2`),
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
		shortTable, corrupt := newFragment(1, 70_000), newFragment(2, 70_000)
		shortTable.ChecksumTable = shortTable.ChecksumTable[:checksum.EntrySize]
		corrupt.Data[69_999] ^= 1
		results := writeAll(store, newFragment(3, 0), newFragment(4, protocol.MaxFragmentBytes+1), shortTable, corrupt)
		for _, err := range results[:3] {
			testutil.RequireCode(t, protocol.Code_INVALID_ARGUMENT, err)
		}
		testutil.RequireCode(t, protocol.Code_CORRUPT, results[3])
		require.Zero(t, store.GetStats().FragmentCount)
	})
}

func TestFragmentIsNeverOverwritten(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		original, conflicting := newFragment(1, 5000), newFragment(2, 5000)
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
			{0, 1}: fragment.Data[:checksum.BlockSize], {1, 1 << 31}: fragment.Data[checksum.BlockSize:], {2, 1}: fragment.Data[2*checksum.BlockSize:],
		} {
			_, data, err := store.Read(fragment.ID, blocks)
			require.NoError(t, err)
			require.Equal(t, expected, data.Bytes)
			table, cached := store.ReadCached(fragment.ID, blocks)
			require.Equal(t, expected, cached.GetBytes())
			require.Equal(t, fragment.ChecksumTable, table)
		}
		for _, blocks := range []BlockRange{{0, 0}, {3, 1}, {1<<32 - 1, 1<<32 - 1}} {
			_, _, err := store.Read(fragment.ID, blocks)
			testutil.RequireCode(t, protocol.Code_INVALID_RANGE, err)
			_, cached := store.ReadCached(fragment.ID, blocks)
			require.Nil(t, cached)
		}
	})
}

func TestSmallWriteOvertakesQueuedLargeWrites(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		release := holdSegmentSyncs(memory)
		large, completed := newFragment(0, protocol.MaxFragmentBytes), make(chan int, 100)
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
		require.Less(t, memory.GetAllocatedBytes(testDirectory), int64(ballastBytes+8*pageSize))
	})
}

func TestSlowPunchingDefersSmallGarbage(t *testing.T) {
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

		// The checkpoint kept the delete log, so a crash forgets none of the deferred garbage.
		crashed := memory.CrashClone()
		recovered := openTestStore(t, crashed)
		defer recovered.Close()
		time.Sleep(2 * reclaimDelay)
		require.Equal(t, countLiveBytes(t, recovered), getSegmentBytes(crashed))

		time.Sleep(maxGarbageAge - 15*reclaimDelay)
		require.EqualValues(t, 2, punchCount.Load())
		require.Equal(t, countLiveBytes(t, store), getSegmentBytes(memory))
		requirePresence(t, store, true, fragments[20])
		time.Sleep(2 * checkpointDelay)
		require.Zero(t, memory.GetAllocatedBytes(store.joinPath(deletesDirectory)))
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
					// The hook runs between the read's lookup and its I/O.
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
			survivors, dead = append(survivors, newFragment(i, 2000)), append(dead, newFragment(100+i, 256<<10))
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

func TestFullDiskReadsDeletesAndRecovers(t *testing.T) {
	for name, isFilledByOthers := range map[string]bool{"reserve": false, "no free page": true} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
				fragments := newFragments(100, 64<<10)
				if isFilledByOthers {
					writeEach(t, store, fragments[:60]...)
					memory.SetCapacity(memory.GetAllocatedBytes("/") + 2*pageSize)
				} else {
					memory.SetCapacity(memory.GetAllocatedBytes("/") + minReserveBytes + 60*(68<<10))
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
		written, _, _, err := store.ListWritten(0, store.GetPosition(), 10)
		require.NoError(t, err)
		require.Equal(t, []WrittenFragment{{fragments[1].ID, newPosition(2, 0)}}, written)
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
