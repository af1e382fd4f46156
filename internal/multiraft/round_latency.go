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
)

// roundLatency classifies the time from the start of a round to its first response. It affects only performance.
type roundLatency struct {
	// minLatency is valid if hasSample. Both are guarded by readTracker.mutex.
	minLatency time.Duration
	hasSample  bool

	slowRoundCount   atomic.Int64
	queuedRoundCount atomic.Int64
}

func (l *roundLatency) recordSample(latency time.Duration) {
	if !l.hasSample || latency < l.minLatency {
		l.minLatency = latency
		l.hasSample = true
	}
	countConsecutive(&l.slowRoundCount, latency > slowRoundLatency)
	countConsecutive(&l.queuedRoundCount, latency > l.minLatency+maxQueueingDelay)
}

func countConsecutive(count *atomic.Int64, isMatch bool) {
	if isMatch {
		count.Add(1)
	} else {
		count.Store(0)
	}
}

// HasSlowRounds reports whether a confirmation takes long enough that overlapping it is worth a message.
func (h *Host) HasSlowRounds() bool {
	return h.reads.latency.slowRoundCount.Load() >= minSlowRoundCount
}

// IsCongested reports whether this host's messages wait in a standing queue, so that it should send no optional ones.
func (h *Host) IsCongested() bool {
	return h.reads.latency.queuedRoundCount.Load() >= minQueuedRoundCount
}
