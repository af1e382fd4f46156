package admission

import (
	"math"
	"time"
)

const (
	// rateInterval is the minimum time between two updates of the moving averages.
	rateInterval     = 100 * time.Millisecond
	rateTimeConstant = 2 * time.Second
	// provenRateTimeConstant is the decay of rates.provenRate.
	provenRateTimeConstant = time.Minute
	// excessFactor exceeds the fluctuation of a constant arrival rate.
	excessFactor = 1.3
	// A pause is at least minPauseDuration without a completion, in which minMissedCompletionCount were expected.
	minPauseDuration         = time.Second
	minMissedCompletionCount = 12
)

// rates measures how many operations a client starts and completes per second.
type rates struct {
	// The counts are those since updateTime.
	updateTime                    time.Time
	arrivalCount, completionCount int
	// arrivalRate and completionRate are exponential moving averages.
	arrivalRate, completionRate float64
	// provenRate is the highest recent completionRate.
	provenRate float64
	// completionTime is that of the latest completion, and pauseEndTime the latest time within a pause.
	completionTime, pauseEndTime time.Time
}

func (r *rates) detectPause(now time.Time) {
	gap := now.Sub(r.completionTime)
	if (gap >= minPauseDuration) && (gap.Seconds()*r.provenRate >= minMissedCompletionCount) {
		r.pauseEndTime = now
	}
}

func (r *rates) recordCompletion(now time.Time) {
	r.detectPause(now)
	r.completionTime = now
	r.completionCount++
}

// updateAverages includes the counts in the rates, at most once per rateInterval.
func (r *rates) updateAverages(now time.Time) {
	elapsed := now.Sub(r.updateTime)
	if elapsed < rateInterval {
		return
	}
	r.detectPause(now)
	// During an overload, a Throttle may hold completionRate below the capacity.
	if !r.hasExcessArrivals() {
		r.provenRate *= math.Exp(-elapsed.Seconds() / provenRateTimeConstant.Seconds())
	}
	weight := 1 - math.Exp(-elapsed.Seconds()/rateTimeConstant.Seconds())
	r.arrivalRate += weight * (float64(r.arrivalCount)/elapsed.Seconds() - r.arrivalRate)
	r.completionRate += weight * (float64(r.completionCount)/elapsed.Seconds() - r.completionRate)
	r.provenRate = max(r.provenRate, r.completionRate)
	r.updateTime = now
	r.arrivalCount = 0
	r.completionCount = 0
}

func (r *rates) hasExcessArrivals() bool { return r.arrivalRate > excessFactor*r.provenRate }
