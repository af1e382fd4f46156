package admission

import "time"

const (
	minSlotCount = 0.25
	// A lane's limit is adjusted after each round of at least laneRoundDuration and laneRoundSampleCount samples.
	laneRoundDuration    = 20 * time.Millisecond
	laneRoundSampleCount = 32
	// At a low rate, a round of longRoundDuration needs only longRoundSampleCount samples.
	longRoundDuration    = 100 * time.Millisecond
	longRoundSampleCount = 4
	// The target of a lane is targetLatencyFactor times its base latency, and at least minTargetLatency.
	targetLatencyFactor = 2.5
	minTargetLatency    = 500 * time.Microsecond
	// baseLatencyGrowthPercent applies after a slow round at minSlotCount, whose latency the lane did not cause.
	baseLatencyGrowthPercent = 105
	// Every calibrationInterval, the limit is divided by calibrationDivisor for calibrationRoundCount rounds. That
	// corrects a base latency that was measured under load. The intervals follow the wall clock, so that the lanes of
	// all servers relieve their common queues together; with skewed clocks the correction is only weaker.
	calibrationInterval   = 4 * time.Second
	calibrationDivisor    = 8
	calibrationRoundCount = 2
)

// laneLimit finds the concurrency up to which a resource has about the latency that it has when it is idle.
// It starts at minSlotCount, which is how it learns that latency.
type laneLimit struct {
	slotCount float64
	// baseLatency is the lowest mean latency of a round, or 0 before the first.
	baseLatency time.Duration
	round       round
	// squaredLatencySum covers the samples of round, in square nanoseconds.
	squaredLatencySum float64

	// calibrationIndex numbers the latest calibration, of which calibrationRoundsLeft remain.
	calibrationIndex      int64
	calibrationRoundsLeft int
}

// getSlotCount returns the limit that applies now.
func (l *laneLimit) getSlotCount() float64 {
	if l.calibrationRoundsLeft > 0 {
		return max(l.slotCount/calibrationDivisor, minSlotCount)
	}
	return l.slotCount
}

// recordSample takes the latency of a request that runningCount still includes.
func (l *laneLimit) recordSample(now time.Time, latency time.Duration, runningCount int) {
	l.round.addSample(latency, runningCount)
	l.squaredLatencySum += float64(latency) * float64(latency)
	if !l.isRoundComplete(now) {
		return
	}
	l.adjustSlotCount()
	l.round = round{startTime: now}
	l.squaredLatencySum = 0
	calibrationIndex := now.UnixNano() / int64(calibrationInterval)
	if (calibrationIndex != l.calibrationIndex) && (l.slotCount > minSlotCount) {
		l.calibrationRoundsLeft = calibrationRoundCount
	}
	l.calibrationIndex = calibrationIndex
}

func (l *laneLimit) isRoundComplete(now time.Time) bool {
	duration := now.Sub(l.round.startTime)
	if duration >= longRoundDuration {
		return l.round.sampleCount >= longRoundSampleCount
	}
	return (duration >= laneRoundDuration) && (l.round.sampleCount >= laneRoundSampleCount)
}

func (l *laneLimit) adjustSlotCount() {
	meanLatency := l.round.getMeanLatency()
	// The mean of few samples may be low by chance.
	meanLatency += 2 * meanLatency / time.Duration(l.round.sampleCount)
	if (l.baseLatency == 0) || (meanLatency < l.baseLatency) {
		l.baseLatency = meanLatency
	}
	// A pause of the resource delays only one request per slot, but every request of another key that arrives during
	// it. Weighting each sample by its duration corrects this coordinated omission.
	weightedLatency := l.squaredLatencySum / float64(max(l.round.totalLatency, 1))
	targetLatency := max(targetLatencyFactor*float64(l.baseLatency), float64(minTargetLatency))
	switch {
	case l.getSlotCount() < l.slotCount:
		l.calibrationRoundsLeft--
	case weightedLatency <= targetLatency:
		// Only a limit that is in use grows.
		usedSlotCount := min(l.slotCount, float64(l.round.maxStepCount+1))
		l.slotCount = max(l.slotCount, usedSlotCount+getIncrease(usedSlotCount, weightedLatency/targetLatency))
	case l.slotCount > minSlotCount:
		l.slotCount = max(getDecreaseFactor(weightedLatency/targetLatency)*l.slotCount, minSlotCount)
	default:
		l.baseLatency = l.baseLatency * baseLatencyGrowthPercent / 100
	}
}
