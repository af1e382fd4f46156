package bench

import (
	"math"
	"time"
)

// Result is the outcome of a run, merged over its generators.
type Result struct {
	Workload       string  `json:"workload"`
	OpsPerSecond   float64 `json:"ops_per_second"`
	PutP99Ms       float64 `json:"put_p99_ms"`
	GetP99Ms       float64 `json:"get_p99_ms"`
	ErrorCount     int64   `json:"error_count"`
	ViolationCount int64   `json:"violation_count"`
	// ClientCPUMicroseconds covers the generators. MachineCPUMicroseconds covers
	// everything that ran on the first generator's machine.
	ClientCPUMicroseconds  float64 `json:"client_cpu_us_per_op"`
	MachineCPUMicroseconds float64 `json:"machine_cpu_us_per_op"`
	StartUnixMs            int64   `json:"start_unix_ms"`
	// Operations is keyed by kind.
	Operations map[string]OperationResult `json:"operations"`
	Counts     map[string]int64           `json:"counts,omitempty"`
	Errors     []string                   `json:"errors,omitempty"`
	Violations []string                   `json:"violations,omitempty"`
	Timeline   []Second                   `json:"-"`
}

// OperationResult describes one kind of operation, over the phases in which it occurred.
type OperationResult struct {
	Count        int64   `json:"count"`
	PerSecond    float64 `json:"per_second"`
	MiBPerSecond float64 `json:"mib_per_second"`
	P50Ms        float64 `json:"p50_ms"`
	P99Ms        float64 `json:"p99_ms"`
	P999Ms       float64 `json:"p999_ms"`
	MaxMs        float64 `json:"max_ms"`
	// Histogram maps the upper bound of a latency bucket, in microseconds, to its count.
	Histogram map[int64]int64 `json:"histogram,omitempty"`
}

// Second describes the operations that ended in one second of the measurement.
type Second struct {
	Index          int     `json:"second"`
	OperationCount int64   `json:"operation_count"`
	FailedCount    int64   `json:"failed_count"`
	PutP99Ms       float64 `json:"put_p99_ms"`
	GetP99Ms       float64 `json:"get_p99_ms"`
	MaxMs          float64 `json:"max_ms"`
}

func (g *generator) summarize(reports []*report) *Result {
	merged := newReport()
	for _, next := range reports {
		merged.merge(next)
	}
	result := &Result{
		Workload: g.Workload, ErrorCount: merged.ErrorCount, ViolationCount: merged.ViolationCount,
		Errors: merged.Errors, Violations: merged.Violations, Counts: merged.Counts, Operations: map[string]OperationResult{},
	}
	total := newInterval()
	var totalSeconds float64
	var secondsByKind [kindCount]float64
	var usage cpuUsage
	for _, measured := range merged.Phases {
		phaseTotal, seconds := newInterval(), time.Duration(measured.End-measured.Start).Seconds()
		for _, second := range measured.Seconds {
			phaseTotal.merge(second)
			result.Timeline = append(result.Timeline, summarizeSecond(len(result.Timeline), second))
		}
		for kind, latencies := range phaseTotal.Latencies {
			if len(latencies) > 0 {
				secondsByKind[kind] += seconds
			}
		}
		total.merge(phaseTotal)
		totalSeconds += seconds
		usage = cpuUsage{Process: usage.Process + measured.CPU.Process, Machine: usage.Machine + measured.CPU.Machine}
		result.StartUnixMs = merged.Phases[0].Start / int64(time.Millisecond)
	}
	for kind, latencies := range total.Latencies {
		if count := latencies.getCount(); count > 0 {
			result.Operations[kindNames[kind]] = OperationResult{
				Count: count, PerSecond: divide(float64(count), secondsByKind[kind]), MiBPerSecond: divide(float64(total.ByteCounts[kind])/(1<<20), secondsByKind[kind]),
				P50Ms: latencies.getQuantileMs(0.5), P99Ms: latencies.getQuantileMs(0.99), P999Ms: latencies.getQuantileMs(0.999), MaxMs: latencies.getQuantileMs(1),
				Histogram: latencies,
			}
		}
	}
	operationCount := float64(total.countOperations())
	result.OpsPerSecond = divide(operationCount, totalSeconds)
	result.ClientCPUMicroseconds, result.MachineCPUMicroseconds = divide(usage.Process*1e6, operationCount), divide(usage.Machine*1e6, operationCount)
	result.PutP99Ms, result.GetP99Ms = result.Operations["put"].P99Ms, result.Operations["get"].P99Ms
	return result
}

func summarizeSecond(index int, second *interval) Second {
	puts, gets := second.Latencies[kindPut], second.Latencies[kindGet]
	return Second{
		Index: index, OperationCount: second.countOperations(), FailedCount: second.Latencies[kindFailed].getCount(),
		PutP99Ms: puts.getQuantileMs(0.99), GetP99Ms: gets.getQuantileMs(0.99), MaxMs: max(puts.getQuantileMs(1), gets.getQuantileMs(1)),
	}
}

// divide rounds to two decimals, and returns 0 for a divisor of 0.
func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(100*dividend/divisor) / 100
}
