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
	// minLatency is valid unless sampleTime is zero. These three are guarded by readTracker.mutex.
	minLatency       time.Duration
	sampleTime       time.Time
	queuedRoundCount int

	slowRoundCount    atomic.Int64
	congestionEndTick atomic.Int64
}

// recordSample ignores a round that overlapped the previous sample, because one delay affects both.
func (l *roundLatency) recordSample(startTime time.Time, tickCount int64) {
	if startTime.Before(l.sampleTime) {
		return
	}
	latency := time.Since(startTime)
	if l.sampleTime.IsZero() || (latency < l.minLatency) {
		l.minLatency = latency
	}
	l.sampleTime = startTime.Add(latency)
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
