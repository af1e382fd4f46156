package multiraft

// These hints select a lookup's path, and affect only performance. See journal/metadata-mechanisms.md.

import "time"

const (
	// Rounds count as slow after minSlowRoundCount consecutive rounds above slowRoundLatency. Load on a
	// fast network delays most rounds as much, but not all.
	slowRoundLatency  = 400 * time.Microsecond
	minSlowRoundCount = 64
	// A machine that is saturated can delay 64 rounds in a row, but hardly all rounds of slowNetworkTicks.
	slowNetworkTicks = int64(10 * time.Second / tickInterval)
	// The number of pending reads is their rate times their latency, and so rises with either kind of congestion.
	busyReadCount      = 16
	congestedReadCount = 32
)

// recordRoundLatency takes the time from the start of a round to its first response. The caller holds the mutex.
func (r *readTracker) recordRoundLatency(latency time.Duration) {
	r.host.metrics.roundSeconds.Observe(latency.Seconds())
	r.confirmation.overlapDelay = latency / overlappingRoundCount
	if latency > slowRoundLatency {
		r.slowRoundCount.Add(1)
	} else {
		r.slowRoundCount.Store(0)
		r.lastFastRoundTick.Store(r.host.tickCount.Load())
	}
}

// HasSlowRounds reports whether a confirmation takes long enough that overlapping it is worth a message.
func (h *Host) HasSlowRounds() bool { return h.reads.slowRoundCount.Load() >= minSlowRoundCount }

// HasSlowNetwork reports whether the rounds are slow for another reason than a lack of processors.
func (h *Host) HasSlowNetwork() bool {
	return h.HasSlowRounds() && (h.tickCount.Load()-h.reads.lastFastRoundTick.Load() >= slowNetworkTicks)
}

// IsBusy reports whether so many reads are pending that this host should send no optional messages.
func (h *Host) IsBusy() bool { return h.countPendingReads() >= busyReadCount }

// IsCongested reports whether so many reads are pending that other servers should take some of this host's lookups.
func (h *Host) IsCongested() bool { return h.countPendingReads() >= congestedReadCount }

func (h *Host) countPendingReads() int {
	h.reads.mutex.Lock()
	defer h.reads.mutex.Unlock()
	return h.reads.pendingCount
}
