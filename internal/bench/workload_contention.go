package bench

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/client"
)

const contentionReaderCount = 16

// runContention has every worker read a key and replace it on condition that it
// has not changed. Only the winning swaps count as operations.
func runContention(g *generator) error {
	size := int64(g.Size)
	keys := newKeySet("latest/", g.KeyCount, size, size)
	err := errors.Join(g.load(keys), g.waitForAll())
	if err != nil {
		return err
	}
	var readers sync.WaitGroup
	var isFinished atomic.Bool
	for range g.getShare(contentionReaderCount) {
		reader := g.newWorker()
		readers.Go(func() {
			for !isFinished.Load() && g.ctx.Err() == nil {
				_, _, err := reader.getWithPause(keys.pickKey(), g.ReaderPause)
				if err != nil {
					g.reportError(err)
				} else {
					g.addCount("reader_get_count", 1)
				}
			}
		})
	}
	// The readers stop on time: on a store whose read locks starve writers, the last swaps would never end.
	scheduleStop := sync.OnceFunc(func() { time.AfterFunc(g.Warmup+g.Duration, func() { isFinished.Store(true) }) })
	err = g.measure(g.Warmup, g.Duration, func(w *worker) bool {
		scheduleStop()
		w.swap(keys.pickKey(), size)
		return true
	})
	isFinished.Store(true)
	readers.Wait()
	return errors.Join(err, g.waitForAll(), g.readBack(keys))
}

func (w *worker) swap(key string, size int64) {
	replaced, condition, err := w.get(key)
	w.record(kindRacerGet, size, err)
	if err != nil {
		return
	}
	err = w.put(key, size, condition)
	if errors.Is(err, client.ErrPreconditionFailed) {
		w.record(kindLostPut, size, nil)
		return
	}
	w.record(kindPut, size, err)
	if err == nil {
		w.zones = append(w.zones, newSwapZone(replaced))
	}
}
