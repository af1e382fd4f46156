package stripeio

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// journal/hedging.md gives the reasons for these values.
const (
	minReadHedgeDelay  = 3 * time.Millisecond
	minWriteHedgeDelay = 10 * time.Millisecond
	// initialHedgeDelay applies until a size class has a latency sample. It doubles with each class.
	initialHedgeDelay = 200 * time.Millisecond
	// maxCheckInterval bounds how long a request waits for a server that has been found down.
	maxCheckInterval = 100 * time.Millisecond
	// A request is overdue after overdueFactor hedge delays and at least
	// minOverdueDelay. It is then hedged regardless of the budget.
	overdueFactor   = 4
	minOverdueDelay = 250 * time.Millisecond
	// Every requestsPerHedge requests pay for one hedged request, and at most maxHedgeBurst accumulate.
	requestsPerHedge = 20
	maxHedgeBurst    = 32
	// A server whose hedged request took outlierFactor times as long as the others becomes a suspect.
	outlierFactor      = 2
	minSuspectDuration = 20 * time.Millisecond
	maxSuspectDuration = 2 * time.Second
	// suspicionRetention is how long an expired suspicion lengthens the next one.
	suspicionRetention = time.Minute
	// Size classes end at 64 KiB, 256 KiB, 1 MiB and 4 MiB.
	sizeClassCount = 4
)

// tracker decides when reads, or writes, are hedged, and which disks they avoid.
type tracker struct {
	minHedgeDelay time.Duration
	// suspects holds a suspectMap, which is replaced and never modified.
	suspects atomic.Value

	mutex     sync.Mutex
	latencies [sizeClassCount]struct{ mean, deviation time.Duration }
	// hedgeDebt is the number of requests that must succeed to refill the hedge budget.
	hedgeDebt int
}

// suspectKey has one field set.
type suspectKey struct{ nodeID, diskID uint32 }

type suspicion struct {
	expiry   time.Time
	duration time.Duration
}

type suspectMap map[suspectKey]suspicion

func getSizeClass(size int) int { return min((bits.Len(uint(size-1)>>16)+1)/2, sizeClassCount-1) }

// getHedgeDelay returns the age at which a request of size bytes counts as slow.
// It follows the recent latencies, so it grows when every server is loaded.
func (t *tracker) getHedgeDelay(size int) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latency := t.latencies[getSizeClass(size)]
	if latency.mean == 0 {
		return initialHedgeDelay << getSizeClass(size)
	}
	return max(t.minHedgeDelay, 2*latency.mean+4*latency.deviation)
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

// addSuspect starts a suspicion, twice as long as the previous one unless clearSuspect came in between.
func (t *tracker) addSuspect(key suspectKey) {
	t.updateSuspects(func(suspects suspectMap) {
		if previous := suspects[key]; !time.Now().Before(previous.expiry) {
			duration := min(max(2*previous.duration, minSuspectDuration), maxSuspectDuration)
			suspects[key] = suspicion{time.Now().Add(duration), duration}
		}
	})
}

// clearSuspect notes a prompt answer.
func (t *tracker) clearSuspect(nodeID, diskID uint32) {
	for _, key := range [...]suspectKey{{nodeID: nodeID}, {diskID: diskID}} {
		if _, isPresent := t.getSuspects()[key]; isPresent {
			t.updateSuspects(func(suspects suspectMap) { delete(suspects, key) })
		}
	}
}

func (t *tracker) isSuspect(nodeID, diskID uint32) bool {
	for _, key := range [...]suspectKey{{nodeID: nodeID}, {diskID: diskID}} {
		if found, isPresent := t.getSuspects()[key]; isPresent && time.Until(found.expiry) > 0 {
			return true
		}
	}
	return false
}

func (t *tracker) getSuspects() suspectMap {
	suspects, _ := t.suspects.Load().(suspectMap)
	return suspects
}

func (t *tracker) updateSuspects(update func(suspectMap)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	suspects := suspectMap{}
	for key, kept := range t.getSuspects() {
		if time.Since(kept.expiry) < suspicionRetention {
			suspects[key] = kept
		}
	}
	update(suspects)
	t.suspects.Store(suspects)
}
