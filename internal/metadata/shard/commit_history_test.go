package shard

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// readHistory returns the versions from firstIndex on by key, in pages of one entry, and the number of keys it read.
func (r *replica) readHistory(class KeyClass, firstIndex uint64) (versions map[string]uint64, keyCount int) {
	versions = map[string]uint64{}
	for firstIndex <= r.index {
		entryCount := 0
		nextIndex, err := r.shard.ReadHistory(r.db, HistoryQuery{
			BucketID: testBucketID, Class: class, FirstIndex: firstIndex, EndIndex: r.index + 1,
			BeginEntry: func() bool { entryCount++; return entryCount == 1 },
			MatchesKey: func([]byte) bool { keyCount++; return true },
			AddVersion: func(key string, object *protocol.Object) {
				require.NotContains(r.t, versions, key)
				versions[key] = object.Version
			},
		})
		require.NoError(r.t, err)
		require.Greater(r.t, nextIndex, firstIndex)
		firstIndex = nextIndex
	}
	return versions, keyCount
}

func (r *replica) readHistoryBounds(class KeyClass) HistoryBounds {
	bounds, err := r.shard.ReadHistoryBounds(r.db, testBucketID, class)
	require.NoError(r.t, err)
	return bounds
}

// scanWatchedKeys returns the versions of class from firstIndex on by key, and the number of rows it read.
func (r *replica) scanWatchedKeys(class KeyClass, firstIndex uint64) (versions map[string]uint64, rowCount int) {
	iterator, err := r.shard.NewWatchIterator(r.db, testBucketID, class, "")
	require.NoError(r.t, err)
	versions = map[string]uint64{}
	for hasKey := iterator.SeekGE(nil); hasKey; hasKey = iterator.Next() {
		rowCount++
		object := iterator.FindObject(firstIndex, math.MaxUint64)
		if object != nil {
			versions[string(iterator.Key())] = object.Version
		}
	}
	require.NoError(r.t, iterator.Close())
	return selectVersions(versions, class, 0), rowCount
}

func selectVersions(versions map[string]uint64, class KeyClass, firstIndex uint64) map[string]uint64 {
	selected := maps.Clone(versions)
	maps.DeleteFunc(selected, func(key string, version uint64) bool {
		return (version < firstIndex) || ((class == ManifestKeys) && !strings.HasSuffix(key, "manifest.json"))
	})
	return selected
}

// requireWatchSources compares every source of a watcher at position with the current versions.
func (r *replica) requireWatchSources(current map[string]uint64, position uint64) {
	for class := range keyClassCount {
		scanned, _ := r.scanWatchedKeys(class, position)
		require.Equal(r.t, selectVersions(current, class, position), scanned)
		bounds := r.readHistoryBounds(class)
		firstIndex := max(position, bounds.FirstIndex)
		recorded, _ := r.readHistory(class, firstIndex)
		require.Equal(r.t, selectVersions(current, class, firstIndex), recorded)
		require.Empty(r.t, selectVersions(current, class, max(bounds.FirstIndex, bounds.EndIndex)))
	}
}

// applyToKeys commits or deletes keys in one entry, and updates current.
func (r *replica) applyToKeys(current map[string]uint64, isDelete bool, keys ...string) {
	keys = slices.Compact(slices.Sorted(slices.Values(keys)))
	command := r.newInlinePack(keys...)
	for _, member := range command.GetCommitPack().Members {
		member.Object.Checksum = []byte("sum")
	}
	if isDelete {
		command = r.newDeleteBatch(keys...)
	}
	r.requireSuccess(command)
	for _, key := range keys {
		current[key] = r.index
		if isDelete {
			delete(current, key)
		}
	}
}

// makeKeys returns count keys from format, which has one index.
func makeKeys(format string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf(format, index))
	}
	return keys
}

func TestWatchSourcesAgreeWithCurrentVersionsAcrossTheUpgrade(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newReplicaAtRevision(t, protocol.Revision4)
		current := map[string]uint64{}
		drawKeys := func() []string {
			return rapid.SliceOfN(rapid.StringMatching(`[ab/]{1,2}(manifest\.json)?`), 1, 10).Draw(t, "keys")
		}
		t.Repeat(map[string]func(*rapid.T){
			"commit": func(*rapid.T) { r.applyToKeys(current, false, drawKeys()...) },
			"delete": func(*rapid.T) { r.applyToKeys(current, true, drawKeys()...) },
			"delete all": func(*rapid.T) {
				r.applyToKeys(current, true, append(slices.Collect(maps.Keys(current)), "a")...)
			},
			// A leader with an earlier map may still propose Revision4.
			"set revision": func(t *rapid.T) { r.revision = protocol.Revision4 + rapid.Uint32Max(1).Draw(t, "step") },
			"tick":         func(*rapid.T) { r.applyTick(100) },
			"reload":       func(*rapid.T) { r.reload() },
			"": func(t *rapid.T) {
				r.requireWatchSources(current, rapid.Uint64Range(1, r.index).Draw(t, "position"))
			},
		})
	})
}

func TestCommitHistoryKeepsOneToTwoGenerations(t *testing.T) {
	const packKeyCount = 300
	r := newReplica(t)
	current := map[string]uint64{}
	r.applyToKeys(current, false, "run/manifest.json")
	keys := makeKeys("%03d"+strings.Repeat("k", 900), packKeyCount)
	for packCount := 1; packCount <= 14; packCount++ {
		r.applyToKeys(current, false, keys...)
		r.reload()
		_, keyCount := r.readHistory(AllKeys, max(r.readHistoryBounds(AllKeys).FirstIndex, 1))
		require.GreaterOrEqual(t, keyCount, min(packCount, 4)*packKeyCount)
		require.LessOrEqual(t, r.countRows(tableCommits), 2+2*4)
		r.requireWatchSources(current, 1)
	}
	require.Positive(t, r.readHistoryBounds(AllKeys).FirstIndex)
	require.Zero(t, r.readHistoryBounds(ManifestKeys).FirstIndex, "files evict no manifest")
	nextIndex, err := r.shard.ReadHistory(r.db, HistoryQuery{BucketID: testBucketID, FirstIndex: 2, EndIndex: r.index})
	require.NoError(t, err)
	require.EqualValues(t, 2, nextIndex, "a position before the history does not advance")

	r.applyToKeys(current, true, append(keys, "run/manifest.json")...)
	r.requireNoLeak()
}

func (r *replica) countRows(table table) (rowCount int) {
	source := reader{source: r.db}
	for range source.scanPrefix(r.shard.keyPrefix.makeKey(table)) {
		rowCount++
	}
	require.NoError(r.t, source.err)
	return rowCount
}

func TestTicksIndexTheManifestsOfAnEarlierRevision(t *testing.T) {
	const runCount = 9
	r := newReplicaAtRevision(t, protocol.Revision4)
	current := map[string]uint64{}
	for run := range runCount {
		keys := makeKeys(fmt.Sprint(run, "/%d"), 1000)
		r.applyToKeys(current, false, append(keys, fmt.Sprint(run, "/manifest.json"))...)
	}
	r.applyTick(0)
	require.Len(t, r.dumpRows(tableCommits, tableManifests), len(r.dumpRows()), "Revision4 has neither table")

	r.revision = protocol.Revision5
	for run := range 3 {
		_, rowCount := r.scanWatchedKeys(ManifestKeys, 1)
		require.Len(t, current, rowCount, "the index is incomplete")
		// Each kind of change precedes and follows the key that the ticks have reached.
		r.applyToKeys(current, true, fmt.Sprint(run, "/manifest.json"), fmt.Sprint(8-run, "/manifest.json"))
		r.applyToKeys(current, false, "0/a/manifest.json", "3/manifest.json", fmt.Sprint("9/", run, "/manifest.json"))
		r.applyTick(0)
		r.reload()
		r.requireWatchSources(current, 1)
	}
	versions, rowCount := r.scanWatchedKeys(ManifestKeys, 1)
	require.Len(t, versions, rowCount)
}

func TestRevision5AddsOneRowToAnEntryAndThreeToAManifest(t *testing.T) {
	countWrites := func(revision uint32, keys []string) int {
		r := newReplicaAtRevision(t, revision)
		r.applyToKeys(map[string]uint64{}, false, keys...)
		header, isValid := batchrepr.ReadHeader(r.lastWrites)
		require.True(t, isValid)
		return int(header.Count)
	}
	for _, testCase := range []struct {
		keys          []string
		expectedCount int
	}{{[]string{"file"}, 1}, {makeKeys("run/%d", 100), 1}, {[]string{"run/manifest.json"}, 3}} {
		addedCount := countWrites(protocol.Revision5, testCase.keys) - countWrites(protocol.Revision4, testCase.keys)
		require.Equal(t, testCase.expectedCount, addedCount, testCase.keys[0])
	}
}

func TestTruncatedCommitRowIsInvalid(t *testing.T) {
	var commits commitRow
	commits.addKey("run/first")
	firstBytes := len(commits.encoded)
	commits.addKey("run/" + strings.Repeat("second", 30))
	for size := 1; size <= len(commits.encoded); size++ {
		isValid := decodeCommitRow(commits.encoded[:size], func([]byte) {})
		require.Equal(t, (size == firstBytes) || (size == len(commits.encoded)), isValid, size)
	}
	require.False(t, decodeCommitRow(commits.encoded[firstBytes:], func([]byte) {}))
}
