// Package parallelism fits GOMAXPROCS to the CPU time that the process uses.
//
// While a processor is idle, the Go scheduler wakes a thread for almost every goroutine that becomes
// runnable. With few idle processors, a request stays on one core and its messages leave in
// batches. See journal/processor-governor.md.
package parallelism

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"
)

const (
	sampleInterval = 50 * time.Millisecond
	// The count falls only on the mean of windowSampleCount samples.
	windowSampleCount = 10
	targetUtilization = 0.85
	// saturatedUtilization hides the real demand, so the count grows by half at once.
	saturatedUtilization = 0.93
	// A process that uses fewer than idleCores gets every processor, to be ready for a burst.
	idleCores = 0.03
	// minProcessorCount leaves room for the garbage collector and for bursts shorter than sampleInterval.
	minProcessorCount = 4
	// More than maxRunnablePerProcessor waiting goroutines mean saturation, whatever the CPU time. A process that
	// competes for its cores, with other processes or other virtual machines, receives less than it needs.
	maxRunnablePerProcessor = 4
)

// Adjust changes GOMAXPROCS until ctx ends, between minProcessorCount and its value at the time of the call.
// It does nothing if the environment sets GOMAXPROCS.
// writerCount is the number of goroutines that regularly wait for a disk to sync.
func Adjust(ctx context.Context, writerCount int) {
	limit := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	if limit <= minProcessorCount {
		// A writer keeps its processor while it waits. Of two, that would leave one for all requests.
		if (writerCount > 0) && (limit < minProcessorCount) {
			runtime.GOMAXPROCS(minProcessorCount)
		}
		return
	}
	policy := newGovernor(limit, writerCount)
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for previous := readUsage(); ; {
		runtime.GOMAXPROCS(policy.count)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		current := readUsage()
		policy.addSample(sample{
			cores:         float64(current.cpuTime-previous.cpuTime) / float64(current.time.Sub(previous.time)),
			runnableCount: readRunnableCount(),
			hasRead:       current.readBlockCount != previous.readBlockCount,
			hasWritten:    current.writtenBlockCount != previous.writtenBlockCount,
		})
		previous = current
	}
}

// readRunnableCount returns the number of goroutines that are waiting for a processor.
func readRunnableCount() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

// usage is cumulative.
type usage struct {
	time                              time.Time
	cpuTime                           time.Duration
	readBlockCount, writtenBlockCount int64
}

func readUsage() usage {
	var process syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &process) // It fails only for invalid arguments.
	return usage{time.Now(), time.Duration(process.Utime.Nano() + process.Stime.Nano()), process.Inblock, process.Oublock}
}

// sample describes the process's use of the CPU and of block devices during an interval.
type sample struct {
	cores float64
	// runnableCount is the number of goroutines that wait for a processor at the end of the interval.
	runnableCount       int
	hasRead, hasWritten bool
}

// governor chooses count. A goroutine that waits for a disk uses no CPU, but keeps its processor
// for up to 20 ms. So writers get processors of their own, and reads, which are many, lift the restriction.
type governor struct {
	limit, count, writerCount int

	// window accumulates the sampleCount samples since the last decision.
	window      sample
	sampleCount int
	// reservedCount is the part of count that is for the writers.
	reservedCount int
}

func newGovernor(limit, writerCount int) *governor {
	return &governor{limit: limit, count: limit, writerCount: writerCount}
}

func (g *governor) addSample(added sample) {
	g.sampleCount++
	g.window = sample{cores: g.window.cores + added.cores, hasWritten: g.window.hasWritten || added.hasWritten}
	meanCores := g.window.cores / float64(g.sampleCount)
	switch {
	case added.hasRead:
		g.count = g.limit
	case g.isSaturated(added):
		g.count += (g.count + 1) / 2
	case g.sampleCount < windowSampleCount:
		return
	case meanCores < idleCores:
		g.count = g.limit
	default:
		g.reservedCount = 0
		if g.window.hasWritten {
			g.reservedCount = g.writerCount
		}
		// CPU time understates the demand on a contended machine, so the count falls by at most a quarter.
		g.count = max(int(math.Ceil(meanCores/targetUtilization))+g.reservedCount, g.count*3/4)
	}
	g.count = min(max(g.count, minProcessorCount), g.limit)
	g.window = sample{}
	g.sampleCount = 0
}

func (g *governor) isSaturated(latest sample) bool {
	return latest.runnableCount > maxRunnablePerProcessor*g.count ||
		latest.cores >= saturatedUtilization*float64(g.count-g.reservedCount)
}
