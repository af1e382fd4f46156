package namespace

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
)

func TestWalksShareOneMemoryLimit(t *testing.T) {
	var manifest runs.Manifest
	for index := range 1000 {
		manifest.Files = append(manifest.Files, runs.ManifestFile{Path: fmt.Sprintf("%03d", index), Size: 900 << 10})
	}
	n := &Namespace{}
	for index := range maxWalkCount {
		info := objectio.ObjectInfo{Key: fmt.Sprint(index, "/", runs.ManifestName)}
		runTree := newTree(runs.New(nil).NewManifestCheck().NewStoredRun(info), manifest)
		added := &walk{
			creditFileCount: math.MaxInt32, creditBytes: math.MaxInt64, consumedBytes: 1 << 50,
			fetchStartedAt: time.Now(),
		}
		n.walks.walks = append(n.walks.walks, added)
		for _, file := range n.extendWalk(added, runTree, n.walks.enforceShares()) {
			close(file.done)
		}
		require.NotEmpty(t, added.ahead.files)
		require.LessOrEqual(t, added.ahead.byteCount, int64(maxWalkBytes))
		var totalBytes int64
		for _, file := range n.files.files {
			totalBytes += file.entry.Size
		}
		require.LessOrEqual(t, totalBytes, int64(maxTotalWalkBytes))
	}
}

func TestWalkOutlastsASlowFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Namespace{}
		fetched, _ := n.acquireFile(Entry{})
		countFiles := func() int {
			n.files.mutex.Lock()
			defer n.files.mutex.Unlock()
			return len(n.files.files)
		}
		n.walks.mutex.Lock()
		n.walks.selectWalk(&File{}).ahead.appendFile(fetched)
		n.walks.mutex.Unlock()
		time.Sleep(3*walkIdleTimeout - time.Second)
		close(fetched.done)
		time.Sleep(walkIdleTimeout / 2)
		require.Equal(t, 1, countFiles())
		time.Sleep(walkIdleTimeout)
		require.Zero(t, countFiles())
	})
}

func TestSlowWalkRefillsInSmallBatches(t *testing.T) {
	const fileBytes, bytesPerSecond = 200_000, 1_000_000
	var manifest runs.Manifest
	for index := range 1000 {
		manifest.Files = append(manifest.Files, runs.ManifestFile{Path: fmt.Sprintf("%03d", index), Size: fileBytes})
	}
	synctest.Test(t, func(t *testing.T) {
		n := &Namespace{}
		info := objectio.ObjectInfo{Key: runs.ManifestName}
		runTree := newTree(runs.New(nil).NewManifestCheck().NewStoredRun(info), manifest)
		w := &walk{
			creditFileCount: math.MaxInt32, creditBytes: math.MaxInt64, consumedBytes: bytesPerSecond,
			fetchStartedAt: time.Now().Add(-time.Second),
		}
		require.Len(t, n.extendWalk(w, runTree, maxWalkBytes), 100, "the files of 20 s")
		for range 15 {
			w.position = w.ahead.removeFile(0).entry.fileIndex
		}
		require.Len(t, n.extendWalk(w, runTree, maxWalkBytes), 15)
	})
}
