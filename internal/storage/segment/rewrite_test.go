package segment

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const (
	largeBlockBytes = 64 << 10
	smallSize       = 8 << 10
	rewriteTimeout  = rewriteDelay + 2*rewriteCheckInterval
)

func newLargeBlockMemory() *filesystem.Memory {
	memory := filesystem.NewMemory()
	memory.SetBlockSize(largeBlockBytes)
	return memory
}

// waitForRewrites returns at once if the file system frees holes.
func waitForRewrites(store *Store) {
	if store.index.state.RetainsHoles {
		time.Sleep(rewriteTimeout)
	}
}

// splitFragments returns one in every interval fragments as dead.
func splitFragments(fragments []Fragment, interval int) (dead, live []Fragment) {
	for chunk := range slices.Chunk(fragments, interval) {
		dead = append(dead, chunk[0])
		live = append(live, chunk[1:]...)
	}
	return dead, live
}

func TestSmallHolesCountAsReclaimedOnlyAfterRewrite(t *testing.T) {
	runWithMemory(t, newLargeBlockMemory(), func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(100, smallSize)
		writeEach(t, store, fragments...)
		initialBytes := getSegmentBytes(memory)
		dead, live := splitFragments(fragments, 10)
		require.NoError(t, store.Confirm(listIDs(live[1:]...), store.GetUptime()+1))
		require.NoError(t, store.Delete(listIDs(dead...)))
		time.Sleep(time.Minute)
		require.Equal(t, initialBytes, getSegmentBytes(memory))
		require.Zero(t, store.GetStats().ReclaimedBytes)
		require.EqualValues(t, len(dead)*smallSize, store.GetStats().UnreclaimedBytes)
		require.Equal(t, time.Minute, store.GetRetainedAge())

		crashed := memory.CrashClone()
		recovered := openTestStore(t, crashed)
		defer recovered.Close()
		time.Sleep(rewriteTimeout - checkpointDelay)
		for rewritten, fileSystem := range map[*Store]*filesystem.Memory{store: memory, recovered: crashed} {
			require.Equal(t, countLiveBytes(t, rewritten), getSegmentBytes(fileSystem))
			require.EqualValues(t, len(dead)*smallSize, rewritten.GetStats().ReclaimedBytes)
			require.Zero(t, rewritten.GetStats().UnreclaimedBytes)
			require.Zero(t, rewritten.GetRetainedAge())
			requirePresence(t, rewritten, true, live...)
			require.Equal(t, listIDs(live[0]), listUnconfirmedIDs(t, rewritten))
		}
	})
}

func TestSteadyAbortsCopyEachFragmentOnce(t *testing.T) {
	runWithMemory(t, newLargeBlockMemory(), func(t *testing.T, memory *filesystem.Memory, store *Store) {
		const abortDelaySeconds = 300
		fragments := newFragments(2000, smallSize)
		for i, fragment := range fragments {
			writeEach(t, store, fragment)
			if i >= abortDelaySeconds && i%5 == 0 {
				require.NoError(t, store.Delete(listIDs(fragments[i-abortDelaySeconds])))
			}
			time.Sleep(time.Second)
			require.Less(t, store.GetRetainedAge(), rewriteTimeout)
		}
		time.Sleep(rewriteTimeout)
		require.Equal(t, countLiveBytes(t, store), getSegmentBytes(memory))
		require.Less(t, store.GetStats().WrittenBytes, uint64(2*len(fragments)*(smallSize+pageSize)))
	})
}

func TestRewritesMergeSmallSegments(t *testing.T) {
	runWithMemory(t, newLargeBlockMemory(), func(t *testing.T, _ *filesystem.Memory, store *Store) {
		dead, live := splitFragments(newFragments(200, 1), 2)
		for i := range dead {
			writeEach(t, store, dead[i], live[i])
			require.NoError(t, store.Delete(listIDs(dead[i])))
			time.Sleep(rewriteTimeout)
		}
		segmentIDs, err := store.listFiles(segmentsDirectory)
		require.NoError(t, err)
		require.Less(t, len(segmentIDs), 2*mergeCount)
		requirePresence(t, store, true, live...)
	})
}

func TestRewriteFreesSpaceOnFullDisk(t *testing.T) {
	memory := newLargeBlockMemory()
	memory.SetCapacity(minReserveBytes + 2<<20)
	runWithMemory(t, memory, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		var fragments []Fragment
		for store.GetStats().FreeBytes >= smallSize+pageSize {
			fragments = append(fragments, newFragment(len(fragments), smallSize))
			writeEach(t, store, fragments[len(fragments)-1])
			synctest.Wait() // A summary takes space too.
		}
		refused := newFragment(len(fragments), smallSize)
		testutil.RequireCode(t, protocol.Code_DISK_FULL, writeAll(store, refused)[0])
		dead, live := splitFragments(fragments, 10)
		require.NoError(t, store.Delete(listIDs(dead...)))
		time.Sleep(2 * rewriteCheckInterval)
		writeEach(t, store, refused)
		time.Sleep(rewriteTimeout)
		require.Equal(t, countLiveBytes(t, store), getSegmentBytes(memory))
		requirePresence(t, store, true, live...)
	})
}

func TestRewriteHandlesLostHeaderAndCorruptFragment(t *testing.T) {
	runWithMemory(t, newLargeBlockMemory(), func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(3, smallSize)
		writeEach(t, store, fragments...)
		path, headerOffset, _ := findPage(t, store, fragments[0])
		flipBit(t, memory, path, headerOffset)
		flipBit(t, memory, path, headerOffset+headerCopySize)
		_, _, dataOffset := findPage(t, store, fragments[1])
		flipBit(t, memory, path, dataOffset)
		require.NoError(t, store.Delete(listIDs(fragments[2])))
		time.Sleep(rewriteTimeout)
		require.Zero(t, store.GetStats().ReclaimedBytes)

		// Repair replaces the corrupt fragment.
		require.NoError(t, store.Delete(listIDs(fragments[1])))
		time.Sleep(2 * reclaimDelay)
		require.EqualValues(t, smallSize+pageSize, getSegmentBytes(memory))
		requirePresence(t, store, true, fragments[0])
	})
}

func TestHolesOfEarlierReleaseAreRewritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The block size changes after the probe, so this store takes each hole for freed space.
		memory := filesystem.NewMemory()
		store := openTestStore(t, memory)
		memory.SetBlockSize(largeBlockBytes)
		fragments := newFragments(32, 28<<10)
		writeEach(t, store, fragments...)
		dead, _ := splitFragments(fragments, 2)
		err := store.Delete(listIDs(dead...))
		time.Sleep(3 * checkpointDelay)
		require.NoError(t, errors.Join(err, store.Close()))

		store = openTestStore(t, memory)
		defer store.Close()
		require.Greater(t, getSegmentBytes(memory), countLiveBytes(t, store))
		time.Sleep(rewriteTimeout)
		require.Equal(t, countLiveBytes(t, store), getSegmentBytes(memory))
	})
}
