package auditlog

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// retryInterval separates the tries of a batch of reads.
const retryInterval = time.Second

var errLogUnwritable = protocol.Errorf(protocol.Code_UNAVAILABLE,
	"the bucket audits its reads, and the metadata server cannot write to its audit_log_directory")

// PendingReads is the result of AppendReads. Its zero value stands for no record.
type PendingReads struct {
	log   *Log
	batch *batch
	err   error
}

// IsEmpty reports whether p is the zero value, for which WaitForSync returns nil at once.
func (p PendingReads) IsEmpty() bool { return p.log == nil }

// WaitForSync returns nil once the records are durable. After an error, the caller must not answer the reads: no other
// server has their records.
func (p PendingReads) WaitForSync(ctx context.Context) error {
	err := p.err
	if p.batch != nil {
		select {
		case <-p.batch.decided:
			err = p.batch.err
		case <-time.After(time.Until(p.batch.startTime.Add(blockedTimeout))):
			err = errLogUnwritable
		case <-ctx.Done():
			return errLogUnwritable
		}
	}
	if err != nil {
		p.log.refusedReadCount.Inc()
	}
	return err
}

// AppendReads queues either all of records or none, and does not block. It takes ownership of them.
func (l *Log) AppendReads(records ...*Record) PendingReads {
	if len(records) == 0 {
		return PendingReads{}
	}
	w := l.writers[Reads]
	w.mutex.Lock()
	defer w.mutex.Unlock()
	err := w.checkWritableLocked()
	if err != nil {
		return PendingReads{log: l, err: err}
	}
	for _, record := range records {
		w.enqueueLocked(record)
	}
	return PendingReads{log: l, batch: w.queuedBatch}
}

func (w *streamWriter) checkWritableLocked() error {
	written := w.writtenBatch
	isBlocked := (written != nil) && !written.isDone() && (time.Since(written.startTime) > blockedTimeout)
	switch {
	case w.isRetrying || isBlocked:
		return errLogUnwritable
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

// finishReads follows a batch's first write, whose result is writeErr. After a failure it refuses the waiting reads,
// and repeats the write until it succeeds or ctx ends.
func (w *streamWriter) finishReads(ctx context.Context, records []*Record, writeErr error) {
	for writeErr != nil {
		w.mutex.Lock()
		w.isRetrying = true
		w.writtenBatch.decideReads(errLogUnwritable)
		w.queuedBatch.decideReads(errLogUnwritable)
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
	w.writtenBatch.decideReads(nil)
}

// decideReads keeps the first decision. b may be nil.
func (b *batch) decideReads(err error) {
	if b == nil {
		return
	}
	b.decideOnce.Do(func() {
		b.err = err
		close(b.decided)
	})
}
