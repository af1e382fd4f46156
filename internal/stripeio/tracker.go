package stripeio

import (
	"maps"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// journal/hedging.md gives the reasons for these values.
const (
	minReadHedgeDelay  = 10 * time.Millisecond
	minWriteHedgeDelay = 25 * time.Millisecond
	// initialHedgeDelay applies until a size class has a latency sample.
	initialHedgeDelay = 200 * time.Millisecond
	// A request is overdue after overdueFactor hedge delays and at least
	// minOverdueDelay. It is then hedged regardless of the budget.
	overdueFactor   = 4
	minOverdueDelay = 250 * time.Millisecond
	// Every requestsPerHedge requests pay for one hedged request, and at most maxHedgeBurst accumulate.
	requestsPerHedge = 20
	maxHedgeBurst    = 32
	// A server whose hedged request took outlierFactor times as long as the others is avoided for suspectDuration.
	outlierFactor   = 2
	suspectDuration = time.Second
	// Size classes end at 64 KiB, 256 KiB, 1 MiB and 4 MiB.
	sizeClassCount = 4
)

// tracker decides when reads, or writes, are hedged, and which disks they avoid.
type tracker struct {
	minHedgeDelay time.Duration
	// suspects maps to expiry times. It is replaced, never modified, and is nil before the first suspect.
	suspects atomic.Pointer[map[suspectKey]time.Time]

	mutex     sync.Mutex
	latencies [sizeClassCount]struct{ mean, deviation time.Duration }
	// hedgeDebt is the number of requests that must succeed to refill the hedge budget.
	hedgeDebt int
}

// suspectKey has one field set.
type suspectKey struct{ nodeID, diskID uint32 }

func getSizeClass(size int) int { return min((bits.Len(uint(size-1)>>16)+1)/2, sizeClassCount-1) }

// getHedgeDelay returns the age at which a request of size bytes counts as slow.
// It follows the recent latencies, so it grows when every server is loaded.
func (t *tracker) getHedgeDelay(size int) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latency := t.latencies[getSizeClass(size)]
	if latency.mean == 0 {
		return initialHedgeDelay
	}
	return max(t.minHedgeDelay, 2*latency.mean+4*latency.deviation)
}

func isOverdue(age, hedgeDelay time.Duration) bool {
	return age >= max(minOverdueDelay, overdueFactor*hedgeDelay)
}

// recordSuccess notes the highest latency among the requestCount successful requests of one operation.
func (t *tracker) recordSuccess(size, requestCount int, sample time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hedgeDebt = max(t.hedgeDebt-requestCount, 0)
	latency := &t.latencies[getSizeClass(size)]
	if latency.mean == 0 {
		latency.mean, latency.deviation = max(sample, 1), sample/2
		return
	}
	latency.deviation += ((sample - latency.mean).Abs() - latency.deviation) / 16
	latency.mean += (sample - latency.mean) / 16
}

// acquireHedges reports whether the budget covers requestCount hedged requests, and charges them.
func (t *tracker) acquireHedges(requestCount int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	debt := t.hedgeDebt + requestCount*requestsPerHedge
	if debt > maxHedgeBurst*requestsPerHedge {
		return false
	}
	t.hedgeDebt = debt
	return true
}

// recordFailure makes the call's disk or server a suspect, unless the error concerns only the request.
func (t *tracker) recordFailure(failed *call) {
	switch protocol.GetCode(failed.err) {
	case protocol.Code_DISK_FULL, protocol.Code_DISK_OFFLINE:
		t.addSuspect(suspectKey{diskID: failed.diskID})
	case protocol.Code_UNAVAILABLE, protocol.Code_OUTCOME_UNKNOWN:
		t.addSuspect(suspectKey{nodeID: failed.nodeID})
	}
}

func (t *tracker) addSuspect(key suspectKey) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	suspects := map[suspectKey]time.Time{}
	if previous := t.suspects.Load(); previous != nil {
		if now.Before((*previous)[key]) {
			return
		}
		maps.Copy(suspects, *previous)
		maps.DeleteFunc(suspects, func(_ suspectKey, expiry time.Time) bool { return !now.Before(expiry) })
	}
	suspects[key] = now.Add(suspectDuration)
	t.suspects.Store(&suspects)
}

func (t *tracker) isSuspect(nodeID, diskID uint32) bool {
	suspects := t.suspects.Load()
	if suspects == nil {
		return false
	}
	for _, key := range [...]suspectKey{{nodeID: nodeID}, {diskID: diskID}} {
		if expiry, isPresent := (*suspects)[key]; isPresent && time.Until(expiry) > 0 {
			return true
		}
	}
	return false
}
