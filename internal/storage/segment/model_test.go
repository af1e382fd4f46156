package segment

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// storeModel compares a store with a map from fragment number to size.
type storeModel struct {
	memory *filesystem.Memory
	store  *Store
	sizes  map[int]int
	// isConfirmed holds the fragments that were confirmed since their write. It is false if either state is valid,
	// because a crash may undo a Confirm or an Unconfirm.
	isConfirmed map[protocol.FragmentID]bool
}

var (
	numbersGenerator = rapid.SliceOfN(rapid.IntRange(0, 15), 1, 8)
	// One generator draws from one lane, so the order of writes is the order of commits.
	sizeGenerator = rapid.SampledFrom([]int{1, pageSize, pageSize + 1, 32 << 10, 200_000})
)

func (m *storeModel) write(t *rapid.T) {
	var fragments []Fragment
	var isConflict []bool
	for _, number := range numbersGenerator.Draw(t, "numbers") {
		size := sizeGenerator.Draw(t, "size")
		if m.sizes[number] == 0 {
			m.sizes[number] = size
		}
		fragments = append(fragments, newFragment(number, size))
		isConflict = append(isConflict, m.sizes[number] != size)
	}
	for i, err := range writeAll(m.store, fragments...) {
		if isConflict[i] {
			testutil.RequireCode(t, protocol.Code_ALREADY_EXISTS, err)
		} else {
			require.NoError(t, err)
		}
	}
}

func (m *storeModel) delete(t *rapid.T) {
	var ids []protocol.FragmentID
	for _, number := range numbersGenerator.Draw(t, "numbers") {
		ids = append(ids, newID(number))
		delete(m.sizes, number)
		delete(m.isConfirmed, newID(number))
	}
	require.NoError(t, m.store.Delete(ids))
}

func (m *storeModel) confirmFragments(t *rapid.T) {
	for _, number := range numbersGenerator.Draw(t, "numbers") {
		require.NoError(t, m.store.Confirm([]protocol.FragmentID{newID(number)}, m.store.GetUptime()+1))
		if m.sizes[number] != 0 {
			m.isConfirmed[newID(number)] = true
		}
	}
}

func (m *storeModel) unconfirmFragments(t *rapid.T) {
	for _, number := range numbersGenerator.Draw(t, "numbers") {
		require.NoError(t, m.store.Unconfirm([]protocol.FragmentID{newID(number)}))
		_, wasConfirmed := m.isConfirmed[newID(number)]
		if wasConfirmed {
			require.Contains(t, listUnconfirmedIDs(t, m.store), newID(number))
			m.isConfirmed[newID(number)] = false
		}
	}
}

func (m *storeModel) checkUnconfirmed(t *rapid.T, presentIDs []protocol.FragmentID) {
	unconfirmedIDs := listUnconfirmedIDs(t, m.store)
	require.Subset(t, presentIDs, unconfirmedIDs)
	for _, id := range presentIDs {
		isConfirmed, wasConfirmed := m.isConfirmed[id]
		if isConfirmed {
			require.NotContains(t, unconfirmedIDs, id)
		} else if !wasConfirmed {
			require.Contains(t, unconfirmedIDs, id)
		}
	}
}

func (m *storeModel) wait(t *rapid.T) {
	time.Sleep(
		rapid.SampledFrom([]time.Duration{
			2 * reclaimDelay, 2 * checkpointDelay, 3 * compactionDelay,
		}).Draw(t, "duration") + time.Millisecond,
	)
	waitForRewrites(m.store)
	require.Equal(t, countLiveBytes(t, m.store), getSegmentBytes(m.memory))
}

func (m *storeModel) restart(t *rapid.T) {
	crashed := m.memory.PartialCrashClone(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), 0.5)
	require.NoError(t, m.store.Close())
	if rapid.Bool().Draw(t, "is crash") {
		m.memory = crashed
	}
	if rapid.Bool().Draw(t, "is index lost") {
		require.NoError(t, m.memory.RemoveAll(m.store.index.getDatabase().location.joinPath(indexDirectory)))
	}
	indexParent := rapid.SampledFrom([]string{"", flashDirectory}).Draw(t, "index parent")
	m.store = openWithIndexParent(t, m.memory, indexParent)
	for id := range m.isConfirmed {
		m.isConfirmed[id] = false
	}
}

func (m *storeModel) check(t *rapid.T) {
	var expectedIDs, scannedIDs []protocol.FragmentID
	var expectedBytes uint64
	for _, number := range slices.Sorted(maps.Keys(m.sizes)) {
		requirePresence(t, m.store, true, newFragment(number, m.sizes[number]))
		expectedIDs = append(expectedIDs, newID(number))
		expectedBytes += uint64(m.sizes[number])
	}
	for cursor, isFirst := []byte(nil), true; isFirst || len(cursor) > 0; isFirst = false {
		ids, next, err := m.store.ScanFragments(cursor, 3)
		require.NoError(t, err)
		scannedIDs = append(scannedIDs, ids...)
		cursor = next
	}
	require.Equal(t, expectedIDs, scannedIDs)
	m.checkUnconfirmed(t, expectedIDs)
	require.Equal(t, expectedBytes, m.store.GetStats().StoredBytes)
}

func TestStoreMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			model := &storeModel{memory: filesystem.NewMemory(), sizes: map[int]int{}}
			model.isConfirmed = map[protocol.FragmentID]bool{}
			model.memory.SetBlockSize(rapid.SampledFrom([]int64{pageSize, largeBlockBytes}).Draw(t, "block size"))
			model.store = openTestStore(t, model.memory)
			defer func() { _ = model.store.Close() }()
			t.Repeat(map[string]func(*rapid.T){
				"write": model.write, "delete": model.delete, "wait": model.wait, "restart": model.restart,
				"confirm": model.confirmFragments, "unconfirm": model.unconfirmFragments, "": model.check,
			})
		})
	})
}

func TestConcurrentOperationsKeepFragmentsIntact(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(32, 9000)
		var workers sync.WaitGroup
		for workerIndex := range uint64(8) {
			workers.Go(func() {
				random := rand.New(rand.NewPCG(workerIndex, 0))
				for range 1500 {
					fragment := fragments[random.IntN(len(fragments))]
					switch random.IntN(20) {
					case 0:
						time.Sleep(time.Duration(random.IntN(120)) * time.Second)
					case 1, 2, 3:
						assert.NoError(t, errors.Join(writeAll(store, fragment, fragment)...))
					case 4, 5, 6:
						assert.NoError(t, store.Delete(listIDs(fragment)))
					case 7, 8, 9:
						_, data := store.ReadCached(fragment.ID, allBlocks)
						if data != nil {
							assert.Equal(t, fragment.Data, data.Bytes)
						}
					default:
						requireIntactOrAbsent(t, store, fragment)
					}
				}
			})
		}
		workers.Wait()
		require.NoError(t, store.Close())
		reopened := openTestStore(t, memory)
		defer reopened.Close()
		time.Sleep(2 * reclaimDelay)
		require.Equal(t, countLiveBytes(t, reopened), getSegmentBytes(memory))
	})
}
