package namespace

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
)

const (
	maxWalkCount = 32
	// maxSkippedFileCount covers the empty files, which need no read, and those of a parallel program's other threads.
	maxSkippedFileCount = 8
	// A walk that has read n whole files is n − 1 files ahead, within these limits.
	maxAheadFileCount  = 128
	maxWalkAheadBytes  = 32 << 20
	maxTotalAheadBytes = 256 << 20
	// maxFileAheadBytes is the start of a large file. The Reader's own read-ahead continues from there.
	maxFileAheadBytes = 8 << 20
	walkIdleTimeout   = 10 * time.Second
)

// walkTable detects programs that read the files of a run in the order of its manifest, as tar does, and fetches the
// next ones. Only a read that misses every cache advances a walk, so cached files are not fetched again.
type walkTable struct {
	mutex sync.Mutex
	// walks is ordered from the least to the most recently advanced.
	walks []*walk
}

// walk is guarded by walkTable.mutex.
type walk struct {
	latest    *File
	fileCount int
	// ahead holds one use of each of the files that follow latest, in order.
	ahead      []*File
	aheadBytes int64
	idleTimer  *time.Timer
}

func getAheadBytes(file *File) int64 { return min(file.entry.Size, maxFileAheadBytes) }

func (w *walk) continuesWith(file *File) bool {
	distance := file.entry.fileIndex - w.latest.entry.fileIndex
	isSameRun := getRunID(file.entry.run) == getRunID(w.latest.entry.run)
	return isSameRun && (distance >= -maxSkippedFileCount) && (distance <= maxSkippedFileCount)
}

// releaseFiles ends the use of the files ahead up to lastIndex.
func (w *walk) releaseFiles(lastIndex int) {
	for (len(w.ahead) > 0) && (w.ahead[0].entry.fileIndex <= lastIndex) {
		w.aheadBytes -= getAheadBytes(w.ahead[0])
		w.ahead[0].Close()
		w.ahead[0] = nil
		w.ahead = w.ahead[1:]
	}
}

// advanceWalk follows the first read of a run's file.
func (n *Namespace) advanceWalk(file *File) {
	t := n.trees.findLoadedTree(getRunID(file.entry.run))
	if t == nil {
		return
	}
	table := &n.walks
	table.mutex.Lock()
	defer table.mutex.Unlock()
	w := table.selectWalk(file)
	if file.entry.fileIndex <= w.latest.entry.fileIndex {
		return
	}
	// A program that reads only the headers of large files gains nothing.
	if w.latest.readBytes.Load() >= getAheadBytes(w.latest) {
		w.fileCount++
	}
	w.latest = file
	w.releaseFiles(file.entry.fileIndex)
	limitBytes := min(maxWalkAheadBytes, maxTotalAheadBytes/int64(len(table.walks)))
	// A quarter of the window is refilled at a time, with one batched lookup.
	limitCount := min(w.fileCount-1, maxAheadFileCount)
	if (len(w.ahead) > limitCount*3/4) || (w.aheadBytes > limitBytes*3/4) {
		return
	}
	limitCount = min(limitCount, len(t.manifest.Files)-1-file.entry.fileIndex)
	var added []*File
	for (len(w.ahead) < limitCount) && (w.aheadBytes < limitBytes) {
		index := file.entry.fileIndex + len(w.ahead) + 1
		next, isNew := n.acquireFile(t.getFileEntry(index))
		w.ahead = append(w.ahead, next)
		w.aheadBytes += getAheadBytes(next)
		if isNew {
			added = append(added, next)
		}
	}
	if len(added) > 0 {
		go n.fetchAhead(t, added)
	}
}

// fetchAhead reads the small files whole, and opens the others.
func (n *Namespace) fetchAhead(t *tree, files []*File) {
	listedFiles := make([]runs.ManifestFile, len(files))
	for index, file := range files {
		listedFiles[index] = t.manifest.Files[file.entry.fileIndex]
	}
	t.run.ReadSmallFiles(n.ctx, listedFiles, func(index int, info objectio.ObjectInfo, content []byte) {
		file := files[index]
		if content != nil {
			file.info = info
			file.content = content
			close(file.done)
			return
		}
		reader, err := n.openReader(file.entry)
		if err == nil {
			objectio.StartReadAhead(reader, getAheadBytes(file))
		}
		file.finishOpen(reader, err)
	})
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
	added := &walk{latest: file}
	added.idleTimer = time.AfterFunc(walkIdleTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.removeWalk(added)
	})
	t.walks = append(t.walks, added)
	return added
}

// removeWalk requires the mutex.
func (t *walkTable) removeWalk(removed *walk) {
	removed.idleTimer.Stop()
	removed.releaseFiles(math.MaxInt)
	t.walks = slices.DeleteFunc(t.walks, func(w *walk) bool { return w == removed })
}
