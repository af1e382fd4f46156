package admission

import (
	"errors"
	"sync"
	"time"
)

// If no request of a lane ends for stallLatencyFactor times its base latency, and at least minStallTimeout,
// the running requests lose their slots. So a shard without a quorum does not block the others.
const (
	stallLatencyFactor = 8
	minStallTimeout    = 50 * time.Millisecond
)

var errNoSlot = errors.New("the request runs without a slot")

// lane queues the requests of one heavy key for one resource. mutex guards it.
type lane struct {
	mutex *sync.Mutex
	// limit bounds runningCount - stalledCount.
	limit                      laneLimit
	runningCount, stalledCount int
	waiters                    waiterQueue

	// isCheckScheduled holds whenever a request waits. hasProgress means that one has ended since the latest check.
	isCheckScheduled, hasProgress bool
}

func newLane(mutex *sync.Mutex) *lane {
	return &lane{mutex: mutex, limit: laneLimit{slotCount: minSlotCount}}
}

func (l *lane) hasFreeSlot() bool {
	return l.runningCount-l.stalledCount < max(int(l.limit.getSlotCount()), 1)
}

// reserveSlot returns no waiter if a slot was free.
func (l *lane) reserveSlot() *waiter {
	if l.hasFreeSlot() {
		l.runningCount++
		return nil
	}
	l.scheduleStallCheck()
	return l.waiters.addWaiter("")
}

// endRequest frees a slot. Below a limit of 1, the slot first stays idle for the rest of its duty cycle.
func (l *lane) endRequest(latency time.Duration) {
	l.hasProgress = true
	isStalled := latency >= l.getStallTimeout()
	if isStalled && (l.stalledCount > 0) {
		l.stalledCount--
	}
	if isStalled || (l.limit.getSlotCount() >= 1) {
		l.releaseSlot()
		return
	}
	idleDuration := time.Duration(float64(latency)/l.limit.getSlotCount()) - latency
	time.AfterFunc(idleDuration, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.releaseSlot()
	})
}

func (l *lane) releaseSlot() {
	l.runningCount--
	l.stalledCount = min(l.stalledCount, l.runningCount)
	l.admitWaiters()
}

// releaseOldestWaiter lets a request run without a slot, because another of its key has bypassed the lane.
// So the lane drains promptly once its key is no longer heavy, or its clients no longer permit delays.
func (l *lane) releaseOldestWaiter() {
	oldest, _ := l.waiters.getOldestWaiter("")
	if oldest != nil {
		l.waiters.removeWaiter(oldest, errNoSlot)
	}
}

func (l *lane) admitWaiters() {
	for (l.waiters.length > 0) && l.hasFreeSlot() {
		l.runningCount++
		l.waiters.admitNextWaiter()
	}
}

func (l *lane) getStallTimeout() time.Duration {
	return max(stallLatencyFactor*l.limit.baseLatency, minStallTimeout)
}

func (l *lane) scheduleStallCheck() {
	if !l.isCheckScheduled {
		l.isCheckScheduled = true
		l.hasProgress = false
		time.AfterFunc(l.getStallTimeout(), l.checkStall)
	}
}

func (l *lane) checkStall() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isCheckScheduled = false
	if !l.hasProgress {
		l.stalledCount = l.runningCount
		l.admitWaiters()
	}
	if l.waiters.length > 0 {
		l.scheduleStallCheck()
	}
}
