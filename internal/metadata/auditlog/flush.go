package auditlog

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

const (
	// flushCategory is the category with which Pebble creates the tables of a memtable flush.
	flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"
	// blockedTimeout is the age of a batch from which its stream counts as blocked, and delays no flush.
	blockedTimeout = 10 * time.Second
)

// batch tracks the records that share one sync.
type batch struct {
	// startTime is when the first record was queued.
	startTime time.Time
	// done is closed once the records are synced, or counted as dropped.
	done chan struct{}
	// In the stream Reads, decided is closed once the batch's reads may be answered, or must be refused with err.
	decided    chan struct{}
	err        error
	decideOnce sync.Once
}

// GuardFlushes returns a file system on which a Pebble flush first waits for the records that are already appended.
// A restart does not apply a flushed entry again, so it would not repeat a record that a crash has lost.
// An entry's record must be appended before its Pebble batch is committed.
func (l *Log) GuardFlushes(fileSystem vfs.FS) vfs.FS { return flushGuard{FS: fileSystem, log: l} }

type flushGuard struct {
	vfs.FS
	log *Log
}

func (g flushGuard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == flushCategory {
		for stream, writer := range g.log.writers {
			// No entry has a record of a read.
			if stream != Reads {
				writer.waitForSync()
			}
		}
	}
	return g.FS.Create(name, category)
}

func (w *streamWriter) waitForSync() {
	w.mutex.Lock()
	batches := []*batch{w.writtenBatch, w.queuedBatch}
	if w.queuedBatch != nil {
		async.Notify(w.syncRequested)
	}
	w.mutex.Unlock()
	for _, pending := range batches {
		if pending == nil {
			continue
		}
		select {
		case <-pending.done:
		case <-time.After(time.Until(pending.startTime.Add(blockedTimeout))):
			if !pending.isDone() {
				w.logger.Warn("the audit log is blocked, so a crash would lose its queued records", "stream", w.stream)
				return
			}
		}
	}
}

func (b *batch) isDone() bool {
	select {
	case <-b.done:
		return true
	default:
		return false
	}
}
