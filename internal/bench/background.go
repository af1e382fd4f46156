package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/async"
)

const (
	pollInterval       = time.Second
	bulkJobConcurrency = 8
	defaultBulkBytes   = 8 << 20
)

// backgroundLoad is the pollers, the watchers and the bulk jobs that run beside one phase of a workload.
// Their operations are verified and reported, but are not part of the workload's rate.
type backgroundLoad struct {
	workers []*worker
	group   sync.WaitGroup
	// cancel lets the operations in flight finish, and starts no more.
	cancel context.CancelFunc
}

func (g *generator) startBackgroundLoad() *backgroundLoad {
	ctx, cancel := context.WithCancel(g.ctx)
	load := &backgroundLoad{cancel: cancel}
	startWorker := func(ownStore store, run func(*worker, context.Context)) {
		started := g.newWorker()
		started.ownStore = ownStore
		load.workers = append(load.workers, started)
		load.group.Go(func() { run(started, ctx) })
	}
	for _, poller := range g.pollerStores {
		startWorker(poller, (*worker).pollManifest)
	}
	for _, job := range g.bulkStores {
		for range bulkJobConcurrency {
			startWorker(job, (*worker).transferBulkObjects)
		}
	}
	g.startWatchers(startWorker)
	return load
}

// pollManifest checks every pollInterval, until ctx ends, for a manifest that is never written.
func (w *worker) pollManifest(ctx context.Context) {
	key := newUniqueKey("polled/") + "/" + client.ManifestName
	for dueTime := w.getTime() + rand.Int64N(int64(pollInterval)); ; dueTime += int64(pollInterval) {
		_ = async.Sleep(ctx, time.Duration(dueTime-w.getTime())) // ctx is checked next.
		if ctx.Err() != nil {
			return
		}
		w.intendedStart = dueTime
		w.record(kindPoll, 0, w.checkAbsent(key))
	}
}

// transferBulkObjects overwrites one key and reads it back, in a closed loop until ctx ends.
func (w *worker) transferBulkObjects(ctx context.Context) {
	key := newUniqueKey("bulk/")
	size := int64(w.BulkSize)
	w.intendedStart = w.getTime()
	for ctx.Err() == nil {
		err := w.put(key, size, client.Condition{})
		w.record(kindBulkPut, size, err)
		if err == nil {
			_, _, err = w.get(key)
			w.record(kindBulkGet, size, err)
		}
	}
}
