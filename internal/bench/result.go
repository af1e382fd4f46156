package bench

// Result is the outcome of a run, merged over its generators.
type Result struct {
	Workload string `json:"workload"`
	// Figures covers the whole measurement.
	Figures
	// The counts include the warmup and the verification. An operation that did not succeed is an error or a refusal.
	ErrorCount     int64 `json:"error_count"`
	RefusalCount   int64 `json:"refusal_count"`
	ViolationCount int64 `json:"violation_count"`
	// ClientCPUMicroseconds covers the generators. MachineCPUMicroseconds covers
	// everything that ran on the first generator's machine.
	ClientCPUMicroseconds  float64 `json:"client_cpu_us_per_op"`
	MachineCPUMicroseconds float64 `json:"machine_cpu_us_per_op"`
	StartUnixMs            int64   `json:"start_unix_ms"`
	DurationSeconds        float64 `json:"duration_seconds"`

	GeneratorCount int `json:"generator_count"`
	// MedianGenerator and WorstGenerator rank the generators for each figure separately.
	MedianGenerator Figures `json:"median_generator"`
	WorstGenerator  Figures `json:"worst_generator"`
	// WorstGeneratorIndex identifies the generator with the highest get p99.
	WorstGeneratorIndex int `json:"worst_generator_index"`
	// Generators is ordered by index.
	Generators []Figures `json:"generators"`

	// Operations is keyed by kind.
	Operations map[string]OperationResult `json:"operations"`
	// Stages is keyed by kind. It is empty for S3.
	Stages map[string]StageProfile `json:"stages,omitempty"`
	// Steps is set for a schedule of several steps, and Fairness for contention in a closed loop.
	Steps    []StepResult     `json:"steps,omitempty"`
	Fairness *Fairness        `json:"fairness,omitempty"`
	Counts   map[string]int64 `json:"counts,omitempty"`
	// ErrorsByKind and RefusalsByKind are keyed by OPERATION/CAUSE. Errors and Refusals hold one message per key.
	ErrorsByKind   map[string]int64 `json:"errors_by_kind,omitempty"`
	RefusalsByKind map[string]int64 `json:"refusals_by_kind,omitempty"`
	Errors         []string         `json:"errors,omitempty"`
	Refusals       []string         `json:"refusals,omitempty"`
	Violations     []string         `json:"violations,omitempty"`
	// Warnings lists the reasons why the figures do not describe a steady state at the scheduled rate.
	Warnings []string `json:"warnings,omitempty"`
	Timeline []Second `json:"-"`
}

// Figures holds the rate and the latency of successful operations.
type Figures struct {
	OpsPerSecond float64 `json:"ops_per_second"`
	PutP50Ms     float64 `json:"put_p50_ms"`
	PutP99Ms     float64 `json:"put_p99_ms"`
	GetP50Ms     float64 `json:"get_p50_ms"`
	GetP99Ms     float64 `json:"get_p99_ms"`
}

// OperationResult describes one kind of operation, over the phases in which it occurred. Operations that
// end after an open loop's window are included in Count and in the latencies, but not in the rates.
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
	Index int `json:"second"`
	// SentCount is the number of operations that an open loop started in this second.
	SentCount int64 `json:"sent_count"`
	// OperationCount is the goodput.
	OperationCount int64 `json:"operation_count"`
	FailedCount    int64 `json:"failed_count"`
	RefusedCount   int64 `json:"refused_count"`
	TailLatency
	// MedianGenerator tells a stall of the cluster from that of a few generators. It ranks each figure separately.
	MedianGenerator TailLatency `json:"median_generator"`
}

// TailLatency describes the slowest puts and gets.
type TailLatency struct {
	PutP99Ms float64 `json:"put_p99_ms"`
	GetP99Ms float64 `json:"get_p99_ms"`
	MaxMs    float64 `json:"max_ms"`
}

// StepResult describes the operations that ended during one step of a schedule.
type StepResult struct {
	OfferedRate float64 `json:"offered_rate"`
	Figures
	FailedCount  int64 `json:"failed_count"`
	RefusedCount int64 `json:"refused_count"`
}

// Fairness describes the distribution of successful swaps over the writers.
type Fairness struct {
	WriterCount int `json:"writer_count"`
	// StarvedWriterCount is the number of writers without a successful swap.
	StarvedWriterCount int   `json:"starved_writer_count"`
	MinSwapCount       int64 `json:"min_swap_count"`
	MedianSwapCount    int64 `json:"median_swap_count"`
	MaxSwapCount       int64 `json:"max_swap_count"`
	// JainIndex is 1 for equal counts, and 1/WriterCount if one writer made every swap.
	JainIndex float64 `json:"jain_index"`
}
