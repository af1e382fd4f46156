package bench

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
)

const (
	minRangeBytes = 64 << 10
	maxRangeBytes = 1 << 20
)

// runLarge writes KeyCount keys cyclically for the duration, and then reads them for the same time.
// It ends after the puts if Mix has no gets.
func runLarge(g *generator) error {
	size := int64(g.Size)
	keyCount := int64(max(1, g.getShare(g.KeyCount)))
	var putCount atomic.Int64
	var mutex sync.Mutex
	writtenKeys := map[string]struct{}{}
	err := g.measure(g.Warmup, g.Duration, func(w *worker) bool {
		keyIndex := putCount.Add(1) % keyCount
		key := fmt.Sprintf("large/%d-%d", g.GeneratorIndex, keyIndex)
		err := w.put(key, size, client.Condition{})
		w.record(kindPut, size, err)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			writtenKeys[key] = struct{}{}
		}
		return true
	})
	if (err != nil) || (g.Mix["get"] == 0) {
		return err
	}
	start, err := g.negotiateStartTime()
	if err != nil {
		return err
	}
	keys := slices.Collect(maps.Keys(writtenKeys))
	// Gets cause no reclamation, so they need no warmup.
	err = g.runPhase(start, 0, g.Duration, func(w *worker) bool {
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
			if g.GeneratorIndex != 0 {
				return false
			}
			hadStarted := hasStarted.Swap(true)
			if !hadStarted {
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
		key := keys.pickKey()
		length := min(size, pickLogUniform(minRangeBytes, maxRangeBytes))
		w.record(
			kindGet, length,
			w.getRange(key, getValue(key), client.Range{Offset: w.random.Int64N(size - length + 1), Length: length}),
		)
		return true
	})
}
