// Package headroom makes garbage collections rare in a process that has a small heap and allocates fast.
//
// A collection scans every connection's goroutine, and meanwhile takes a core and stalls goroutines that hold locks.
// With Go's default, a busy metadata server does that for 3% of the time, which sets its p99. An idle process keeps
// the default, and so stays small. See journal/metadata-stalls.md.
package headroom

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

const (
	sampleInterval = 500 * time.Millisecond
	// The headroom is what the process allocates in collectionSampleCount samples, at its recent rate.
	collectionSampleCount = 40
	// The rate is a moving average over about this many samples. It falls slowly, since regrowing costs page faults.
	risingSampleCount  = 8
	fallingSampleCount = 120
	defaultGCPercent   = 100
	// minLiveBytes bounds the percentage, and so the heap of a process whose live data grows between two samples.
	minLiveBytes = 64 << 20
)

// Adjust changes the GC percentage until ctx ends, so that the heap may grow to maxHeapBytes, or to the default of
// twice its live size if that is more. It does nothing if the environment sets GOGC.
//
// The limit is on the whole heap, not on the garbage, because each later growth would be a burst of page faults.
func Adjust(ctx context.Context, maxHeapBytes int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	policy := governor{maxHeapBytes: maxHeapBytes, percent: defaultGCPercent}
	previousBytes := readByteCount("/gc/heap/allocs:bytes")
	for async.Sleep(ctx, sampleInterval) == nil {
		totalBytes := readByteCount("/gc/heap/allocs:bytes")
		hasChanged := policy.addSample(totalBytes-previousBytes, readByteCount("/gc/heap/live:bytes"))
		if hasChanged {
			debug.SetGCPercent(int(policy.percent))
		}
		previousBytes = totalBytes
	}
}

// LimitMemory makes the collector keep the process below limitBytes, unless the environment sets GOMEMLIMIT.
func LimitMemory(limitBytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limitBytes)
	}
}

func readByteCount(metricName string) int64 {
	samples := []metrics.Sample{{Name: metricName}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

// governor chooses percent.
type governor struct {
	maxHeapBytes   int64
	bytesPerSample int64
	percent        int64
}

// addSample reports whether percent has changed. A change stops the world, so small ones are made only at the limit.
func (g *governor) addSample(allocatedBytes, liveBytes int64) (hasChanged bool) {
	if allocatedBytes > g.bytesPerSample {
		g.bytesPerSample += (allocatedBytes - g.bytesPerSample) / risingSampleCount
	} else {
		g.bytesPerSample -= (g.bytesPerSample - allocatedBytes) / fallingSampleCount
	}
	headroomBytes := min(collectionSampleCount*g.bytesPerSample, g.maxHeapBytes-liveBytes)
	percent := max(100*headroomBytes/max(liveBytes, minLiveBytes), defaultGCPercent)
	isAtLimit := liveBytes+headroomBytes == g.maxHeapBytes
	isSignificant := 10*max(percent, g.percent) > 11*min(percent, g.percent)
	hasChanged = (percent != g.percent) && (isAtLimit || isSignificant)
	if hasChanged {
		g.percent = percent
	}
	return hasChanged
}
