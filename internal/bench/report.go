package bench

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

type operationKind uint8

const (
	kindPut operationKind = iota
	kindGet
	kindLargePut
	kindLargeGet
	kindStat
	kindList
	kindDelete
	// The kinds from here on are measured but not counted as operations.
	kindCleanupDelete
	kindAbandonedPut
	kindLostPut
	kindRacerGet
	kindWake
	kindFailed
	kindCount
)

var kindNames = [kindCount]string{
	"put", "get", "large_put", "large_get", "stat", "list", "delete",
	"cleanup_delete", "abandoned_put", "lost_put", "racer_get", "wake", "failed",
}

func (k operationKind) isCounted() bool { return k < kindCleanupDelete }

// sample is one finished operation. Times are Unix nanoseconds.
type sample struct {
	start, end, byteCount int64
	kind                  operationKind
}

// histogram counts latencies by their value in microseconds, rounded up to 8
// significant bits (under 1%). It is sparse, so one for each second stays small.
type histogram map[int64]int64

func (h histogram) add(latency time.Duration) {
	microseconds := max(latency.Microseconds(), 0)
	mask := int64(1)<<max(bits.Len64(uint64(microseconds))-8, 0) - 1
	h[microseconds|mask]++
}

// getQuantileMs returns 0 for an empty histogram.
func (h histogram) getQuantileMs(quantile float64) float64 {
	remaining := int64(math.Ceil(quantile * float64(h.getCount())))
	for _, microseconds := range slices.Sorted(maps.Keys(h)) {
		if remaining -= h[microseconds]; remaining <= 0 {
			return float64(microseconds) / 1000
		}
	}
	return 0
}

func (h histogram) getCount() (total int64) {
	for _, count := range h {
		total += count
	}
	return total
}

// interval holds the operations that ended in some span of time.
type interval struct {
	Latencies  [kindCount]histogram
	ByteCounts [kindCount]int64
}

func newInterval() *interval {
	created := new(interval)
	for kind := range kindCount {
		created.Latencies[kind] = histogram{}
	}
	return created
}

func (i *interval) merge(other *interval) {
	for kind := range kindCount {
		for microseconds, count := range other.Latencies[kind] {
			i.Latencies[kind][microseconds] += count
		}
		i.ByteCounts[kind] += other.ByteCounts[kind]
	}
}

func (i *interval) countOperations() (total int64) {
	for kind := range kindCount {
		if kind.isCounted() {
			total += i.Latencies[kind].getCount()
		}
	}
	return total
}

// phase is one measurement. It lasts until its last operation has ended.
type phase struct {
	Start, End int64
	Seconds    []*interval
	CPU        cpuUsage
}

// report is what one generator measured.
type report struct {
	Phases                     []phase
	ErrorCount, ViolationCount int64
	// Errors and Violations hold the first few.
	Errors, Violations []string
	Counts             map[string]int64
}

func newReport() *report { return &report{Counts: map[string]int64{}} }

// addPhase bins the samples that ended after the warmup.
func (r *report) addPhase(samplesByWorker [][]sample, start, end int64, usage cpuUsage) {
	added := phase{Start: start, End: end, CPU: usage, Seconds: make([]*interval, (end-start)/int64(time.Second)+1)}
	for index := range added.Seconds {
		added.Seconds[index] = newInterval()
	}
	for _, samples := range samplesByWorker {
		for _, next := range samples {
			if next.end >= start {
				second := added.Seconds[min(next.end-start, end-start)/int64(time.Second)]
				second.Latencies[next.kind].add(time.Duration(next.end - next.start))
				second.ByteCounts[next.kind] += next.byteCount
			}
		}
	}
	r.Phases = append(r.Phases, added)
}

// merge adds another generator's report. Machine CPU stays that of r's machine.
func (r *report) merge(other *report) {
	for index, added := range other.Phases {
		if index == len(r.Phases) {
			r.Phases = append(r.Phases, phase{Start: added.Start, CPU: cpuUsage{Machine: added.CPU.Machine}})
		}
		merged := &r.Phases[index]
		merged.End = max(merged.End, added.End)
		merged.CPU.Process += added.CPU.Process
		for second, operations := range added.Seconds {
			if second == len(merged.Seconds) {
				merged.Seconds = append(merged.Seconds, newInterval())
			}
			merged.Seconds[second].merge(operations)
		}
	}
	r.ErrorCount, r.ViolationCount = r.ErrorCount+other.ErrorCount, r.ViolationCount+other.ViolationCount
	r.Errors, r.Violations = appendExamples(r.Errors, other.Errors), appendExamples(r.Violations, other.Violations)
	for name, count := range other.Counts {
		r.Counts[name] += count
	}
}

func appendExamples(examples, more []string) []string {
	return append(examples, more[:min(len(more), maxExampleCount-len(examples))]...)
}
