package segment

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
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
	return Fragment{
		ID: newID(number), ChecksumSeed: uint64(number), ChecksumTable: checksum.AppendTable(nil, uint64(number), data),
		Data: data,
	}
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

// listUnconfirmedIDs scans in small pages, and checks that no age is negative.
func listUnconfirmedIDs(t require.TestingT, store *Store) (ids []protocol.FragmentID) {
	var cursor []byte
	for {
		fragments, next, err := store.ScanUnconfirmed(cursor, 3)
		require.NoError(t, err)
		for _, fragment := range fragments {
			require.LessOrEqual(t, fragment.Since, store.GetUptime())
			ids = append(ids, fragment.ID)
		}
		if len(next) == 0 {
			return ids
		}
		cursor = next
	}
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
	runWithMemory(t, filesystem.NewMemory(), test)
}

func runWithMemory(t *testing.T, memory *filesystem.Memory, test func(*testing.T, *filesystem.Memory, *Store)) {
	synctest.Test(t, func(t *testing.T) {
		store := openTestStore(t, memory)
		defer func() { assert.NoError(t, store.Close()) }()
		test(t, memory, store)
	})
}
