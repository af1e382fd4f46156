// Package auditlog writes a metadata server's audit records to rotating files of JSON lines.
// Appending never waits for I/O: a record that cannot be queued or written is dropped and counted.
// The stream Reads drops nothing: a read is answered only once its record is synced; see reads.go.
//
// Each Stream has a bounded queue and one goroutine, which owns the stream's files. It takes the whole queue, encodes
// it, and syncs once. Appenders share only the queue's mutex with it, and that is never held during I/O.
// Besides reads, only a flush of the database waits for records; see Log.GuardFlushes.
// Package metadata decides what is recorded; docs/reference/audit-log.md has the fields and the guarantee.
package auditlog

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

const (
	// syncInterval separates the batches that no request waits for, since they may share a disk with the Raft log.
	syncInterval = 250 * time.Millisecond
	closeTimeout = 2 * time.Second
	// maxQueuedBytes bounds a stream's queue, in which a record counts as recordBytes plus its key and request.
	maxQueuedBytes = 32 << 20
	recordBytes    = 320
	// maxWriteBytes is the size from which encoded lines are written.
	maxWriteBytes = 64 << 10
	// The default of Options.MaxStreamBytes is a hundredth of the file system, up to maxDefaultStreamBytes.
	maxDefaultStreamBytes = 1 << 30
)

// Stream names a series of files with a queue and a size limit of its own, so that frequent records evict no rare ones.
type Stream string

// The streams.
const (
	Overwrites     Stream = "overwrites"
	Deletes        Stream = "deletes"
	Administration Stream = "admin"
	Creates        Stream = "creates"
	Reads          Stream = "reads"
	Refusals       Stream = "refusals"
)

// Options configures a Log.
type Options struct {
	FS        vfs.FS
	Directory string
	// ServerName begins the IDs of the records that no log entry identifies.
	ServerName string
	// MaxStreamBytes bounds the files of each stream. 0 selects the default.
	MaxStreamBytes int64
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Log is safe for concurrent use.
type Log struct {
	writers map[Stream]*streamWriter
	cancel  context.CancelFunc
	// refusedReadCount counts the failures of AppendReads.
	refusedReadCount prometheus.Counter
}

// Open creates the directory and starts the writers.
func Open(options Options) (*Log, error) {
	err := filesystem.CreateDirectory(options.FS, options.Directory)
	if err != nil {
		return nil, err
	}
	usage, err := options.FS.GetDiskUsage(options.Directory)
	if err != nil {
		return nil, err
	}
	maxBytes := cmp.Or(options.MaxStreamBytes, int64(min(usage.TotalBytes/100, maxDefaultStreamBytes)))
	droppedCounts := promauto.With(options.Registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "cpstore_audit_log_dropped_records_total",
		Help: "Audit records that this server did not write, because its log was blocked or failed.",
	}, []string{"stream"})
	ctx, cancel := context.WithCancel(context.Background())
	l := &Log{writers: map[Stream]*streamWriter{}, cancel: cancel}
	l.refusedReadCount = promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "cpstore_audit_log_refused_reads_total",
		Help: "Requests that this server refused because it could not record their reads.",
	})
	for _, stream := range []Stream{Overwrites, Deletes, Administration, Creates, Reads, Refusals} {
		l.writers[stream] = &streamWriter{
			idPrefix:      fmt.Sprintf("%s-%016x-", options.ServerName, rand.Uint64()),
			files:         fileSeries{fs: options.FS, directory: options.Directory, stream: stream, maxBytes: maxBytes},
			stream:        stream,
			logger:        options.Logger,
			failureLog:    rate.Sometimes{Interval: time.Minute},
			droppedCount:  droppedCounts.WithLabelValues(string(stream)),
			wakeUp:        make(chan struct{}, 1),
			syncRequested: make(chan struct{}, 1),
			done:          make(chan struct{}),
		}
		// Any key can fill these streams.
		if (stream == Reads) || (stream == Refusals) || (stream == Creates) {
			l.writers[stream].files.evictor = &fairEvictor{}
		}
		go l.writers[stream].runWrites(ctx)
	}
	promauto.With(options.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "cpstore_audit_log_refusing_reads",
		Help: "1 while this server cannot write the records of reads, because its log fails or is blocked.",
	}, func() float64 {
		if l.IsRefusingReads() {
			return 1
		}
		return 0
	})
	return l, nil
}

// AppendRecord takes ownership of record, and does not block.
func (l *Log) AppendRecord(stream Stream, record *Record) { l.writers[stream].enqueueRecord(record) }

// Close writes the queued records, but waits for closeTimeout at most.
func (l *Log) Close() {
	l.cancel()
	timeout := time.After(closeTimeout)
	for _, writer := range l.writers {
		select {
		case <-writer.done:
		case <-timeout:
			return
		}
	}
}

type streamWriter struct {
	stream Stream
	// idPrefix and Record.sequence identify a record without a log index.
	idPrefix     string
	logger       *slog.Logger
	droppedCount prometheus.Counter
	wakeUp       chan struct{}
	// syncRequested ends the pause between two batches.
	syncRequested chan struct{}
	done          chan struct{}

	// These belong to runWrites.
	files      fileSeries
	buffer     bytes.Buffer
	failureLog rate.Sometimes

	mutex        sync.Mutex
	queue        []*Record
	queuedBytes  int
	lastSequence uint64
	// isRetrying is set while the stream Reads repeats a failed write.
	isRetrying bool
	// queuedBatch is nil while queue is empty. writtenBatch is its predecessor, which may be done.
	// Only runWrites assigns writtenBatch, and reads it without mutex.
	queuedBatch, writtenBatch *batch
}

func (w *streamWriter) enqueueRecord(record *Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedBytes {
		w.droppedCount.Inc()
		return
	}
	w.enqueueLocked(record)
}

func (w *streamWriter) enqueueLocked(record *Record) {
	w.lastSequence++
	record.sequence = w.lastSequence
	if w.queuedBatch == nil {
		w.queuedBatch = &batch{startTime: time.Now(), done: make(chan struct{}), decided: make(chan struct{})}
	}
	w.queue = append(w.queue, record)
	w.queuedBytes += recordBytes + len(record.Key) + len(record.Request)
	async.Notify(w.wakeUp)
	// A read waits for its record. The batches of a run's removal can fill the queue within syncInterval.
	if (w.stream == Reads) || (w.queuedBytes >= maxQueuedBytes/8) {
		async.Notify(w.syncRequested)
	}
}

func (w *streamWriter) takeRecords() []*Record {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	records := w.queue
	w.queue = nil
	w.queuedBytes = 0
	w.writtenBatch = w.queuedBatch
	w.queuedBatch = nil
	return records
}

func (w *streamWriter) runWrites(ctx context.Context) {
	defer close(w.done)
	defer w.files.evictor.waitForEviction()
	defer w.files.closeFile()
	for {
		select {
		case <-w.wakeUp:
			w.flushQueue(ctx)
			select {
			case <-time.After(syncInterval):
			case <-w.syncRequested:
			case <-ctx.Done(): // The next iteration handles it.
			}
		case <-ctx.Done():
			w.flushQueue(ctx)
			return
		}
	}
}

// flushQueue counts a failed batch as dropped, although a part of it may be on disk.
func (w *streamWriter) flushQueue(ctx context.Context) {
	records := w.takeRecords()
	if len(records) == 0 {
		return
	}
	defer close(w.writtenBatch.done)
	err := w.tryWrite(records)
	if w.stream == Reads {
		w.finishReads(ctx, records, err)
	} else if err != nil {
		w.droppedCount.Add(float64(len(records)))
	}
}

func (w *streamWriter) tryWrite(records []*Record) error {
	w.files.createdPaths = nil
	err := w.writeRecords(records)
	if filesystem.IsFull(err) {
		hasFreedSpace := w.files.evictOnFullDisk()
		if hasFreedSpace {
			err = w.writeRecords(records)
		}
	}
	if err != nil {
		// The file may end within a line.
		w.files.closeFile()
		w.failureLog.Do(func() { w.logger.Error("cannot write the audit log", "stream", w.stream, "error", err) })
	}
	return err
}

func (w *streamWriter) writeRecords(records []*Record) error {
	w.files.closeIfRotatedExternally()
	w.buffer.Reset()
	encoder := newLineEncoder(&w.buffer, w.idPrefix)
	for index, record := range records {
		err := encoder.encodeRecord(record)
		if (err == nil) && ((w.buffer.Len() >= maxWriteBytes) || (index == len(records)-1)) {
			err = w.files.writeLines(w.buffer.Bytes())
			w.buffer.Reset()
		}
		if err != nil {
			return err
		}
	}
	return w.files.syncFile()
}
