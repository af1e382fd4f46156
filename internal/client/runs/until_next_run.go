package runs

import (
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// On a file system whose directories have no identity, the only sign of a replaced directory is that all its files are
// gone at once. A single file may be a temporary one, so it takes minRunFileCount of them.
const minRunFileCount = 2

// errFilesReplaced is final, like errDirectoryReplaced.
var errFilesReplaced = fmt.Errorf("%w: all files have been removed, so the directory may now hold another run; %s",
	objectio.ErrFileChanged, finalErrorAdvice)

// runContinuity decides whether consecutive scans belong to one run.
type runContinuity struct {
	marker *markerMonitor
	// wasEmpty is set if the latest scan had no file, and so has not been passed to the tracker.
	wasEmpty bool
}

// checkScan precedes earlier.observeScan. Unless isObserved, that must be omitted, since an empty directory may be
// a share that is not mounted.
func (c *runContinuity) checkScan(earlier *tracker, scan *directoryScan) (isObserved bool, _ error) {
	if c.marker.hasIdentity() {
		return true, nil
	}
	settledCount := 0
	for index := 0; (settledCount < minRunFileCount) && (index < len(earlier.files)); index++ {
		if earlier.files[index].isSettled {
			settledCount++
		}
	}
	hasBegun, wasEmpty := settledCount == minRunFileCount, c.wasEmpty
	c.wasEmpty = hasBegun && (len(scan.states) == 0)
	if !hasBegun || c.wasEmpty || (len(scan.problems) > 0) {
		return !c.wasEmpty, nil
	}
	commonCount := 0
	for index, state := range scan.states {
		path, _ := scan.fileIndex.getPath(index)
		file := earlier.findFile(path)
		if file == nil {
			continue
		}
		commonCount++
		isGrowing := !wasEmpty && !file.isSettled && (state.Size > file.state.Size)
		if file.state.IsZero() || !state.IsModifiedSince(file.state) || isGrowing {
			return true, nil
		}
	}
	isRewrittenInPlace := !wasEmpty && (commonCount == len(earlier.files))
	if isRewrittenInPlace || hasRenamedFile(earlier, scan) {
		return true, nil
	}
	return false, errFilesReplaced
}

// hasRenamedFile reports whether a file of scan has the size and the modification time of an earlier one.
func hasRenamedFile(earlier *tracker, scan *directoryScan) bool {
	type attributes struct{ size, modifiedUnixNs int64 }
	earlierAttributes := map[attributes]bool{}
	for _, file := range earlier.files {
		earlierAttributes[attributes{file.state.Size, file.state.ModifiedAt.UnixNano()}] = true
	}
	for _, state := range scan.states {
		if earlierAttributes[attributes{state.Size, state.ModifiedAt.UnixNano()}] {
			return true
		}
	}
	return false
}
