package localfile

import (
	"cmp"
	"io"
	"os"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// backgroundSyncBytes is the least that is written to a file between two background syncs.
	backgroundSyncBytes = 32 << 20
	// A write into the page cache is slower than minCacheWriteRate, in bytes per second, if its new pages must be
	// reclaimed or faulted in by a hypervisor. Eviction begins once the writes lag maxWriteLag behind that rate.
	minCacheWriteRate = 1 << 30
	maxWriteLag       = 50 * time.Millisecond
)

// WriteWithWriteback calls write with a writer to the regular file, and syncs the file concurrently, so that the
// caller's final sync has little left to do. The content stays in the page cache, unless growing the cache slows
// the writes down: then the synced pages are evicted, and the following writes reuse them.
func WriteWithWriteback(file *os.File, write func(io.Writer) error) error {
	return writeWithWriteback(regularFile{file}, write)
}

type cachedFile interface {
	io.Writer
	Sync() error
	evictCleanPages()
}

type regularFile struct{ *os.File }

func writeWithWriteback(file cachedFile, write func(io.Writer) error) error {
	writer := &writebackWriter{file: file}
	writer.syncs.SetLimit(1)
	err := write(writer)
	// Linux reports a write-back error only once, so a later sync would succeed.
	return cmp.Or(err, writer.syncs.Wait())
}

type writebackWriter struct {
	file          cachedFile
	syncs         errgroup.Group
	unsyncedBytes int
	writeLag      time.Duration
	// isEvicting is never reset, because writes into reused pages are fast.
	isEvicting bool
}

func (w *writebackWriter) Write(data []byte) (int, error) {
	startTime := time.Now()
	writtenCount, err := w.file.Write(data)
	expectedDuration := time.Duration(writtenCount) * time.Second / minCacheWriteRate
	w.writeLag = max(w.writeLag+time.Since(startTime)-expectedDuration, 0)
	w.isEvicting = w.isEvicting || (w.writeLag > maxWriteLag)
	w.unsyncedBytes += writtenCount
	if w.unsyncedBytes >= backgroundSyncBytes {
		w.startSync()
	}
	return writtenCount, err
}

// startSync waits for the previous sync only if isEvicting, which bounds the file's cached pages.
func (w *writebackWriter) startSync() {
	isStarted := true
	if w.isEvicting {
		w.syncs.Go(func() error {
			defer w.file.evictCleanPages()
			return w.file.Sync()
		})
	} else {
		isStarted = w.syncs.TryGo(w.file.Sync)
	}
	if isStarted {
		w.unsyncedBytes = 0
	}
}
