package agent

import (
	"maps"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// storeActivityTimeout exceeds the time for which a run of recover may need to look back.
const storeActivityTimeout = time.Hour

// activeStores holds the metadata stores that a witness has recently heard of. It is safe for concurrent use.
type activeStores struct {
	mutex sync.Mutex
	// requestTimes is by store ID. Guarded by mutex.
	requestTimes map[uint64]time.Time
}

func (s *activeStores) recordRequest(counts ...*protocol.StoreCount) {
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

func (s *activeStores) listActivities() (activities []*protocol.StoreActivity) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeExpiredLocked()
	for storeID, requestTime := range s.requestTimes {
		idleMs := uint64(time.Since(requestTime).Milliseconds())
		activities = append(activities, &protocol.StoreActivity{StoreId: storeID, IdleMs: idleMs})
	}
	return activities
}

func (s *activeStores) removeExpiredLocked() {
	maps.DeleteFunc(s.requestTimes, func(_ uint64, requestTime time.Time) bool {
		return time.Since(requestTime) >= storeActivityTimeout
	})
}
