package namespace

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

// A listing costs a request to every metadata server, and few runs have other keys below their prefix.
// So the keys of a run are divided into segments, and one page of a flat listing serves all directories in a segment.
// Segment s holds the keys after file s × segmentFileCount − 1 of the manifest, up to the same file of segment s + 1.

const (
	// segmentFileCount leaves a tenth of a page for other keys.
	segmentFileCount = objectio.MaxPageSize * 9 / 10
	// maxSegmentAge bounds the delay with which another key appears in the listing of a run's directory.
	maxSegmentAge = 200 * time.Millisecond
)

// segment describes the keys that the manifest does not list, relative to the run's prefix.
type segment struct {
	otherPaths []string
	// isTruncated means that there may be more.
	isTruncated bool
}

// findSegmentIndex returns the segment of a key, given relative to the run's prefix.
func (t *tree) findSegmentIndex(path string) int {
	index, _ := t.findFileIndex(path)
	return index / segmentFileCount
}

func (t *tree) findFileIndex(path string) (index int, isFound bool) {
	return slices.BinarySearchFunc(t.manifest.Files, path, func(file runs.ManifestFile, path string) int {
		return strings.Compare(file.Path, path)
	})
}

func (n *Namespace) observeSegment(t *tree, index int, minTime time.Time) (segment, error) {
	runID := getRunID(t.run)
	key := runID.Path + strconv.FormatUint(runID.Version, 10) + ":" + strconv.Itoa(index)
	return n.segments.observe(key, minTime, func() (segment, error) {
		files := t.manifest.Files
		options := objectio.ListOptions{Prefix: runID.Path}
		if index > 0 {
			options.StartAfter = runID.Path + files[index*segmentFileCount-1].Path
		}
		page, err := n.objects.ListPage(n.ctx, n.bucket, options)
		observed := segment{isTruncated: page.IsTruncated}
		for _, entry := range page.Entries {
			path := entry.Key[len(runID.Path):]
			fileIndex, isListed := t.findFileIndex(path)
			if fileIndex/segmentFileCount > index {
				observed.isTruncated = false
				break
			}
			if !isListed && (path != runs.ManifestName) {
				observed.otherPaths = append(observed.otherPaths, path)
			}
		}
		return observed, err
	})
}

// loadExclusiveLayer returns the layer of the directory's own run if that alone contributes to prefix, or else nil.
func (n *Namespace) loadExclusiveLayer(directory Entry, prefix string) ([]layer, error) {
	if directory.run == nil {
		return nil, nil
	}
	t, err := n.loadTree(directory.run)
	if err != nil {
		return nil, err
	}
	isOwned, err := n.isOwnedByRun(t, prefix)
	if !isOwned {
		return nil, err
	}
	return []layer{t.getLayer(directory.ID.Path)}, nil
}

// isOwnedByRun reports whether only the run of t contributes to prefix, which begins with its own.
// It returns false for a prefix of more than two segments.
func (n *Namespace) isOwnedByRun(t *tree, prefix string) (bool, error) {
	runPrefix := getRunPrefix(t.run)
	path := prefix[len(runPrefix):]
	firstIndex := t.findSegmentIndex(path)
	// No key contains this byte.
	lastIndex := t.findSegmentIndex(path + "\xff")
	if (lastIndex > firstIndex+1) || !isValidKey(prefix) {
		return false, nil
	}
	minTime := time.Now().Add(-maxSegmentAge)
	isRelevant := func(otherPath string) bool {
		directory, isManifest := strings.CutSuffix(otherPath, runs.ManifestName)
		return strings.HasPrefix(otherPath, path) || (isManifest && strings.HasPrefix(path, directory))
	}
	for index := firstIndex; index <= lastIndex; index++ {
		observed, err := n.observeSegment(t, index, minTime)
		if (err != nil) || observed.isTruncated || slices.ContainsFunc(observed.otherPaths, isRelevant) {
			return false, err
		}
	}
	for ancestor := range runfence.ListDirectories(path) {
		fileIndex, isListed := t.findFileIndex(ancestor + runs.ManifestName)
		// A segment omits the manifest of a nested run if t lists that as a file.
		index := fileIndex / segmentFileCount
		isObserved := !isListed && (firstIndex <= index) && (index <= lastIndex)
		if (ancestor == "") || isObserved {
			continue
		}
		nested, err := n.findRun(runPrefix+ancestor, minTime)
		if (err != nil) || (nested != nil) {
			return false, err
		}
	}
	return true, nil
}
