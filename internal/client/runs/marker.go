package runs

import (
	"context"
	"os"
	"path"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

// The search for the marker polls, since network file systems report no events. It lists directories, because NFS
// caches the absence of a name. It spends at most one part in markerIdleFactor of its time on each kind of search.
const (
	markerPollInterval = 25 * time.Millisecond
	markerIdleFactor   = 10
)

// markerSearch looks for an entry that matches globs and is no directory. Exclusions do not apply to it.
type markerSearch struct {
	run   localRun
	globs globSet
}

// findMarker searches the directory at parentPath and, if isRecursive is set, those below it.
// A directory that cannot be read holds no marker.
func (s markerSearch) findMarker(ctx context.Context, parentPath string, isRecursive bool) bool {
	entries, _ := os.ReadDir(s.run.getFullPath(parentPath))
	for _, entry := range entries {
		localPath := path.Join(parentPath, entry.Name())
		if !entry.IsDir() && s.globs.matchesPath(localPath, false) {
			return true
		}
		isSearched := entry.IsDir() && isRecursive && (ctx.Err() == nil) && s.globs.mayMatchBelow(localPath)
		if isSearched && s.findMarker(ctx, localPath, true) {
			return true
		}
	}
	return false
}

// pollMarker calls onFound once the marker exists. It returns then, or at the end of ctx.
func (s markerSearch) pollMarker(ctx context.Context, isRecursive bool, onFound func()) {
	for {
		startTime := time.Now()
		if s.findMarker(ctx, "", isRecursive) {
			onFound()
			return
		}
		if async.Sleep(ctx, max(markerPollInterval, markerIdleFactor*time.Since(startTime))) != nil {
			return
		}
	}
}
