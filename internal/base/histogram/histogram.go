// Package histogram counts latencies in buckets, and computes their quantiles.
package histogram

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// Histogram maps the upper bound of a bucket, in microseconds, to its count. It is sparse, so one for each second
// of a run stays small. It is not safe for concurrent use; servers record into Prometheus histograms.
type Histogram map[int64]int64

// AddLatency counts latency in a bucket of 8 significant bits, which is less than 1% wide.
func (h Histogram) AddLatency(latency time.Duration) { h.AddCount(latency.Microseconds(), 1) }

// AddCount is AddLatency for count equal latencies.
func (h Histogram) AddCount(microseconds, count int64) {
	microseconds = max(microseconds, 0)
	mask := int64(1)<<max(bits.Len64(uint64(microseconds))-8, 0) - 1
	h[microseconds|mask] += count
}

// AddHistogram adds the counts of other.
func (h Histogram) AddHistogram(other Histogram) {
	for upperBound, count := range other {
		h[upperBound] += count
	}
}

// GetCount returns the number of latencies.
func (h Histogram) GetCount() (total int64) {
	for _, count := range h {
		total += count
	}
	return total
}

// GetQuantileUs returns the upper bound of the bucket that holds quantile, or 0 without latencies.
func (h Histogram) GetQuantileUs(quantile float64) int64 {
	remaining := int64(math.Ceil(quantile * float64(h.GetCount())))
	for _, upperBound := range slices.Sorted(maps.Keys(h)) {
		remaining -= h[upperBound]
		if (remaining <= 0) && (h[upperBound] > 0) {
			return upperBound
		}
	}
	return 0
}

// GetQuantileMs is GetQuantileUs in milliseconds.
func (h Histogram) GetQuantileMs(quantile float64) float64 {
	return float64(h.GetQuantileUs(quantile)) / 1000
}
