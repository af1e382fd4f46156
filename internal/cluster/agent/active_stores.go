package agent

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// storeActivityTimeout exceeds the generation lease by the interval at which a store records its count. So a store
// that no witness lists has no lease.
const storeActivityTimeout = clustermap.GenerationLease + 3*time.Second

// activeStores holds the metadata stores that a witness has recently heard of. It is safe for concurrent use.
type activeStores struct {
	mutex sync.Mutex
	// requestTimes is by store ID. Guarded by mutex.
	requestTimes map[uint64]time.Time
}

func (s *activeStores) recordRequest(counts []*protocol.StoreCount) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.requestTimes == nil {
		s.requestTimes = map[uint64]time.Time{}
	}
	if len(s.requestTimes) >= maxWitnessedStores {
		s.removeExpiredLocked()
	}
	for _, count := range counts {
		s.requestTimes[count.StoreId] = now
	}
}

func (s *activeStores) listStoreIDs() []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeExpiredLocked()
	return slices.Sorted(maps.Keys(s.requestTimes))
}

func (s *activeStores) removeExpiredLocked() {
	maps.DeleteFunc(s.requestTimes, func(_ uint64, requestTime time.Time) bool {
		return time.Since(requestTime) >= storeActivityTimeout
	})
}
