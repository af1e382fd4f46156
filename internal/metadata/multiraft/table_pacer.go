package multiraft

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

// See journal/metadata-stalls.md for the measurements behind these values.
const (
	// A paced job works for at least minWorkSlice, and then sleeps up to maxPauseFactor times as long.
	minWorkSlice   = time.Millisecond
	maxPauseFactor = 4
	maxTablePause  = 20 * time.Millisecond
	// backlogCheckInterval spaces the reads of Pebble's metrics, which take its mutex.
	backlogCheckInterval = 50 * time.Millisecond

	// The pauses reach zero at any of these. All are far below the thresholds at which Pebble stalls writes.
	unpacedMemTableCount = 3
	unpacedSublevelCount = 2 * compactedSublevelCount
	unpacedDebtBytes     = 16 << 30
)

// tablePacer is the database's file system. It spreads flushes and compactions over time while they keep up.
//
// At full speed each takes a core and saturates the disk for seconds. That delays the log's fsyncs and, on a busy
// machine, every packet. Pacing changes only when tables are written.
type tablePacer struct {
	vfs.FS
	// writeSignal wakes watchBacklog.
	writeSignal chan struct{}
	// pauseFactor is the ratio of a pause to the work before it. It is 0 unless watchBacklog runs.
	pauseFactor atomic.Int64
	// waiterCount is the number of callers that wait for a flush. A positive count suspends pacing.
	waiterCount atomic.Int32
}

// Create implements vfs.FS.
func (p *tablePacer) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(name, category)
	isTable := (category == "pebble-memtable-flush") || (category == "pebble-compaction")
	if (err != nil) || !isTable {
		return file, err
	}
	return &pacedFile{File: file, pacer: p, sliceStartTime: time.Now()}, nil
}

// watchBacklog updates pauseFactor while tables are being written, until ctx ends.
func (p *tablePacer) watchBacklog(ctx context.Context, db *pebble.DB) {
	defer p.pauseFactor.Store(0)
	for async.Sleep(ctx, backlogCheckInterval) == nil {
		p.pauseFactor.Store(computePauseFactor(db.Metrics()))
		select {
		case <-p.writeSignal:
		case <-ctx.Done():
		}
	}
}

// computePauseFactor falls in steps as the backlog grows, so jobs settle at the lowest speed that keeps up.
func computePauseFactor(metrics *pebble.Metrics) int64 {
	if metrics.MemTable.Count >= unpacedMemTableCount {
		return 0
	}
	excessSublevelCount := int64(metrics.Levels[0].Sublevels) - compactedSublevelCount
	sublevelSteps := maxPauseFactor * excessSublevelCount / (unpacedSublevelCount - compactedSublevelCount)
	debtSteps := maxPauseFactor * int64(metrics.Compact.EstimatedDebt) / unpacedDebtBytes
	return max(maxPauseFactor-max(sublevelSteps, debtSteps), 0)
}

// pacedFile is a table that is being written. Pebble's job waits for each Write, so a pause there suspends the job.
type pacedFile struct {
	vfs.File
	pacer          *tablePacer
	sliceStartTime time.Time
}

func (f *pacedFile) Write(data []byte) (int, error) {
	workDuration := time.Since(f.sliceStartTime)
	if workDuration >= minWorkSlice {
		async.Notify(f.pacer.writeSignal)
		if f.pacer.waiterCount.Load() == 0 {
			time.Sleep(min(time.Duration(f.pacer.pauseFactor.Load())*workDuration, maxTablePause))
		}
		f.sliceStartTime = time.Now()
	}
	return f.File.Write(data)
}
