package stripeio

import (
	"errors"
	"math"
	"math/bits"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// journal/hedging.md gives the reasons for these values.
const (
	minReadHedgeDelay  = 3 * time.Millisecond
	minWriteHedgeDelay = 10 * time.Millisecond
	// initialHedgeDelay applies until a size class has a latency sample. It doubles with each class.
	initialHedgeDelay = 200 * time.Millisecond
	// The hedge delay is a multiple of the median latency: minHedgeFactor while the budget is full,
	// and doubled hedgeFactorDoublingCount times while it is empty. So the budget goes to the slowest requests.
	minHedgeFactor           = 1.5
	minBulkHedgeFactor       = 3
	hedgeFactorDoublingCount = 3
	// maxCheckInterval bounds how long a request waits for a server that has been found down.
	maxCheckInterval = 100 * time.Millisecond
	// A request is overdue after overdueFactor times the hedge delay of a full budget, and at least
	// minOverdueDelay. It is then hedged regardless of the budget.
	overdueFactor        = 12
	initialOverdueFactor = 4
	minOverdueDelay      = 250 * time.Millisecond
	// A congested client takes healthy servers for unresponsive, so that verdict counts only
	// for a request older than unhealthyFactor times the median latency.
	unhealthyFactor = 6
	// While no server answers, the cause is probably this client, and the budget binds for maxSilenceDuration.
	maxSilenceDuration = 2 * time.Second
	// Every requestsPerHedge requests pay for one hedged request, and at most maxHedgeBurst accumulate.
	requestsPerHedge = 20
	maxHedgeBurst    = 32
	maxHedgeDebt     = maxHedgeBurst * requestsPerHedge
	// hedgePenalty is charged for a hedge that the original request outran, and for an OVERLOADED reply.
	hedgePenalty = 2 * requestsPerHedge
	// A hedged request is lost if it is unanswered after outlierFactor times the latency of the answered ones.
	outlierFactor      = 2
	minSuspectDuration = 20 * time.Millisecond
	maxSuspectDuration = 2 * time.Second
	// Size classes end at 64 KiB, 256 KiB, 1 MiB and 4 MiB.
	sizeClassCount = 4
)

// tracker decides when reads, or writes, are hedged, and which disks they avoid.
// Its maps hold at most one element for each server and disk of the cluster.
type tracker struct {
	minHedgeDelay time.Duration

	mutex            sync.Mutex
	latencies        [sizeClassCount]latencyWindow
	slownessByNodeID map[uint32]slownessAverage
	suspects         map[suspectKey]suspicion
	// hedgeDebt is the number of requests that must succeed to refill the hedge budget. It is at most maxHedgeDebt.
	hedgeDebt          int
	latestSuccessStart time.Time
	// agedSuccessStart is latestSuccessStart as of at least minHedgeDelay ago. nextSuccessStart was read at nextReadTime.
	agedSuccessStart time.Time
	nextSuccessStart time.Time
	nextReadTime     time.Time
}

// suspectKey has one field set.
type suspectKey struct{ nodeID, diskID uint32 }

type suspicion struct {
	expiry   time.Time
	duration time.Duration
}

func newTracker(minHedgeDelay time.Duration) tracker {
	return tracker{
		minHedgeDelay:    minHedgeDelay,
		slownessByNodeID: map[uint32]slownessAverage{},
		suspects:         map[suspectKey]suspicion{},
	}
}

func getSizeClass(size int) int { return min((bits.Len(uint(size-1)>>16)+1)/2, sizeClassCount-1) }

// hedgeDelays are the ages at which a request is hedged.
type hedgeDelays struct {
	budgeted time.Duration
	// These apply regardless of the budget: unhealthy if the server has failed or is down, and overdue to any server.
	unhealthy, overdue time.Duration
}

// getDelays follows the recent latencies of requests of size bytes, so the delays grow with general load.
func (t *tracker) getDelays(size int) hedgeDelays {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	median := t.latencies[getSizeClass(size)].median
	if median == 0 {
		delay := initialHedgeDelay << getSizeClass(size)
		return hedgeDelays{budgeted: delay, overdue: initialOverdueFactor * delay}
	}
	baseDelay := minHedgeFactor * float64(median)
	if size > bulkBytes {
		baseDelay = minBulkHedgeFactor * float64(median)
	}
	baseDelay = max(baseDelay, float64(t.minHedgeDelay))
	debtFactor := math.Exp2(hedgeFactorDoublingCount * float64(t.hedgeDebt) / maxHedgeDebt)
	return hedgeDelays{
		budgeted:  time.Duration(debtFactor * baseDelay),
		unhealthy: unhealthyFactor * median,
		overdue:   max(time.Duration(overdueFactor*baseDelay), minOverdueDelay),
	}
}

// hasSucceededSince reports whether a request that started after startedAt succeeded at least minHedgeDelay ago.
func (t *tracker) hasSucceededSince(startedAt time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ageSuccessesLocked(time.Now())
	return t.agedSuccessStart.After(startedAt)
}

func (t *tracker) ageSuccessesLocked(now time.Time) {
	if now.Sub(t.nextReadTime) >= t.minHedgeDelay {
		t.agedSuccessStart = t.nextSuccessStart
		t.nextSuccessStart = t.latestSuccessStart
		t.nextReadTime = now
	}
}

// acquireHedges reports whether the budget covers requestCount hedged requests, and charges them.
func (t *tracker) acquireHedges(requestCount int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	debt := t.hedgeDebt + requestCount*requestsPerHedge
	if debt > maxHedgeDebt {
		return false
	}
	t.hedgeDebt = debt
	return true
}

func (t *tracker) addDebtLocked(requestCount int) {
	t.hedgeDebt = min(max(t.hedgeDebt+requestCount, 0), maxHedgeDebt)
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
	for _, call := range calls {
		var latency time.Duration
		switch {
		case call.isSuccessful():
			latency = call.latency
			t.recordAnswerLocked(call)
		case call.isInFlight && call.isHedged:
			latency = now.Sub(call.startedAt)
		default:
			continue
		}
		// The age of a lost request depends on the hedge delay, so it must not feed back into the median.
		slowness := maxSlownessSample
		if latency <= outlierFactor*maxLatency {
			window.addSample(latency)
			slowness = math.Log2(float64(latency) / float64(baseline))
		}
		t.slownessByNodeID[call.nodeID] = t.slownessByNodeID[call.nodeID].addSample(slowness, now)
	}
	t.ageSuccessesLocked(now)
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

func (t *tracker) recordAnswerLocked(answered *call) {
	if answered.startedAt.After(t.latestSuccessStart) {
		t.latestSuccessStart = answered.startedAt
	}
	if answered.isHedged {
		t.addDebtLocked(hedgePenalty)
		return
	}
	t.addDebtLocked(-1)
	delete(t.suspects, suspectKey{nodeID: answered.nodeID})
	delete(t.suspects, suspectKey{diskID: answered.diskID})
}

// recordFailure makes the call's disk or server a suspect, unless the error concerns only the request.
func (t *tracker) recordFailure(failed *call) {
	if errors.Is(failed.err, rpc.ErrLocalResource) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch protocol.GetCode(failed.err) {
	case protocol.Code_DISK_FULL, protocol.Code_DISK_OFFLINE:
		t.addSuspectLocked(suspectKey{diskID: failed.diskID})
	case protocol.Code_UNAVAILABLE, protocol.Code_OUTCOME_UNKNOWN:
		t.addSuspectLocked(suspectKey{nodeID: failed.nodeID})
	case protocol.Code_OVERLOADED:
		t.addDebtLocked(hedgePenalty)
	}
}

// addSuspectLocked starts a suspicion, twice as long as the previous one unless a request has succeeded in between.
func (t *tracker) addSuspectLocked(key suspectKey) {
	previous := t.suspects[key]
	if time.Now().Before(previous.expiry) {
		return
	}
	duration := min(max(2*previous.duration, minSuspectDuration), maxSuspectDuration)
	t.suspects[key] = suspicion{time.Now().Add(duration), duration}
}

// getHealth returns healthy, slow or suspect.
func (t *tracker) getHealth(nodeID, diskID uint32) health {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range [...]suspectKey{{nodeID: nodeID}, {diskID: diskID}} {
		if found, isPresent := t.suspects[key]; isPresent && time.Until(found.expiry) > 0 {
			return suspect
		}
	}
	if t.slownessByNodeID[nodeID].isSlow() {
		return slow
	}
	return healthy
}

// considerServer returns the slowness of a server that an operation could use, and decays it.
func (t *tracker) considerServer(nodeID uint32) float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	average := t.slownessByNodeID[nodeID]
	average.value *= slownessDecayFactor
	t.slownessByNodeID[nodeID] = average
	return average.getValue(time.Now())
}

// considerSlowServer is considerServer for a write. It reports whether this write should probe the server, which
// stays slow for the others until the probe has ended.
func (t *tracker) considerSlowServer(nodeID uint32) (isProbe bool) {
	slowness := t.considerServer(nodeID)
	if slowness > slownessThreshold {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.slownessByNodeID[nodeID] = slownessAverage{value: probedSlowness, updatedAt: time.Now()}
	return true
}
