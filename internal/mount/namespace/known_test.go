//go:build known

package namespace

import (
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueLargeWorkingSetEvictsEachTree(t *testing.T) {
	links := make([]runs.ManifestLink, maxCachedEntryCount/4-treeOverheadEntryCount)
	treeCount := maxWorkingSetEntryCount/len(links) + 1
	synctest.Test(t, func(t *testing.T) {
		var cache treeCache
		loadCount := 0
		for range 4 {
			loadCount = 0
			for index := range treeCount {
				_, isLoaded := useLargeTree(&cache, index, links)
				if isLoaded {
					loadCount++
					runtime.GC()
				}
			}
		}
		testutil.RequireKnownIssue(t, loadCount == treeCount, fmt.Sprintf("each pass loads all %d trees", treeCount))
	})
}
