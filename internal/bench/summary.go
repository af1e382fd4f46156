package bench

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// Summarize merges the reports of a run's generators, which are ordered by index. reports must not be empty.
func Summarize(options Options, reports []*Report) *Result {
	merged := newReport()
	for _, next := range reports {
		merged.merge(next)
	}
	sum := merged.computeTotals()
	operationCount := float64(sum.inWindow.countOperations())
	result := &Result{
		Workload:               options.Workload,
		Figures:                sum.computeFigures(),
		ErrorCount:             sumValues(merged.Errors.Counts),
		RefusalCount:           sumValues(merged.Refusals.Counts),
		ViolationCount:         merged.ViolationCount,
		ClientCPUMicroseconds:  divide(sum.usage.Process*1e6, operationCount),
		MachineCPUMicroseconds: divide(sum.usage.Machine*1e6, operationCount),
		DurationSeconds:        sum.seconds,
		Operations:             sum.summarizeOperations(),
		Stages:                 merged.Stages.summarizeProfiles(),
		Counts:                 merged.Counts,
		ErrorsByKind:           merged.Errors.Counts,
		RefusalsByKind:         merged.Refusals.Counts,
		Errors:                 slices.Sorted(maps.Values(merged.Errors.Examples)),
		Refusals:               slices.Sorted(maps.Values(merged.Refusals.Examples)),
		Violations:             merged.Violations,
		Warnings:               slices.Concat(reports[0].Warnings, sum.checkSendDelay()),
	}
	result.rankGenerators(reports)
	for phaseIndex, measured := range merged.Phases {
		for secondIndex, second := range measured.Seconds {
			summary := summarizeSecond(len(result.Timeline), second)
			summary.MedianGenerator = computeMedianTail(reports, phaseIndex, secondIndex)
			result.Timeline = append(result.Timeline, summary)
		}
	}
	first := merged.Phases[0]
	result.StartUnixMs = first.Start / int64(time.Millisecond)
	if len(options.Schedule) > 1 {
		result.Steps = summarizeSteps(options.Schedule, first.Seconds)
	}
	if (options.Workload == "contention") && (len(first.CountsByWorker) > 0) {
		result.Fairness = computeFairness(first.CountsByWorker)
	}
	return result
}

// totals is the sum of a report's phases.
type totals struct {
	// inWindow gives the rates. withDrain adds the operations that ended later, and gives the latencies.
	inWindow, withDrain *interval
	seconds             float64
	// secondsByKind omits the phases in which a kind did not occur.
	secondsByKind [kindCount]float64
	usage         cpuUsage
}

func (r *Report) computeTotals() totals {
	sum := totals{inWindow: newInterval(), withDrain: newInterval()}
	for _, measured := range r.Phases {
		window := mergeIntervals(measured.Seconds)
		seconds := time.Duration(measured.End - measured.Start).Seconds()
		for kind, latencies := range window.Latencies {
			if len(latencies) > 0 {
				sum.secondsByKind[kind] += seconds
			}
		}
		sum.inWindow.merge(window)
		sum.withDrain.merge(window)
		sum.withDrain.merge(measured.Drain)
		sum.seconds += seconds
		sum.usage.Process += measured.CPU.Process
		sum.usage.Machine += measured.CPU.Machine
	}
	return sum
}

// checkSendDelay returns a warning if the generators started an open loop's operations late.
func (t totals) checkSendDelay() []string {
	const maxSendDelayMs = 100
	delayMs := t.withDrain.Latencies[kindSend].GetQuantileMs(0.99)
	if delayMs <= maxSendDelayMs {
		return nil
	}
	return []string{fmt.Sprintf("the generators did not offer the scheduled rate: send delay p99 is %.0f ms", delayMs)}
}

func (t totals) computeFigures() Figures {
	puts := t.withDrain.Latencies[kindPut]
	gets := t.withDrain.Latencies[kindGet]
	return Figures{
		OpsPerSecond: divide(float64(t.inWindow.countOperations()), t.seconds),
		PutP50Ms:     puts.GetQuantileMs(0.5),
		PutP99Ms:     puts.GetQuantileMs(0.99),
		GetP50Ms:     gets.GetQuantileMs(0.5),
		GetP99Ms:     gets.GetQuantileMs(0.99),
	}
}

func (t totals) summarizeOperations() map[string]OperationResult {
	operations := map[string]OperationResult{}
	for kind, latencies := range t.withDrain.Latencies {
		if len(latencies) == 0 {
			continue
		}
		operations[kindNames[kind]] = OperationResult{
			Count:        latencies.GetCount(),
			PerSecond:    divide(float64(t.inWindow.Latencies[kind].GetCount()), t.secondsByKind[kind]),
			MiBPerSecond: divide(float64(t.inWindow.ByteCounts[kind])/(1<<20), t.secondsByKind[kind]),
			P50Ms:        latencies.GetQuantileMs(0.5),
			P99Ms:        latencies.GetQuantileMs(0.99),
			P999Ms:       latencies.GetQuantileMs(0.999),
			MaxMs:        latencies.GetQuantileMs(1),
			Histogram:    latencies,
		}
	}
	return operations
}

// rankGenerators sets the figures of the median and the worst generator.
func (r *Result) rankGenerators(reports []*Report) {
	r.GeneratorCount = len(reports)
	generators := make([]Figures, len(reports))
	for index, next := range reports {
		generators[index] = next.computeTotals().computeFigures()
		if generators[index].GetP99Ms > generators[r.WorstGeneratorIndex].GetP99Ms {
			r.WorstGeneratorIndex = index
		}
	}
	r.Generators = generators
	rankField := func(selectWorst func([]float64) float64, getField func(*Figures) *float64) {
		values := make([]float64, len(generators))
		for index := range generators {
			values[index] = *getField(&generators[index])
		}
		*getField(&r.MedianGenerator) = computeMedian(values)
		*getField(&r.WorstGenerator) = selectWorst(values)
	}
	rankField(slices.Min, func(f *Figures) *float64 { return &f.OpsPerSecond })
	rankField(slices.Max, func(f *Figures) *float64 { return &f.PutP50Ms })
	rankField(slices.Max, func(f *Figures) *float64 { return &f.PutP99Ms })
	rankField(slices.Max, func(f *Figures) *float64 { return &f.GetP50Ms })
	rankField(slices.Max, func(f *Figures) *float64 { return &f.GetP99Ms })
}

func summarizeSecond(index int, second *interval) Second {
	return Second{
		Index:          index,
		SentCount:      second.Latencies[kindSend].GetCount(),
		OperationCount: second.countOperations(),
		FailedCount:    second.Latencies[kindFailed].GetCount(),
		RefusedCount:   second.Latencies[kindRefused].GetCount(),
		TailLatency:    computeTail(second),
	}
}

func computeTail(second *interval) TailLatency {
	puts := second.Latencies[kindPut]
	gets := second.Latencies[kindGet]
	return TailLatency{
		PutP99Ms: puts.GetQuantileMs(0.99),
		GetP99Ms: gets.GetQuantileMs(0.99),
		MaxMs:    max(puts.GetQuantileMs(1), gets.GetQuantileMs(1)),
	}
}

// computeMedianTail ranks the reports that have the second, of which there must be one.
func computeMedianTail(reports []*Report, phaseIndex, secondIndex int) TailLatency {
	var putValues, getValues, maxValues []float64
	for _, report := range reports {
		if (phaseIndex < len(report.Phases)) && (secondIndex < len(report.Phases[phaseIndex].Seconds)) {
			tail := computeTail(report.Phases[phaseIndex].Seconds[secondIndex])
			putValues = append(putValues, tail.PutP99Ms)
			getValues = append(getValues, tail.GetP99Ms)
			maxValues = append(maxValues, tail.MaxMs)
		}
	}
	return TailLatency{
		PutP99Ms: computeMedian(putValues), GetP99Ms: computeMedian(getValues), MaxMs: computeMedian(maxValues),
	}
}

// computeMedian sorts values, which must not be empty.
func computeMedian(values []float64) float64 {
	slices.Sort(values)
	return values[len(values)/2]
}

// summarizeSteps requires that seconds covers the whole schedule.
func summarizeSteps(schedule Schedule, seconds []*interval) []StepResult {
	var steps []StepResult
	for _, step := range schedule {
		secondCount := int(step.Duration / time.Second)
		window := mergeIntervals(seconds[:secondCount])
		seconds = seconds[secondCount:]
		steps = append(steps, StepResult{
			OfferedRate:  step.Rate,
			Figures:      totals{inWindow: window, withDrain: window, seconds: float64(secondCount)}.computeFigures(),
			FailedCount:  window.Latencies[kindFailed].GetCount(),
			RefusedCount: window.Latencies[kindRefused].GetCount(),
		})
	}
	return steps
}

// computeFairness sorts swapCounts, which must not be empty.
func computeFairness(swapCounts []int64) *Fairness {
	slices.Sort(swapCounts)
	fairness := &Fairness{
		WriterCount:     len(swapCounts),
		MinSwapCount:    swapCounts[0],
		MedianSwapCount: swapCounts[len(swapCounts)/2],
		MaxSwapCount:    swapCounts[len(swapCounts)-1],
	}
	var sum, sumOfSquares float64
	for _, count := range swapCounts {
		sum += float64(count)
		sumOfSquares += float64(count) * float64(count)
		if count == 0 {
			fairness.StarvedWriterCount++
		}
	}
	fairness.JainIndex = divide(sum*sum, float64(len(swapCounts))*sumOfSquares)
	return fairness
}

// divide rounds to two decimals, and returns 0 for a divisor of 0.
func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(100*dividend/divisor) / 100
}
