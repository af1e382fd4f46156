package namespace

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

func (f *fixture) getContentBytes() int64 {
	f.files.mutex.Lock()
	defer f.files.mutex.Unlock()
	return f.files.contentBytes
}

func TestOpenFilesGiveUpTheirContentAndKeepTheirVersion(t *testing.T) {
	for _, removalDelay := range []time.Duration{0, 2 * contentTimeout} {
		t.Run(removalDelay.String(), func(t *testing.T) {
			runInCluster(t, func(f *fixture) {
				const fileBytes = 50 << 10
				contentsByFile := map[*File][]byte{}
				for _, path := range f.publishDirectories("42", 2, fileBytes) {
					f.requireAbsent("42/absent")
					file, err := f.Open(f.requireEntry("42/" + path))
					require.NoError(t, err)
					contentsByFile[file] = make([]byte, fileBytes)
					require.NoError(t, file.ReadAt(contentsByFile[file], 0))
				}
				require.Positive(t, f.getContentBytes())
				time.Sleep(removalDelay)
				f.removePrefix("42")
				time.Sleep(time.Minute)
				require.Equal(t, removalDelay == 0, f.getContentBytes() > 0)
				for file, expected := range contentsByFile {
					actual := make([]byte, fileBytes)
					require.NoError(t, file.ReadAt(actual, 0))
					require.Equal(t, expected, actual)
					file.Close()
				}
				require.Zero(t, f.getContentBytes())
			})
		})
	}
}

func TestOpenFilesCountTowardTheLimitOfWalks(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		const fileBytes = 50 << 10
		paths := f.publishDirectories("42", 2, fileBytes)
		const otherBytes = maxTotalWalkBytes - 3*fileBytes
		f.files.contentBytes = otherBytes
		f.requireAbsent("42/absent")
		for _, path := range paths {
			f.requireReadable(f.requireEntry("42/" + path))
			require.LessOrEqual(t, f.getContentBytes(), int64(maxTotalWalkBytes))
		}
		time.Sleep(3 * walkIdleTimeout)
		require.EqualValues(t, otherBytes, f.getContentBytes())
	})
}

// useLargeTree reports whether it had to load the tree, which has a quarter of maxCachedEntryCount.
func useLargeTree(cache *treeCache, index int, links []runs.ManifestLink) (_ *tree, isLoaded bool) {
	id := ID{Path: fmt.Sprint(index)}
	cached, isNew := cache.findOrAdd(id)
	isLoaded = cached.tree == nil
	if isLoaded {
		cached.tree = &tree{manifest: runs.Manifest{Links: links}}
	}
	if isNew {
		cache.finishLoad(id, cached)
	}
	return cached.tree, isLoaded
}

func TestTreeCacheKeepsTheWorkingSet(t *testing.T) {
	links := make([]runs.ManifestLink, maxCachedEntryCount/4-treeOverheadEntryCount)
	synctest.Test(t, func(t *testing.T) {
		var cache treeCache
		countEntries := func() int {
			cache.mutex.Lock()
			defer cache.mutex.Unlock()
			return cache.entryCount
		}
		countLoads := func() (loadCount int) {
			for index := range 12 {
				_, isLoaded := useLargeTree(&cache, index, links)
				if isLoaded {
					loadCount++
					runtime.GC()
				}
			}
			return loadCount
		}
		require.Equal(t, 12, countLoads())
		require.Equal(t, maxCachedEntryCount, countEntries(), "one pass needs no more memory")
		countLoads()
		for range 5 {
			time.Sleep(treeIdleTimeout / 2)
			require.Zero(t, countLoads())
		}

		listed, _ := useLargeTree(&cache, 0, links)
		countLoads()
		time.Sleep(3 * treeIdleTimeout)
		require.Equal(t, maxCachedEntryCount, countEntries())
		found, _ := useLargeTree(&cache, 0, links)
		require.Same(t, listed, found)
	})
}

func TestTreeCacheCountsTheOverheadOfSmallRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache treeCache
		const maxTreeCount = maxCachedEntryCount / treeOverheadEntryCount
		for index := range maxTreeCount + 1 {
			useLargeTree(&cache, index, nil)
		}
		require.Equal(t, maxTreeCount, cache.recency.Len())
	})
}

// It is not parallel, since AllocsPerRun counts the allocations of all goroutines.
func TestObservedAncestorsNeedNoGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const depth = 128
		n := &Namespace{}
		path, required := strings.Repeat("a/", depth), allowAge(maxNameAge, 0)
		loadAbsence := func() (runState, error) { return runState{class: runs.ManifestOrdinaryFile}, nil }
		for prefix := range runfence.ListDirectories(path) {
			_, err := n.currentManifests.observe(prefix, required, loadAbsence)
			require.NoError(t, err)
		}
		require.Less(t, testing.AllocsPerRun(10, func() {
			enclosingRuns, err := n.findEnclosingRuns(path, 0, required)
			require.NoError(t, err)
			require.Empty(t, enclosingRuns)
		}), float64(depth/4))
	})
}
