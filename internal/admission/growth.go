package admission

import "time"

// journal/overload-state.md gives the reasons for these values.
const (
	// A growth is steep if it is steepPercent of the arrivals, one in steepSlackDivisor of the peak, and minSteepCount.
	steepPercent      = 65
	steepSlackDivisor = 24
	minSteepCount     = 24
)

// growthMeter compares the growth of a queue with the arrivals, from the end of its free growth.
type growthMeter struct {
	peakOpenCount, arrivalCount int
}

// isSteep needs no slack for noise but its minimum count, since a queue below saturation keeps few of its arrivals.
// Each second of slack would add five of backlog that is too old to refuse, at five times the capacity.
func (m growthMeter) isSteep(openCount int) bool {
	growthCount := openCount - m.peakOpenCount
	return (growthCount >= max(minSteepCount, m.peakOpenCount/steepSlackDivisor)) &&
		(100*growthCount >= steepPercent*m.arrivalCount)
}

// burstStepTracker finds out when a stall of burstDuration can no longer delay a client. That takes longer than the
// stall, since the steps that were sent meanwhile hold their slots until the servers have worked them off.
type burstStepTracker struct {
	burstEndTime time.Time
	// stepCount counts the running steps in a window, and lateStepCount those that started at burstEndTime or later.
	stepCount, lateStepCount int
	// hasPassed means that all earlier steps have ended, and then a later one.
	hasPassed bool
}

func (t *burstStepTracker) startBurst(now time.Time) {
	*t = burstStepTracker{burstEndTime: now.Add(burstDuration), stepCount: t.stepCount}
}

func (t *burstStepTracker) recordStart(startTime time.Time) {
	t.stepCount++
	if !startTime.Before(t.burstEndTime) {
		t.lateStepCount++
	}
}

func (t *burstStepTracker) recordEnd(startTime time.Time) {
	t.stepCount--
	if !startTime.Before(t.burstEndTime) {
		t.lateStepCount--
		t.hasPassed = t.lateStepCount == t.stepCount
	}
}
