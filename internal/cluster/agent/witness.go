package agent

import (
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxWitnessedStores bounds the witness. Beyond it, the store whose count advanced least recently is forgotten.
const maxWitnessedStores = 1024

// witness remembers the highest sync count seen for each metadata store.
type witness struct {
	mutex sync.Mutex
	// counts is ordered by the time of the last advance. Its elements are never modified.
	counts []*protocol.SyncCount
	// revision grows with every change of counts.
	revision uint64
	sources  []func(storeID uint64) uint64
}

func (w *witness) record(counts []*protocol.SyncCount) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, count := range counts {
		index := w.findLocked(count.StoreId)
		switch {
		case index >= 0 && w.counts[index].Count >= count.Count:
			continue
		case index >= 0:
			w.counts = slices.Delete(w.counts, index, index+1)
		case len(w.counts) == maxWitnessedStores:
			w.counts = slices.Delete(w.counts, 0, 1)
		}
		w.counts = append(w.counts, count)
		w.revision++
	}
}

func (w *witness) findLocked(storeID uint64) int {
	return slices.IndexFunc(w.counts, func(count *protocol.SyncCount) bool { return count.StoreId == storeID })
}

func (w *witness) addSource(source func(storeID uint64) uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.sources = append(w.sources, source)
}

func (w *witness) getCount(storeID uint64) (count uint64) {
	w.mutex.Lock()
	index := w.findLocked(storeID)
	if index >= 0 {
		count = w.counts[index].Count
	}
	sources := w.sources
	w.mutex.Unlock()
	for _, source := range sources {
		count = max(count, source(storeID))
	}
	return count
}

func (w *witness) listCounts() ([]*protocol.SyncCount, uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.counts), w.revision
}
