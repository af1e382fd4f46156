package agent

import (
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxWitnessedStores bounds the witness. Beyond it, the store whose count advanced least recently is forgotten.
const maxWitnessedStores = 1024

// heardCounts remembers the highest sync count seen for each metadata store.
type heardCounts struct {
	mutex sync.Mutex
	// counts is ordered by the time of the last advance. Its elements are never modified.
	counts []*protocol.SyncCount
	// revision grows with every change of counts.
	revision uint64
	sources  []func(storeID uint64) uint64
}

func (h *heardCounts) record(counts []*protocol.SyncCount) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, count := range counts {
		index := h.findLocked(count.StoreId)
		switch {
		case index >= 0 && h.counts[index].Count >= count.Count:
			continue
		case index >= 0:
			h.counts = slices.Delete(h.counts, index, index+1)
		case len(h.counts) == maxWitnessedStores:
			h.counts = slices.Delete(h.counts, 0, 1)
		}
		h.counts = append(h.counts, count)
		h.revision++
	}
}

func (h *heardCounts) findLocked(storeID uint64) int {
	return slices.IndexFunc(h.counts, func(count *protocol.SyncCount) bool { return count.StoreId == storeID })
}

// hasCount ignores the sources.
func (h *heardCounts) hasCount(storeID uint64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.findLocked(storeID) >= 0
}

func (h *heardCounts) addSource(source func(storeID uint64) uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.sources = append(h.sources, source)
}

func (h *heardCounts) getCount(storeID uint64) (count uint64) {
	h.mutex.Lock()
	index := h.findLocked(storeID)
	if index >= 0 {
		count = h.counts[index].Count
	}
	sources := h.sources
	h.mutex.Unlock()
	for _, source := range sources {
		count = max(count, source(storeID))
	}
	return count
}

func (h *heardCounts) listCounts() ([]*protocol.SyncCount, uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.counts), h.revision
}
