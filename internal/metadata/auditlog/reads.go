package auditlog

import (
	"context"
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

// retryWrite repeats a failed batch until it succeeds or ctx ends.
func (w *streamWriter) retryWrite(ctx context.Context, records []*Record) error {
	w.setRetrying(true)
	for {
		err := async.Sleep(ctx, retryInterval)
		if err != nil {
			return err
		}
		// These files hold only copies of records, and one set for each try would evict the earlier files.
		for _, path := range w.files.createdPaths {
			_ = w.files.fs.Remove(path) // A remaining file only repeats some IDs.
		}
		err = w.tryWrite(records)
		if err == nil {
			w.setRetrying(false)
			return nil
		}
	}
}

func (w *streamWriter) setRetrying(isRetrying bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isRetrying = isRetrying
}
