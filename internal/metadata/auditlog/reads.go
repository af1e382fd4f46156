package auditlog

import (
	"context"
	"math"
	"os"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// retryInterval separates the tries of a batch of reads.
const retryInterval = time.Second

// AppendReads queues either all of records or none, and does not block. It takes ownership of them.
// After an error, the caller must not answer the reads: no other server has their records.
func (l *Log) AppendReads(records ...*Record) error {
	w := l.writers[Reads]
	w.mutex.Lock()
	defer w.mutex.Unlock()
	err := w.checkWritableLocked()
	if err != nil {
		l.refusedReadCount.Inc()
		return err
	}
	for _, record := range records {
		w.enqueueLocked(record)
	}
	return nil
}

func (w *streamWriter) checkWritableLocked() error {
	written := w.writtenBatch
	isBlocked := (written != nil) && !written.isDone() && (time.Since(written.startTime) > blockedTimeout)
	switch {
	case w.isRetrying || isBlocked:
		return protocol.Errorf(protocol.Code_UNAVAILABLE,
			"the bucket audits its reads, and the metadata server cannot write to its audit_log_directory")
	case w.queuedBytes >= maxQueuedBytes:
		return protocol.Errorf(protocol.Code_OVERLOADED,
			"the bucket audits its reads, and the audit log has %d bytes of unwritten records", w.queuedBytes)
	}
	return nil
}

// IsRefusingReads reports whether the stream Reads is failing or blocked. A full queue does not count.
func (l *Log) IsRefusingReads() bool {
	w := l.writers[Reads]
	w.mutex.Lock()
	defer w.mutex.Unlock()
	err := w.checkWritableLocked()
	return (err != nil) && (protocol.GetCode(err) == protocol.Code_UNAVAILABLE)
}

// finishReads follows a batch's first write, whose result is writeErr. It repeats a failed one until it succeeds or
// ctx ends.
func (w *streamWriter) finishReads(ctx context.Context, records []*Record, writeErr error) {
	for writeErr != nil {
		w.mutex.Lock()
		w.isRetrying = true
		w.mutex.Unlock()
		if async.Sleep(ctx, retryInterval) != nil {
			return
		}
		// These files hold only copies of records, and one set for each try would evict the earlier files.
		for _, path := range w.files.createdPaths {
			_ = w.files.fs.Remove(path) // A remaining file only repeats some IDs.
		}
		writeErr = w.tryWrite(records)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isRetrying = false
	w.unsyncedReads = nil
}

// saveUnwrittenReads writes the records that the stream Reads has not synced to fallbackDirectory.
func (l *Log) saveUnwrittenReads() {
	w := l.writers[Reads]
	w.mutex.Lock()
	records := slices.Concat(w.unsyncedReads, w.queue)
	w.mutex.Unlock()
	if len(records) == 0 {
		return
	}
	// Its maxBytes evicts no file.
	files := fileSeries{fs: w.files.fs, directory: l.fallbackDirectory, stream: Reads, maxBytes: math.MaxInt64}
	fallback := &streamWriter{idPrefix: w.idPrefix, files: files}
	result := make(chan error, 1)
	go func() {
		defer fallback.files.closeFile()
		result <- fallback.writeRecords(records)
	}()
	err := os.ErrDeadlineExceeded
	select {
	case err = <-result:
	case <-time.After(closeTimeout):
	}
	logger := w.logger.With("record_count", len(records), "directory", l.fallbackDirectory)
	if err != nil {
		w.droppedCount.Add(float64(len(records)))
		logger.Error("unwritten audit records of reads are lost", "error", err)
		return
	}
	logger.Warn("saved the unwritten audit records of reads")
}
