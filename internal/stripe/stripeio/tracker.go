package stripeio

import (
	"math"
	"math/bits"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// journal/hedging.md gives the reasons for these values.
const (
	minReadHedgeDelay  = 3 * time.Millisecond
	minWriteHedgeDelay = 10 * time.Millisecond
	// The first answers to a job's concurrent requests are the fastest, so their median is far too short.
	minJobHedgeDelay = 50 * time.Millisecond
	// initialHedgeDelay applies until a size class has a latency sample. It doubles with each class.
	initialHedgeDelay = 200 * time.Millisecond
	// The hedge delay is this multiple of the median latency.
	hedgeFactor     = 1.5
	bulkHedgeFactor = 3
	// A hedged request is lost if it is unanswered after outlierFactor times the latency of the answered ones.
	outlierFactor = 2
	// maxUsualSlowness is a factor of 1.4.
	maxUsualSlowness = 0.5
	// Size classes end at 64 KiB, 256 KiB, 1 MiB and 4 MiB.
	sizeClassCount = 4
)

// tracker decides when reads, or writes, are hedged, and which servers they avoid.
type tracker struct {
	minHedgeDelay time.Duration
	budget        budget

	mutex            sync.Mutex
	latencies        [sizeClassCount]latencyWindow
	slownessByNodeID map[protocol.NodeID]slownessAverage
}

func newTracker(minHedgeDelay time.Duration) tracker {
	return tracker{
		minHedgeDelay:    minHedgeDelay,
		budget:           budget{available: make(chan struct{}, 1)},
		slownessByNodeID: map[protocol.NodeID]slownessAverage{},
	}
}

func getSizeClass(size int) int { return min((bits.Len(uint(size-1)>>16)+1)/2, sizeClassCount-1) }

// getHedgeDelay returns the age from which a request of size bytes may be hedged. isDown describes its server, and
// counts only before the first latency sample, since a congested client takes healthy servers for unresponsive.
func (t *tracker) getHedgeDelay(size int, isDown bool) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	median := t.latencies[getSizeClass(size)].median
	if (median == 0) && !isDown {
		return initialHedgeDelay << getSizeClass(size)
	}
	factor := hedgeFactor
	if size > bulkBytes {
		factor = bulkHedgeFactor
	}
	return max(time.Duration(factor*float64(median)), t.minHedgeDelay)
}

// getJobHedgeDelay returns the least hedge delay of an operation that is part of a job. A hedged request that was
// answered shows how long a healthy server takes at present, as on a client machine that is short of processor time.
func (t *tracker) getJobHedgeDelay(size int) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return max(t.latencies[getSizeClass(size)].getFutileLatency(time.Now()), minJobHedgeDelay)
}

// recordSuccess updates the latencies and the budget from the calls, of size bytes each, of a successful operation.
func (t *tracker) recordSuccess(size int, calls []*call) {
	now := time.Now()
	minLatency, maxLatency := getLatencyRange(calls)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	window := &t.latencies[getSizeClass(size)]
	// A delay that all requests share is no server's fault, and no latency below minHedgeDelay makes a server slow.
	baseline := max(window.median, min(minLatency, window.lastMinimum), t.minHedgeDelay/2)
	window.lastMinimum = minLatency
	var successCount, refundCount int
	for _, call := range calls {
		var latency time.Duration
		switch {
		case call.isSuccessful():
			latency = call.latency
			successCount++
			if call.isHedged() {
				window.recordFutileHedge(latency, now)
			}
		case call.isInFlight && call.isHedged():
			latency = now.Sub(call.startedAt)
		case !call.hasServerFailed():
			continue
		}
		// The age of a lost request depends on the hedge delay, so it must not feed back into the median.
		slowness := maxSlownessSample
		if call.hasServerFailed() || (latency > outlierFactor*maxLatency) {
			refundCount += call.hedgeCost
		} else {
			window.addSample(latency)
			slowness = math.Log2(float64(latency) / float64(baseline))
		}
		value := t.getSlownessLocked(call.nodeID, now)
		value += (min(max(slowness, minSlownessSample), maxSlownessSample) - value) * slownessSampleWeight
		t.setSlownessLocked(call.nodeID, min(value, maxSlowness), getSizeClass(size), now)
	}
	t.budget.repay(successCount, refundCount)
}

// getMedianLocked is at least the latency below which no server is slow.
func (t *tracker) getMedianLocked(sizeClass int) time.Duration {
	return max(t.latencies[sizeClass].median, t.minHedgeDelay/2)
}

func (t *tracker) getSlownessLocked(nodeID protocol.NodeID, now time.Time) float64 {
	average := t.slownessByNodeID[nodeID]
	return average.getValue(now, t.getMedianLocked(average.sizeClass))
}

func (t *tracker) setSlownessLocked(nodeID protocol.NodeID, value float64, sizeClass int, now time.Time) {
	t.slownessByNodeID[nodeID] = slownessAverage{
		value: value, updatedAt: now, median: t.getMedianLocked(sizeClass), sizeClass: sizeClass,
	}
}

// getLatencyRange requires a successful call.
func getLatencyRange(calls []*call) (minLatency, maxLatency time.Duration) {
	minLatency = math.MaxInt64
	for _, call := range calls {
		if call.isSuccessful() {
			minLatency = min(minLatency, call.latency)
			maxLatency = max(maxLatency, call.latency)
		}
	}
	return minLatency, maxLatency
}

// getHealth returns healthy or slow.
func (t *tracker) getHealth(nodeID protocol.NodeID) health {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The first comparison spares most servers the second.
	if (t.slownessByNodeID[nodeID].value > slownessThreshold) &&
		(t.getSlownessLocked(nodeID, time.Now()) > slownessThreshold) {
		return slow
	}
	return healthy
}

// hasUsualLatency is false for a server that the ranking of sources would mostly avoid.
func (t *tracker) hasUsualLatency(nodeID protocol.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.slownessByNodeID[nodeID].value <= maxUsualSlowness
}

// considerServer returns the slowness of a server that an operation could use, and decays it.
func (t *tracker) considerServer(nodeID protocol.NodeID) float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	average := t.slownessByNodeID[nodeID]
	average.value *= slownessDecayFactor
	t.slownessByNodeID[nodeID] = average
	return t.getSlownessLocked(nodeID, time.Now())
}

// considerSlowServer is considerServer for a write. It reports whether this write should probe the server, which
// stays slow for the others until the probe has ended.
func (t *tracker) considerSlowServer(nodeID protocol.NodeID) (isProbe bool) {
	slowness := t.considerServer(nodeID)
	if slowness > slownessThreshold {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setSlownessLocked(nodeID, probedSlowness, t.slownessByNodeID[nodeID].sizeClass, time.Now())
	return true
}
