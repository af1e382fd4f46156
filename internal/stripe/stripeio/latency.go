package stripeio

import (
	"math"
	"slices"
	"time"
)

const (
	latencyWindowLength = 64
	// medianUpdateInterval is the number of samples between two computations of a full window's median.
	medianUpdateInterval = 16
	// The latency of a futile hedge's original is retained for futileRetentionFactor times its duration.
	futileRetentionFactor = 8
	maxFutileLatency      = time.Second
)

// latencyWindow holds the latest request latencies of one size class, over all servers.
type latencyWindow struct {
	samples     [latencyWindowLength]time.Duration
	sampleCount int
	// median is 0 before the first sample. Unlike a mean, it ignores a minority of slow servers.
	median time.Duration
	// lastMinimum is the lowest latency in the latest operation. It shows a general slowdown before median does.
	lastMinimum time.Duration
	// futileLatency is the longest of a request that was answered although it had been hedged, until futileEndTime.
	futileLatency time.Duration
	futileEndTime time.Time
}

func (w *latencyWindow) addSample(latency time.Duration) {
	w.samples[w.sampleCount%latencyWindowLength] = max(latency, 1)
	w.sampleCount++
	if w.sampleCount > medianUpdateInterval && w.sampleCount%medianUpdateInterval != 0 {
		return
	}
	copied := w.samples
	sorted := copied[:min(w.sampleCount, latencyWindowLength)]
	slices.Sort(sorted)
	w.median = sorted[(len(sorted)-1)/2]
}

func (w *latencyWindow) getFutileLatency(now time.Time) time.Duration {
	if now.After(w.futileEndTime) {
		return 0
	}
	return w.futileLatency
}

func (w *latencyWindow) recordFutileHedge(latency time.Duration, now time.Time) {
	latency = min(latency, maxFutileLatency)
	if latency >= w.getFutileLatency(now) {
		w.futileLatency = latency
		w.futileEndTime = now.Add(futileRetentionFactor * latency)
	}
}

// Slowness is the base-2 logarithm of a latency relative to that of the other servers.
const (
	// A request that failed, or lost against its hedge, counts as maxSlownessSample, since its latency is unknown.
	minSlownessSample, maxSlownessSample = -1.0, 4.0
	// With this weight four lost requests in a row make a server slow, and isolated ones do not.
	slownessSampleWeight = 1.0 / 8
	// slownessThreshold is a factor of 3.
	slownessThreshold = 1.58
	// One normal latency takes probedSlowness below the threshold.
	probedSlowness = 1.75
	// maxSlowness bounds how long a server that has recovered is avoided.
	maxSlowness = 2.2
	// An avoided server yields no samples, so its slowness decays: with each operation that could have
	// used it, which dominates in a busy client, and with time, which dominates in a sparse one.
	slownessDecayFactor = 1 - 1.0/1024
	slownessHalfLife    = 2 * time.Minute
)

// slownessAverage is the moving average of one server's slowness.
type slownessAverage struct {
	value     float64
	updatedAt time.Time
	// median is that of sizeClass at updatedAt.
	median    time.Duration
	sizeClass int
}

// getValue takes the present median of a.sizeClass. An avoided server has become less slow by as much as the others
// have become slower. Otherwise avoiding it could overload them for as long as its slowness lasts.
func (a slownessAverage) getValue(now time.Time, median time.Duration) float64 {
	value := a.value * math.Exp2(-float64(now.Sub(a.updatedAt))/float64(slownessHalfLife))
	if (value > 0) && (median > a.median) {
		return max(value-math.Log2(float64(median)/float64(a.median)), 0)
	}
	return value
}
