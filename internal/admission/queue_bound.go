package admission

import "time"

// docs/operations/overload.md documents these values.
const (
	// DefaultMaxQueueDelay is the default of Limiter.MaxQueueDelay.
	DefaultMaxQueueDelay = time.Second
	// burstDuration is how long a queue may grow freely.
	burstDuration = 3 * time.Second
	// maxDrainDuration bounds how much longer it may grow while steps are slow. After a stall, a server first works
	// off the requests that are queued before it, so the client sees the stall end one latency later.
	maxDrainDuration = 500 * time.Millisecond
	// silentBurstDuration applies instead while no request at all is answered.
	silentBurstDuration = 2 * burstDuration
	// The bound is the peak number of open operations, plus one in boundSlackDivisor, plus one.
	boundSlackDivisor = 3
	// overloadQueueDelay is the longest wait during an overload.
	overloadQueueDelay = 2 * targetDelay
	// An operation that has waited for maxRefusalDelay is no longer refused.
	maxRefusalDelay = 1800 * time.Millisecond
	// maxOverdueCount bounds how many of those start beyond their window when an overload is detected.
	maxOverdueCount = initialLimit / 2
)

// queueBound limits the waiting operations of one access key, over all windows. Limiter.mutex guards it.
//
// The queue may grow while it is younger than burstDuration or its delay is acceptable. Afterwards it may keep its
// length, which suffices for a burst, for a fixed number of callers and for the backlog of a stall. Further growth is
// an overload, which ends when the queue has drained, or no longer grows without refusals.
type queueBound struct {
	phase overloadPhase
	// openCount counts the operations that have a running step, and the waitingCount ones.
	openCount, waitingCount int
	// queueStartTime is when waitingCount last rose from 0, or an overload ended.
	queueStartTime time.Time
	// maxOpenCount is not used in phaseShedding.
	maxOpenCount int
	// peaks is used only in phaseShedding.
	peaks peakHistory
	// These are the times of the latest answer, refusal and end of a wait.
	answerTime, refusalTime, waitEndTime time.Time
}

// queueState describes the windows of a Limiter for one access key.
type queueState struct {
	// delay is the longest wait of the key's operations, and maxDelay is Limiter.MaxQueueDelay.
	delay, maxDelay time.Duration
	// latency is that of the slowest window that is full.
	latency time.Duration
}

// recordWaiter precedes the wait of an operation that openCount includes, and makes all changes of phase.
// It reports whether phaseShedding has just begun, so that the backlog must be refused.
func (b *queueBound) recordWaiter(now time.Time, queue queueState) (mustRefuseBacklog bool) {
	hasOverloadEnded := (b.phase != phaseNormal) && b.hasOverloadEnded(now, queue.latency)
	if hasOverloadEnded {
		b.phase = phaseNormal
	}
	switch b.phase {
	case phaseNormal:
		if hasOverloadEnded || (b.waitingCount == 0) {
			b.queueStartTime, b.maxOpenCount = now, 0
		}
		b.raiseBound(now, queue)
	case phaseShedding:
		b.probeIfStable(now, queue)
		return false
	case phaseProbing:
	}
	if b.openCount <= b.maxOpenCount {
		return false
	}
	b.phase, b.refusalTime, b.peaks = phaseShedding, now, peakHistory{}
	return true
}

func (b *queueBound) hasOverloadEnded(now time.Time, latency time.Duration) bool {
	isDrained := (b.waitingCount == 0) &&
		(now.Sub(b.waitEndTime) >= max(drainedLatencyCount*latency, overloadQueueDelay))
	return isDrained || (now.Sub(b.refusalTime) >= overloadRetention)
}

// raiseBound lets the bound follow a queue that may still grow.
func (b *queueBound) raiseBound(now time.Time, queue queueState) {
	growthDuration := burstDuration + min(queue.latency, maxDrainDuration)
	if now.Sub(b.answerTime) > DefaultMaxQueueDelay {
		growthDuration = silentBurstDuration
	}
	if (queue.delay < queue.maxDelay) || (now.Sub(b.queueStartTime) < growthDuration) {
		b.maxOpenCount = max(b.maxOpenCount, b.openCount+b.openCount/boundSlackDivisor+1)
	}
}

func (b *queueBound) probeIfStable(now time.Time, queue queueState) {
	if queue.delay >= maxRefusalDelay {
		// The backlog that was too old to refuse is no part of the program's present concurrency.
		b.peaks = peakHistory{}
		return
	}
	isStable := b.peaks.addSample(now, b.openCount)
	if isStable {
		b.phase = phaseProbing
		b.maxOpenCount = b.peaks.maxPeak + b.peaks.maxPeak/probeSlackDivisor
	}
}
