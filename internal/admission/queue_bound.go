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
	// An overload lasts until overloadRetention after its latest refusal.
	overloadRetention = 10 * time.Second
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
// an overload.
type queueBound struct {
	// openCount counts the running steps and the waitingCount operations.
	openCount, waitingCount int
	// queueStartTime is when waitingCount last rose from 0. maxOpenCount has been computed since then.
	queueStartTime time.Time
	maxOpenCount   int
	// These are the times of the latest answer and refusal.
	answerTime, refusalTime time.Time
}

func (b *queueBound) isOverloaded(now time.Time) bool {
	return now.Sub(b.refusalTime) < overloadRetention
}

// updateBound precedes the wait of an operation that openCount includes. latency is that of the slowest window.
func (b *queueBound) updateBound(now time.Time, isDelayAcceptable bool, latency time.Duration) {
	if b.waitingCount == 0 {
		b.queueStartTime = now
		b.maxOpenCount = 0
	}
	growthDuration := burstDuration + min(latency, maxDrainDuration)
	if now.Sub(b.answerTime) > DefaultMaxQueueDelay {
		growthDuration = silentBurstDuration
	}
	if isDelayAcceptable || (now.Sub(b.queueStartTime) < growthDuration) {
		b.maxOpenCount = max(b.maxOpenCount, b.openCount+b.openCount/boundSlackDivisor+1)
	}
}
