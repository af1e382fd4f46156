package bench

import (
	"math"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/histogram"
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
	kindPoll
	kindBulkPut
	kindBulkGet
	kindWatchedPut
	// kindWatchEvent runs from the start of a kindWatchedPut to its event at one watcher.
	kindWatchEvent
	// kindSend is the generator's own delay in an open loop, from the intended to the actual start.
	kindSend
	kindRefused
	kindFailed
	kindCount
)

var kindNames = [kindCount]string{
	"put", "get", "large_put", "large_get", "stat", "list", "delete",
	"cleanup_delete", "abandoned_put", "lost_put", "racer_get", "wake", "poll", "bulk_put", "bulk_get",
	"watched_put", "watch_event", "send", "refused", "failed",
}

func (k operationKind) isCounted() bool { return k < kindCleanupDelete }

// sample is one finished operation. Times are Unix nanoseconds.
type sample struct {
	start, end, byteCount int64
	kind                  operationKind
}

func sumValues[Key comparable](counts map[Key]int64) (total int64) {
	for _, count := range counts {
		total += count
	}
	return total
}

// interval holds the operations that ended in some span of time.
type interval struct {
	Latencies  [kindCount]histogram.Histogram
	ByteCounts [kindCount]int64
}

func newInterval() *interval {
	created := new(interval)
	for kind := range kindCount {
		created.Latencies[kind] = histogram.Histogram{}
	}
	return created
}

func (i *interval) merge(other *interval) {
	for kind := range kindCount {
		i.Latencies[kind].AddHistogram(other.Latencies[kind])
		i.ByteCounts[kind] += other.ByteCounts[kind]
	}
}

func mergeIntervals(intervals []*interval) *interval {
	merged := newInterval()
	for _, next := range intervals {
		merged.merge(next)
	}
	return merged
}

func (i *interval) countOperations() (total int64) {
	for kind := range kindCount {
		if kind.isCounted() {
			total += i.Latencies[kind].GetCount()
		}
	}
	return total
}

// phase is one measurement. Its window, from Start to End, lasts until a closed
// loop's last operation has ended, or until the end of an open loop's schedule.
type phase struct {
	Start, End int64
	Seconds    []*interval
	// Drain holds the operations that ended after End.
	Drain *interval
	CPU   cpuUsage
	// CountsByWorker holds the number of successful operations of each worker of a closed loop.
	CountsByWorker []int64
}

// allocateIntervals requires that Start and End are set.
func (p *phase) allocateIntervals() {
	secondCount := max(1, int(math.Ceil(time.Duration(p.End-p.Start).Seconds())))
	for range secondCount {
		p.Seconds = append(p.Seconds, newInterval())
	}
	p.Drain = newInterval()
}

// addSamples bins the samples that ended after the warmup, and returns how many of those count as operations.
func (p *phase) addSamples(samples []sample) (operationCount int64) {
	for _, next := range samples {
		if next.end < p.Start {
			continue
		}
		bin := p.Drain
		if next.end <= p.End {
			secondIndex := int((next.end - p.Start) / int64(time.Second))
			bin = p.Seconds[min(secondIndex, len(p.Seconds)-1)]
		}
		bin.Latencies[next.kind].AddLatency(time.Duration(next.end - next.start))
		bin.ByteCounts[next.kind] += next.byteCount
		if next.kind.isCounted() {
			operationCount++
		}
	}
	return operationCount
}

// Report is what one generator measured. Its fields are exported for encoding/gob.
type Report struct {
	Phases           []phase
	Errors, Refusals failureSet
	ViolationCount   int64
	// Violations holds the first few.
	Violations []string
	Warnings   []string
	Counts     map[string]int64
	Stages     stageHistogram
}

func newReport() *Report {
	return &Report{Errors: newFailureSet(), Refusals: newFailureSet(), Counts: map[string]int64{}}
}

// merge adds another generator's report. Machine CPU stays that of r's machine.
func (r *Report) merge(other *Report) {
	for index, added := range other.Phases {
		if index == len(r.Phases) {
			usage := cpuUsage{Machine: added.CPU.Machine}
			r.Phases = append(r.Phases, phase{Start: added.Start, Drain: newInterval(), CPU: usage})
		}
		merged := &r.Phases[index]
		merged.End = max(merged.End, added.End)
		merged.CPU.Process += added.CPU.Process
		merged.Drain.merge(added.Drain)
		merged.CountsByWorker = append(merged.CountsByWorker, added.CountsByWorker...)
		for second, operations := range added.Seconds {
			if second == len(merged.Seconds) {
				merged.Seconds = append(merged.Seconds, newInterval())
			}
			merged.Seconds[second].merge(operations)
		}
	}
	r.Stages.merge(&other.Stages)
	r.Errors.merge(other.Errors)
	r.Refusals.merge(other.Refusals)
	r.ViolationCount += other.ViolationCount
	r.Violations = appendExamples(r.Violations, other.Violations)
	for name, count := range other.Counts {
		r.Counts[name] += count
	}
}

func appendExamples(examples, more []string) []string {
	return append(examples, more[:min(len(more), maxExampleCount-len(examples))]...)
}
