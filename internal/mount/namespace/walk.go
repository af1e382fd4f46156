package namespace

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	maxWalkCount = 32
	// maxSkippedFileCount covers the empty files, which need no read, and those of a parallel program's other threads.
	maxSkippedFileCount = 8
	// From the second one on, each file that a walk reads whole lets it fetch walkGrowthFactor files, and as many times
	// the file's size or minCreditedBytes. So it reaches its limit in three rounds, and wastes at most that multiple.
	walkGrowthFactor = 16
	minCreditedBytes = 32 << 10
	// sparseGrowthFactor applies instead while the walks of a run have skipped more fetched files than they have read.
	sparseGrowthFactor = 2
	// Between these limits, a walk holds what it reads in walkAheadDuration, so its fetches suit a slow link too.
	walkAheadDuration = 20 * time.Second
	minWalkBytes      = 2 << 20
	maxWalkBytes      = 64 << 20
	// maxTotalWalkBytes is divided equally among the walks that fetch. It also bounds the contents of all Files.
	maxTotalWalkBytes = 256 << 20
	// A file counts as minFileAheadBytes at least, which bounds the keys of a lookup. maxFileAheadBytes is the start of
	// a large file. The Reader's own read-ahead continues from there.
	minFileAheadBytes = 8 << 10
	maxFileAheadBytes = 8 << 20
	// maxOpenedAheadCount bounds the files ahead of a walk over cached files, each of which has its own lookup.
	maxOpenedAheadCount = 256
	walkIdleTimeout     = 10 * time.Second
)

// walkTable detects programs that read the files of a run in about the order of its manifest, as tar does, and fetches
// the next ones. While the caches serve all its reads, a walk only opens them, so cached files are not fetched again.
type walkTable struct {
	mutex sync.Mutex
	// walks is ordered from the least to the most recently advanced.
	walks []*walk
}

// walk is guarded by walkTable.mutex.
type walk struct {
	// latest was read last, and position is the highest index that was read.
	latest   *File
	position int
	// ahead has the files that follow position, without a gap. skipped has the unread ones before it, which a program
	// with another order of directories reads later.
	ahead, skipped fileQueue
	// wholeFileCount files were read whole. They permit the fetch of creditFileCount more, and of creditBytes.
	wholeFileCount, creditFileCount int
	creditBytes                     int64
	// consumedBytes were read since fetchStartedAt, which is zero before the first fetch.
	consumedBytes  int64
	fetchStartedAt time.Time
	// lookups locate consecutive ranges of files, from the latest batch on.
	lookups []walkLookup
	// isCached means that the file before latest was closed without a read.
	isCached bool
	// isFetching means that idleTimer last found a file ahead that had not arrived.
	isFetching bool
	idleTimer  *time.Timer
}

// fileQueue holds one use of each of its files, which are in the order of their manifest.
type fileQueue struct {
	files     []*File
	byteCount int64
}

func computeAheadBytes(size int64) int64 { return min(max(size, minFileAheadBytes), maxFileAheadBytes) }

func getAheadBytes(file *File) int64 { return computeAheadBytes(file.entry.Size) }

func (q *fileQueue) findFile(file *File) (index int, isFound bool) {
	return slices.BinarySearchFunc(q.files, file, func(a, b *File) int {
		return cmp.Compare(a.entry.fileIndex, b.entry.fileIndex)
	})
}

func (q *fileQueue) appendFile(file *File) {
	q.files = append(q.files, file)
	q.byteCount += getAheadBytes(file)
}

// removeFile passes the use to the caller.
func (q *fileQueue) removeFile(index int) *File {
	file := q.files[index]
	q.byteCount -= getAheadBytes(file)
	if index == 0 {
		q.files[0] = nil
		q.files = q.files[1:]
	} else {
		q.files = slices.Delete(q.files, index, index+1)
	}
	return file
}

func (w *walk) isNearLatest(file *File) bool {
	distance := file.entry.fileIndex - w.latest.entry.fileIndex
	return (distance >= -maxSkippedFileCount) && (distance <= maxSkippedFileCount)
}

func (w *walk) continuesWith(file *File) bool {
	if getRunID(file.entry.run) != getRunID(w.latest.entry.run) {
		return false
	}
	_, isAhead := w.ahead.findFile(file)
	_, isSkipped := w.skipped.findFile(file)
	return isAhead || isSkipped || w.isNearLatest(file)
}

// consumeFile makes file the latest one.
func (w *walk) consumeFile(file *File, growthFactor int) {
	readBytes := w.latest.readBytes.Load()
	if w.latest.entry.Size > 0 {
		w.isCached = readBytes == 0
	}
	if w.isCached {
		readBytes = getAheadBytes(w.latest)
	}
	w.consumedBytes += readBytes
	// A program that reads only the headers of large files, or only scattered files, gains nothing.
	isWhole := readBytes >= min(w.latest.entry.Size, maxFileAheadBytes)
	if isWhole && w.isNearLatest(file) {
		w.wholeFileCount++
		if w.wholeFileCount > 1 {
			w.creditFileCount += growthFactor
			w.creditBytes += int64(growthFactor) * max(getAheadBytes(w.latest), minCreditedBytes)
		}
	}
	w.latest = file
	w.position = max(w.position, file.entry.fileIndex)
	for (len(w.ahead.files) > 0) && (w.ahead.files[0].entry.fileIndex <= w.position) {
		w.skipped.appendFile(w.ahead.removeFile(0))
	}
	index, isHeld := w.skipped.findFile(file)
	if isHeld {
		w.skipped.removeFile(index).endUse()
	}
}

// releaseExcess keeps at most limitBytes, and half of that in skipped files.
func (w *walk) releaseExcess(limitBytes int64) {
	for w.skipped.byteCount > limitBytes/2 {
		w.skipped.removeFile(0).endUse()
	}
	for w.ahead.byteCount+w.skipped.byteCount > limitBytes {
		w.ahead.removeFile(len(w.ahead.files) - 1).endUse()
	}
}

// computeAheadLimit returns the bytes that ahead may reach, in a walk that may hold shareBytes.
func (w *walk) computeAheadLimit(shareBytes int64) int64 {
	elapsed := max(time.Since(w.fetchStartedAt), time.Millisecond)
	aheadBytes := float64(w.consumedBytes) * float64(walkAheadDuration) / float64(elapsed)
	return int64(min(max(aheadBytes, minWalkBytes), float64(shareBytes-w.skipped.byteCount)))
}

// advanceWalk follows the first read of a run's file, or its close without one.
func (n *Namespace) advanceWalk(file *File) {
	t := n.trees.findLoadedTree(getRunID(file.entry.run))
	if t == nil {
		return
	}
	table := &n.walks
	table.mutex.Lock()
	defer table.mutex.Unlock()
	w := table.selectWalk(file)
	if file.entry.fileIndex == w.latest.entry.fileIndex {
		return
	}
	w.consumeFile(file, table.selectGrowthFactor(getRunID(file.entry.run)))
	if w.fetchStartedAt.IsZero() && (w.creditFileCount > 0) {
		w.fetchStartedAt = time.Now()
	}
	shareBytes := table.enforceShares()
	n.fetchAhead(w, t, n.extendWalk(w, t, shareBytes))
}

// extendWalk requires walkTable.mutex. It returns the files that the caller must open.
func (n *Namespace) extendWalk(w *walk, t *tree, shareBytes int64) (added []*File) {
	limitBytes := w.computeAheadLimit(shareBytes)
	limitCount := math.MaxInt
	if w.isCached {
		limitCount = maxOpenedAheadCount
	}
	// Each batch can double the files ahead, so there are few lookups, and a read of a pack serves several files.
	canDouble := (w.creditFileCount >= len(w.ahead.files)) && (w.creditBytes >= w.ahead.byteCount)
	refillBytes := limitBytes / 2
	if limitBytes < shareBytes-w.skipped.byteCount {
		// On a slow link, the other servers would be idle while the slowest one completes a large batch.
		refillBytes = limitBytes * 7 / 8
	}
	if !canDouble || (w.ahead.byteCount > refillBytes) || (len(w.ahead.files) > limitCount/2) {
		return nil
	}
	limitCount = min(limitCount, len(w.ahead.files)+w.creditFileCount, len(t.manifest.Files)-1-w.position)
	for (len(w.ahead.files) < limitCount) && (w.creditBytes > 0) && (w.ahead.byteCount < limitBytes) {
		entry := t.getFileEntry(w.position + len(w.ahead.files) + 1)
		if w.ahead.byteCount+w.skipped.byteCount+computeAheadBytes(entry.Size) > shareBytes {
			break
		}
		var contentBytes int64
		if w.fetchesContent(entry) {
			contentBytes = entry.Size
		}
		next, isNew := n.acquireFileWithContent(entry, contentBytes)
		if next == nil {
			break
		}
		w.ahead.appendFile(next)
		w.creditFileCount--
		w.creditBytes -= getAheadBytes(next)
		if isNew {
			added = append(added, next)
		}
	}
	return added
}

// selectGrowthFactor requires the mutex. A program that jumps beyond the files ahead starts another walk,
// so all walks of the run count.
func (t *walkTable) selectGrowthFactor(runID ID) int {
	skippedCount, wholeFileCount := 0, 0
	for _, w := range t.walks {
		if getRunID(w.latest.entry.run) == runID {
			skippedCount += len(w.skipped.files)
			wholeFileCount += w.wholeFileCount
		}
	}
	if skippedCount > wholeFileCount {
		return sparseGrowthFactor
	}
	return walkGrowthFactor
}

// enforceShares requires the mutex. It returns the bytes that each walk may hold, and releases the files beyond them.
func (t *walkTable) enforceShares() int64 {
	var fetchingCount int64
	for _, w := range t.walks {
		if !w.fetchStartedAt.IsZero() {
			fetchingCount++
		}
	}
	shareBytes := min(maxWalkBytes, maxTotalWalkBytes/max(fetchingCount, 1))
	for _, w := range t.walks {
		w.releaseExcess(shareBytes)
	}
	return shareBytes
}

// selectWalk requires the mutex. It returns the walk that file continues, or a new one.
func (t *walkTable) selectWalk(file *File) *walk {
	for index, w := range slices.Backward(t.walks) {
		if w.continuesWith(file) {
			t.walks = append(slices.Delete(t.walks, index, index+1), w)
			w.idleTimer.Reset(walkIdleTimeout)
			return w
		}
	}
	if len(t.walks) == maxWalkCount {
		t.removeWalk(t.walks[0])
	}
	added := &walk{latest: file, position: file.entry.fileIndex}
	added.idleTimer = time.AfterFunc(walkIdleTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		// On a slow link, the reader may be waiting for a fetch, or may just have received it.
		wasFetching := added.isFetching
		added.isFetching = slices.ContainsFunc(added.ahead.files, func(file *File) bool { return !isClosed(file.done) })
		if wasFetching || added.isFetching {
			added.idleTimer.Reset(walkIdleTimeout)
		} else {
			t.removeWalk(added)
		}
	})
	t.walks = append(t.walks, added)
	return added
}

// removeWalk requires the mutex.
func (t *walkTable) removeWalk(removed *walk) {
	removed.idleTimer.Stop()
	removed.releaseExcess(0)
	t.walks = slices.DeleteFunc(t.walks, func(w *walk) bool { return w == removed })
}
