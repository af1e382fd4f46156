package admission

import (
	"math"
	"time"
)

const (
	// targetDelay is the queueing delay of one step above which a window shrinks.
	targetDelay = 150 * time.Millisecond
	// roundDuration is the minimum time between two adjustments of a window.
	roundDuration = 50 * time.Millisecond
	// A sample counts as at most maxSampleFactor target latencies, so that a few outliers do not shrink a window.
	maxSampleFactor = 8
	// An unlimited window gets a limit after this many consecutive slow rounds.
	activationRoundCount = 2
	// A limit expires when no step has been slow for expiryFactor times the latency of the latest slow step, and at
	// least minExpiryDelay. So a failed server, whose steps do not end, blocks no operation for long.
	expiryFactor     = 3
	minExpiryDelay   = 500 * time.Millisecond
	maxExpiryDelay   = 6 * time.Second
	doublingInterval = 250 * time.Millisecond

	maxIncreasePerAnswer = 0.5
	// maxMetadataBaseLatency keeps a client that starts behind a long queue from taking it for the round trip.
	maxMetadataBaseLatency = 500 * time.Millisecond

	unlimited = math.MaxFloat64
)

// window is the congestion window of one resource. Limiter.mutex guards it.
type window struct {
	resource string
	// limit bounds stepCount when an operation is admitted. Later steps of an admitted operation may exceed it.
	limit     float64
	stepCount int
	waiters   waiterQueue
	// pendingIncrease is added to limit over several answers, so that it admits no burst.
	pendingIncrease float64

	// baseLatency is the lowest latency of any step. It estimates the latency without a queue.
	baseLatency time.Duration
	// The steps that started before decreaseTime do not reflect the present limit.
	decreaseTime   time.Time
	expiryTime     time.Time
	slowRoundCount int
	round          round
}

// round accumulates the samples for one adjustment.
type round struct {
	startTime    time.Time
	sampleCount  int
	totalLatency time.Duration
	maxStepCount int
}

func (r *round) addSample(latency time.Duration, stepCount int) {
	r.sampleCount++
	r.totalLatency += latency
	r.maxStepCount = max(r.maxStepCount, stepCount)
}

func (r *round) getMeanLatency() time.Duration { return r.totalLatency / time.Duration(r.sampleCount) }

// scaleLatency makes the latency of a transfer above sampleBytes comparable to that of a smaller one.
func scaleLatency(latency time.Duration, byteCount int) time.Duration {
	return latency / time.Duration(max(byteCount/sampleBytes, 1))
}

func newWindow(resource string) *window {
	w := &window{resource: resource, limit: unlimited, baseLatency: maxMetadataBaseLatency}
	if (resource == storageResource) || (resource == listingResource) {
		w.baseLatency = math.MaxInt64
	}
	return w
}

func (w *window) hasFreeSlot() bool { return float64(w.stepCount+1) <= w.limit }

// expireLimit ends an expired limit. While operations wait, it doubles the limit instead: the silence may be that
// of a long queue, which a whole backlog would make longer.
func (w *window) expireLimit() {
	if (w.limit == unlimited) || (time.Until(w.expiryTime) >= 0) {
		return
	}
	if w.waiters.length == 0 {
		w.limit = unlimited
		return
	}
	w.limit *= 2
	w.expiryTime = time.Now().Add(doublingInterval)
	w.admitWaiters()
}

// recordSample takes the latency of a step that stepCount still includes.
func (w *window) recordSample(startTime, now time.Time, latency time.Duration, minLimit int) {
	w.baseLatency = min(w.baseLatency, latency)
	targetLatency := w.baseLatency + targetDelay
	if latency > targetLatency {
		w.expiryTime = now.Add(min(max(expiryFactor*now.Sub(startTime), minExpiryDelay), maxExpiryDelay))
	}
	if (w.waiters.length > 0) && (w.expiryTime.Sub(now) < minExpiryDelay) {
		// The server answers, so the backlog drains through the window instead of starting at once.
		w.expiryTime = now.Add(minExpiryDelay)
	}
	if startTime.Before(w.decreaseTime) {
		return
	}
	increase := min(w.pendingIncrease, maxIncreasePerAnswer)
	w.limit += increase
	w.pendingIncrease -= increase
	w.round.addSample(min(latency, maxSampleFactor*targetLatency), w.stepCount)
	if now.Sub(w.round.startTime) < roundDuration {
		return
	}
	latencyRatio := float64(w.round.getMeanLatency()) / float64(targetLatency)
	if latencyRatio > 1 {
		w.decreaseLimit(now, latencyRatio, minLimit)
	} else {
		w.increaseLimit(latencyRatio)
	}
	w.round = round{startTime: now}
}

// getDecreaseFactor scales a limit toward its target, which the latency exceeds by latencyRatio.
func getDecreaseFactor(latencyRatio float64) float64 { return min(max(1/latencyRatio, 0.5), 0.9) }

func (w *window) decreaseLimit(now time.Time, latencyRatio float64, minLimit int) {
	w.slowRoundCount++
	if (w.limit == unlimited) && (w.slowRoundCount < activationRoundCount) {
		return
	}
	factor := getDecreaseFactor(latencyRatio)
	w.limit = max(factor*min(w.limit, float64(w.round.maxStepCount)), float64(minLimit))
	w.pendingIncrease = 0
	w.decreaseTime = now
}

// getIncrease returns up to half of limit, for a latency at latencyRatio of its target.
func getIncrease(limit, latencyRatio float64) float64 { return limit * (1 - latencyRatio) / 2 }

// increaseLimit adds a constant, which makes the windows of all clients converge, and up to half of the limit.
func (w *window) increaseLimit(latencyRatio float64) {
	w.slowRoundCount = 0
	if w.limit != unlimited {
		w.pendingIncrease = 0.5 + getIncrease(w.limit, latencyRatio)
	}
}

func (w *window) admitWaiters() {
	for (w.waiters.length > 0) && w.hasFreeSlot() {
		w.stepCount++
		w.waiters.admitNextWaiter()
	}
}

// getMaxWait ignores the operations that cannot be refused, so that they cause no refusal of others.
func (w *window) getMaxWait(now time.Time) (maxWait time.Duration) {
	for keyID := range w.waiters.queuesByKey {
		if keyID == closedLoopKeyID {
			continue
		}
		oldest, _ := w.waiters.getOldestWaiter(keyID)
		maxWait = max(maxWait, now.Sub(oldest.startTime))
	}
	return maxWait
}

// refuseWaiters refuses the operations that have waited since maxStartTime or earlier.
func (w *window) refuseWaiters(maxStartTime time.Time) {
	for keyID := range w.waiters.queuesByKey {
		for keyID != closedLoopKeyID {
			oldest, keyLength := w.waiters.getOldestWaiter(keyID)
			if (keyLength == 0) || oldest.startTime.After(maxStartTime) {
				break
			}
			w.waiters.removeWaiter(oldest, ErrOverloaded)
		}
	}
}
