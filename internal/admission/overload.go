package admission

import "time"

// journal/overload-state.md gives the reasons for these values.
const (
	// An overload ends overloadRetention after its latest refusal at the latest.
	overloadRetention = 10 * time.Second
	// It also ends once no operation has waited for drainedLatencyCount step latencies, or overloadQueueDelay.
	drainedLatencyCount = 8
	// The concurrency is stable if the peaks of stablePeakCount intervals of overloadQueueDelay differ by at most one
	// part in stablePeakDivisor. The peaks of a sparse open loop are rarely equal that often.
	stablePeakCount   = 16
	stablePeakDivisor = 8
	// A probe fails once the concurrency exceeds the highest of those peaks by one part in probeSlackDivisor.
	probeSlackDivisor = 16
)

// overloadPhase is the treatment of one access key's waiting operations.
type overloadPhase int

const (
	// phaseNormal refuses nothing until the queue exceeds its bound.
	phaseNormal overloadPhase = iota
	// phaseShedding refuses each operation that has waited for overloadQueueDelay.
	phaseShedding
	// phaseProbing refuses nothing while the concurrency stays at its level of phaseShedding. Fixed callers that
	// follow each refusal with a new operation look like an open loop, until the refusals stop.
	phaseProbing
)

// peakHistory finds out whether the number of open operations is stable. The zero value has no sample.
type peakHistory struct {
	intervalStartTime time.Time
	intervalPeak      int
	// These describe the latest intervals with a sample whose peaks are within the tolerance.
	stableCount      int
	minPeak, maxPeak int
}

// addSample reports whether the concurrency has been stable at maxPeak.
func (h *peakHistory) addSample(now time.Time, openCount int) (isStable bool) {
	if now.Sub(h.intervalStartTime) >= overloadQueueDelay {
		h.minPeak, h.maxPeak = min(h.minPeak, h.intervalPeak), max(h.maxPeak, h.intervalPeak)
		h.stableCount++
		if h.maxPeak-h.minPeak > h.maxPeak/stablePeakDivisor {
			h.minPeak, h.maxPeak, h.stableCount = h.intervalPeak, h.intervalPeak, 1
		}
		h.intervalStartTime, h.intervalPeak = now, 0
	}
	h.intervalPeak = max(h.intervalPeak, openCount)
	return h.stableCount >= stablePeakCount
}
