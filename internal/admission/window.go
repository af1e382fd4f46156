package admission

import (
	"math"
	"time"
)

// journal/admission.md gives the reasons for these values.
const (
	// targetDelay is the queueing delay of one step above which a window shrinks.
	targetDelay = 150 * time.Millisecond
	// A step gets one target latency for each sampleBytes that it transfers.
	sampleBytes = 256 << 10
	// initialLimit is also the size to which a window may grow without demand.
	initialLimit = 64
	// A window is congested until congestionRetention after a slow answer.
	congestionRetention = 3 * time.Second
	// Each round trip adds one slot, and another for every waitersPerSlot waiting operations, up to initialLimit.
	// So the windows of competing clients converge, and one that has fallen behind catches up.
	waitersPerSlot = 16
	// The base latency is the minimum over one to two baseLatencyPeriods. It starts at initialBaseLatency, which
	// covers a satellite link. It never rises above maxBaseLatency, so a standing queue is not taken for the round
	// trip.
	baseLatencyPeriod  = time.Minute
	initialBaseLatency = 750 * time.Millisecond
	maxBaseLatency     = 300 * time.Millisecond
	// maxProbeInterval must exceed the latency of an overloaded server, or probes would add to its queue.
	maxProbeInterval = 10 * time.Second
)

// window is the congestion window of one resource. Limiter.mutex guards it.
type window struct {
	// limit bounds stepCount when an operation is admitted. Later steps of an admitted operation may exceed it.
	// It is at least 1.
	limit     float64
	stepCount int
	// roundingOffset varies evenly from 0 to 1, so that the fraction of a small limit counts too.
	roundingOffset float64
	// reservedCount is the part of stepCount that is held for the next step of an operation.
	reservedCount int
	// Invariant: waiters is empty while a slot is free.
	waiters waiterQueue

	// These are the lowest latencies since periodStartTime, and in the period before.
	minLatency, previousMinLatency time.Duration
	periodStartTime                time.Time
	latestLatency                  time.Duration
	// fastStartTime is the latest start of a step that was answered within its target.
	fastStartTime time.Time
	// congestionTime is that of the latest slow answer which no fast one had overtaken.
	congestionTime time.Time

	// admissionTime is when the latest operation got a slot.
	admissionTime time.Time
	// isProbeScheduled holds whenever an operation waits.
	isProbeScheduled bool
}

func newWindow() *window { return &window{limit: initialLimit, minLatency: initialBaseLatency} }

func (w *window) hasFreeSlot() bool { return float64(w.stepCount+1) <= w.limit+w.roundingOffset }

func (w *window) isCongested(now time.Time) bool {
	return now.Sub(w.congestionTime) < congestionRetention
}

// updateBaseLatency takes a sample, and returns the estimated latency without a queue.
func (w *window) updateBaseLatency(now time.Time, latency time.Duration) time.Duration {
	if now.Sub(w.periodStartTime) >= baseLatencyPeriod {
		w.periodStartTime = now
		w.previousMinLatency = w.minLatency
		w.minLatency = max(w.minLatency, maxBaseLatency)
	}
	w.minLatency = min(w.minLatency, latency)
	return min(w.minLatency, w.previousMinLatency)
}

// recordAnswer adjusts the limit for a step that stepCount still includes. The answers of one round trip together
// move it to the value that would give the target latency, but at most double it.
func (w *window) recordAnswer(startTime, now time.Time, startStepCount, byteCount int) {
	latency := max(now.Sub(startTime), 1)
	w.latestLatency = latency
	baseLatency := w.updateBaseLatency(now, latency)
	targetLatency := (baseLatency + targetDelay) * time.Duration(max(byteCount/sampleBytes, 1))
	additiveIncrease := float64(min(1+w.waiters.length/waitersPerSlot, initialLimit))
	targetLimit := float64(startStepCount)*float64(targetLatency)/float64(latency) + additiveIncrease
	if startTime.After(w.fastStartTime) {
		if latency <= targetLatency {
			w.fastStartTime = startTime
		} else {
			// No later step was fast, so this one is not an outlier.
			w.congestionTime = now
			w.limit = min(w.limit, float64(w.stepCount+1), targetLimit)
		}
	}
	change := min(max(targetLimit/w.limit-1, -0.5), 1)
	if latency <= targetLatency {
		change = max(change, 0)
	}
	// Only a limit that is in use grows, so it also bounds the steps that start during a stall.
	maxLimit := max(w.limit, initialLimit, float64(2*(w.stepCount+w.waiters.length)))
	w.limit = min(max(w.limit+change, 1), maxLimit)
	w.roundingOffset = math.Mod(w.roundingOffset+math.Phi, 1)
}

// growIfIdle follows the answer to a step that reserved a slot in w. If such operations end without a next step, as
// gets of missing keys do, no answer would replace the slots that are reserved behind a stalled server.
func (w *window) growIfIdle(now time.Time) {
	isIdle := (w.stepCount == w.reservedCount) && !w.isCongested(now)
	if isIdle && (w.limit < float64(2*w.stepCount)) {
		w.limit++
	}
}

// getProbeTime returns when a full window admits one more operation, in case its steps wait for a failed server.
func (w *window) getProbeTime() time.Time {
	return w.admissionTime.Add(min(targetDelay+3*w.latestLatency, maxProbeInterval))
}

func (w *window) admitWaiters() {
	for (w.waiters.length > 0) && w.hasFreeSlot() {
		w.stepCount++
		w.admissionTime = time.Now()
		w.waiters.admitNextWaiter()
	}
}

// admitOverdueWaiters follows the refusal of a key's backlog. It is too late to refuse the remaining waiters, and a
// window of one slot could keep them for their whole timeout. So up to maxOverdueCount start beyond the limit.
// A client with more has a larger window, and they would delay every other client if they started at once.
func (w *window) admitOverdueWaiters(keyID string) {
	for range maxOverdueCount {
		oldest, _ := w.waiters.getOldestWaiter(keyID)
		if oldest == nil {
			return
		}
		w.stepCount++
		w.waiters.removeWaiter(oldest, nil)
	}
}
