package bench

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/payload"
)

const (
	minRangeBytes = 64 << 10
	maxRangeBytes = 1 << 20
)

// runLarge writes up to KeyCount objects for half the duration, then reads them for the other half.
func runLarge(g *generator) error {
	size := int64(g.Size)
	var remainingCount atomic.Int64
	remainingCount.Store(int64(max(1, g.getShare(g.KeyCount))))
	var mutex sync.Mutex
	var keys []string
	err := g.measure(0, g.Duration/2, func(w *worker) bool {
		if remainingCount.Add(-1) < 0 {
			return false
		}
		key := newUniqueKey("large/")
		err := w.put(key, size, client.Condition{})
		w.record(kindPut, size, err)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			keys = append(keys, key)
		}
		return true
	})
	if err != nil {
		return err
	}
	err = g.measure(0, g.Duration/2, func(w *worker) bool {
		if len(keys) > 0 {
			_, _, err := w.get(keys[w.random.IntN(len(keys))])
			w.record(kindGet, size, err)
		}
		return len(keys) > 0
	})
	if err != nil || g.StreamSize == 0 {
		return err
	}
	return g.runStream(int64(g.StreamSize))
}

// runStream has the first generator write one object and read it.
func (g *generator) runStream(size int64) error {
	const key = "stream"
	measureOnce := func(kind operationKind, transfer func(*worker) error) error {
		var hasStarted atomic.Bool
		return g.measure(0, g.Duration, func(w *worker) bool {
			if g.GeneratorIndex == 0 && !hasStarted.Swap(true) {
				w.record(kind, size, transfer(w))
			}
			return false
		})
	}
	return errors.Join(
		measureOnce(kindLargePut, func(w *worker) error {
			return w.put(key, size, client.Condition{})
		}),
		measureOnce(kindLargeGet, func(w *worker) error {
			_, _, err := w.get(key)
			return err
		}),
	)
}

func runRange(g *generator) error {
	size := int64(g.Size)
	keys := newKeySet("range/", g.KeyCount, size, size)
	// Every generator derives a key's content from the key.
	getValue := func(key string) payload.Value {
		content := payload.NewValue(key, size)
		content.Seed = content.KeyHash
		return content
	}
	g.announcePhase("writing the objects")
	err := g.forEachOwnKey(keys.count, size, func(w *worker, index int) error {
		key := keys.getKey(index)
		_, err := w.pickStore().put(g.ctx, key, getValue(key).NewReader(), client.PutOptions{})
		return err
	})
	if err != nil {
		return err
	}
	return g.measure(g.Warmup, g.Duration, func(w *worker) bool {
		key, length := keys.pickKey(), min(size, pickLogUniform(minRangeBytes, maxRangeBytes))
		w.record(kindGet, length, w.getRange(key, getValue(key), client.Range{Offset: w.random.Int64N(size - length + 1), Length: length}))
		return true
	})
}
