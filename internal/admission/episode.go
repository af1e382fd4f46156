package admission

import "time"

const (
	episodeGap = 3 * time.Second
	// A stall whose demand still grows after maxStallDuration is a loss of capacity.
	maxStallDuration = 10 * time.Second
	// drainingFactor allows for the lag of the completions behind the arrivals.
	drainingFactor = 1.15
	// catchUpFactor applies after a pause in the completions, since the caller may have been paused too.
	catchUpFactor = 3
	// A load whose proven rate has risen by newLoadFactor began with the episode, and its rates need newLoadDuration.
	newLoadFactor   = 3
	newLoadDuration = 3500 * time.Millisecond
)

// episode is a series of backlogs that are at most episodeGap apart. One stall can cause several,
// because the clients that have drained their backlog then lose throughput to the others.
type episode struct {
	startTime, endTime time.Time
	// startRate is rates.provenRate at startTime.
	startRate  float64
	peakDemand int
	peakTime   time.Time
}

func (e *episode) recordBacklog(now time.Time, demand int, provenRate float64) {
	if now.After(e.endTime) {
		*e = episode{startTime: now, startRate: provenRate}
	}
	e.endTime = now.Add(episodeGap)
	if demand > e.peakDemand {
		e.peakDemand = demand
		e.peakTime = now
	}
}

// isStall reports whether the backlog should drain by itself: operations arrive at about the rate
// that the cluster carried before the episode, or at one that it has carried since.
func (e *episode) isStall(r *rates) bool {
	growthDuration := e.peakTime.Sub(e.startTime)
	isNewLoad := r.provenRate > newLoadFactor*e.startRate
	if isNewLoad && (growthDuration < newLoadDuration) {
		return true
	}
	maxArrivalRate := max(excessFactor*e.startRate, drainingFactor*r.provenRate)
	if e.startTime.Sub(r.pauseEndTime) < episodeGap {
		maxArrivalRate = catchUpFactor * r.provenRate
	}
	return (r.arrivalRate <= maxArrivalRate) && (growthDuration < maxStallDuration)
}
