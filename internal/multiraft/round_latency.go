package multiraft

import (
	"sync/atomic"
	"time"
)

const (
	// Rounds count as slow after minSlowRoundCount consecutive rounds above slowRoundLatency. Load on a
	// fast network delays most rounds as much, but not all.
	slowRoundLatency  = 400 * time.Microsecond
	minSlowRoundCount = 64
	// A host is congested after minQueuedRoundCount consecutive rounds that took maxQueueingDelay longer than its
	// fastest one. A burst drains within fewer.
	maxQueueingDelay    = 5 * time.Millisecond
	minQueuedRoundCount = 4
	// It stays congested for congestionTicks, because a saturated machine's queue empties for moments too.
	congestionTicks = 20
)

// roundLatency classifies the time from the start of a round to its first response. It affects only performance.
type roundLatency struct {
	// minLatency is valid if hasSample. These three are guarded by readTracker.mutex.
	minLatency       time.Duration
	hasSample        bool
	queuedRoundCount int

	slowRoundCount    atomic.Int64
	congestionEndTick atomic.Int64
}

func (l *roundLatency) recordSample(latency time.Duration, tickCount int64) {
	if !l.hasSample || latency < l.minLatency {
		l.minLatency = latency
		l.hasSample = true
	}
	if latency > slowRoundLatency {
		l.slowRoundCount.Add(1)
	} else {
		l.slowRoundCount.Store(0)
	}
	if latency > l.minLatency+maxQueueingDelay {
		l.queuedRoundCount++
	} else {
		l.queuedRoundCount = 0
	}
	if l.queuedRoundCount >= minQueuedRoundCount {
		l.congestionEndTick.Store(tickCount + congestionTicks)
	}
}

// HasSlowRounds reports whether a confirmation takes long enough that overlapping it is worth a message.
func (h *Host) HasSlowRounds() bool {
	return h.reads.latency.slowRoundCount.Load() >= minSlowRoundCount
}

// IsCongested reports whether this host's messages have recently queued, so that it should send no optional ones.
func (h *Host) IsCongested() bool {
	return h.tickCount.Load() < h.reads.latency.congestionEndTick.Load()
}
