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
	segmentFileCount = objectio.BulkPageSize * 9 / 10
	// maxSegmentAge bounds the delay with which another key appears below a run, including the kernel's cache.
	maxSegmentAge = 300 * time.Millisecond
	// A directory of more than maxExclusiveSegmentCount segments is listed by itself.
	maxExclusiveSegmentCount = 2
	// refreshesPerListing keeps the listings that are sent ahead in proportion to those of the reader.
	refreshesPerListing = 2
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

func (t *tree) getSegmentKey(index int) string {
	runID := getRunID(t.run)
	return runID.Path + strconv.FormatUint(runID.Version, 10) + ":" + strconv.Itoa(index)
}

func (n *Namespace) newSegmentLoader(t *tree, index int) func() (segment, error) {
	return func() (segment, error) {
		files, runPrefix := t.manifest.Files, getRunPrefix(t.run)
		options := objectio.BulkListOptions{Prefix: runPrefix}
		if index > 0 {
			options.StartAfter = runPrefix + files[index*segmentFileCount-1].Path
		}
		endIndex := (index + 1) * segmentFileCount
		if endIndex <= len(files) {
			options.LastKey = runPrefix + files[endIndex-1].Path
		}
		startTime := time.Now()
		page, err := objectio.ListBulkPage(n.ctx, n.objects, n.bucket, options)
		if (err == nil) && (len(page.Entries) > maxSmallListingKeyCount) {
			n.segmentCost.recordSegment(time.Since(startTime))
		}
		observed := segment{isTruncated: page.IsTruncated}
		for _, entry := range page.Entries {
			path := entry.Key[len(runPrefix):]
			_, isListed := t.findFileIndex(path)
			if !isListed && (path != runs.ManifestName) {
				observed.otherPaths = append(observed.otherPaths, path)
			}
		}
		return observed, err
	}
}

// loadExclusiveLayer returns the layer of the directory's own run if segments show that it alone contributes to prefix,
// or else nil. The kernel may cache the conclusion for kernelTimeout.
func (n *Namespace) loadExclusiveLayer(directory Entry, prefix string, kernelTimeout time.Duration) ([]layer, error) {
	if (directory.run == nil) || !isValidKey(prefix) || !n.segmentCost.allowsSegments() {
		return nil, nil
	}
	t, err := n.loadTree(directory.run)
	if err != nil {
		return nil, err
	}
	scope := t.findScope(prefix)
	isOwned, err := n.isOwnedByRun(scope, allowAge(maxSegmentAge, kernelTimeout))
	if (err == nil) && (prefix == directory.ID.Path) && n.segmentCost.allowsSegments() {
		n.prepareNextListings(scope)
	}
	if !isOwned {
		return nil, err
	}
	return []layer{t.getLayer(directory.ID.Path)}, nil
}

// prefixScope names the observations that show whether only the run of tree contributes to a prefix.
type prefixScope struct {
	tree *tree
	// path is the prefix, relative to the run's.
	path string
	// The prefix has keys in these segments, and endFileIndex is that of the first file after it.
	firstIndex, lastIndex, endFileIndex int
	// ancestorPrefixes may have the manifest of a nested run that those segments would not show.
	ancestorPrefixes []string
}

// findScope requires that prefix begins with that of the run.
func (t *tree) findScope(prefix string) prefixScope {
	runPrefix := getRunPrefix(t.run)
	scope := prefixScope{tree: t, path: prefix[len(runPrefix):]}
	// No key contains this byte.
	scope.endFileIndex, _ = t.findFileIndex(scope.path + "\xff")
	scope.firstIndex, scope.lastIndex = t.findSegmentIndex(scope.path), scope.endFileIndex/segmentFileCount
	for ancestor := range runfence.ListDirectories(scope.path) {
		fileIndex, isListed := t.findFileIndex(ancestor + runs.ManifestName)
		// A segment omits the manifest of a nested run if t lists that as a file.
		index := fileIndex / segmentFileCount
		isObserved := !isListed && (scope.firstIndex <= index) && (index <= scope.lastIndex)
		if (ancestor != "") && !isObserved {
			scope.ancestorPrefixes = append(scope.ancestorPrefixes, runPrefix+ancestor)
		}
	}
	return scope
}

func (s prefixScope) isOversized() bool { return s.lastIndex-s.firstIndex >= maxExclusiveSegmentCount }

// isOwnedByRun reports whether only the run of the scope contributes to its prefix. It sends all requests at once.
func (n *Namespace) isOwnedByRun(scope prefixScope, required freshness) (bool, error) {
	if scope.isOversized() {
		return false, nil
	}
	t := scope.tree
	for _, prefix := range scope.ancestorPrefixes {
		n.prefetchManifest(prefix, required)
	}
	for index := scope.firstIndex + 1; index <= scope.lastIndex; index++ {
		n.segments.prefetch(t.getSegmentKey(index), required, n.newSegmentLoader(t, index))
	}
	isRelevant := func(otherPath string) bool {
		directory, isManifest := strings.CutSuffix(otherPath, runs.ManifestName)
		return strings.HasPrefix(otherPath, scope.path) || (isManifest && strings.HasPrefix(scope.path, directory))
	}
	for index := scope.firstIndex; index <= scope.lastIndex; index++ {
		observed, err := n.segments.observe(t.getSegmentKey(index), required, n.newSegmentLoader(t, index))
		if (err != nil) || observed.isTruncated || slices.ContainsFunc(observed.otherPaths, isRelevant) {
			return false, err
		}
	}
	for _, prefix := range scope.ancestorPrefixes {
		nested, err := n.findRun(prefix, required)
		if (err != nil) || (nested != nil) {
			return false, err
		}
	}
	return true, nil
}

// prepareNextListings follows a listing, whose reader probably continues with the directories in and after it.
func (n *Namespace) prepareNextListings(scope prefixScope) {
	t := scope.tree
	for _, prefix := range scope.ancestorPrefixes {
		n.refreshManifest(prefix, maxSegmentAge, 0)
	}
	isEqual := func(a, b segment) bool {
		return (a.isTruncated == b.isTruncated) && slices.Equal(a.otherPaths, b.otherPaths)
	}
	lastIndex := min(scope.endFileIndex+segmentFileCount/2, len(t.manifest.Files)) / segmentFileCount
	if scope.isOversized() {
		lastIndex = scope.firstIndex
	}
	for index := scope.firstIndex; index <= lastIndex; index++ {
		n.segments.refreshAhead(t.getSegmentKey(index), refreshPlan[segment]{
			maxAge: maxSegmentAge, countPerUse: refreshesPerListing, roundTripCount: 1,
			load: n.newSegmentLoader(t, index), isEqual: isEqual,
		})
	}
}
