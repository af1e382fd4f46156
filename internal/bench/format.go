package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// OutputOptions selects the format and the optional parts of a printed result.
type OutputOptions struct {
	IsJSON, HasTimeline, HasHistograms bool
}

// WriteResult prints result. In JSON, each second of the timeline is one line and the result is the last.
func WriteResult(output io.Writer, result Result, options OutputOptions) error {
	if !options.HasHistograms {
		result.Operations = maps.Clone(result.Operations)
		for name, row := range result.Operations {
			row.Histogram = nil
			result.Operations[name] = row
		}
	}
	var records []interface{ formatText() string }
	if options.HasTimeline {
		for _, second := range result.Timeline {
			records = append(records, second)
		}
	}
	records = append(records, &result)
	for _, record := range records {
		var err error
		if options.IsJSON {
			err = json.NewEncoder(output).Encode(record)
		} else {
			_, err = fmt.Fprintln(output, record.formatText())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s Second) formatText() string {
	return fmt.Sprintf("%4d s  %8d sent  %8d ops  %d failed  %d refused  p99: put %.1f ms, get %.1f ms  max %.0f ms",
		s.Index, s.SentCount, s.OperationCount, s.FailedCount, s.RefusedCount, s.PutP99Ms, s.GetP99Ms, s.MaxMs)
}

func (f Figures) formatText() string {
	return fmt.Sprintf("%.0f ops/s, p50/p99: put %.1f/%.1f ms, get %.1f/%.1f ms",
		f.OpsPerSecond, f.PutP50Ms, f.PutP99Ms, f.GetP50Ms, f.GetP99Ms)
}

func (f *Fairness) formatText() string {
	return fmt.Sprintf("swaps per writer: min %d, median %d, max %d; %d of %d writers starved; Jain index %.2f",
		f.MinSwapCount, f.MedianSwapCount, f.MaxSwapCount, f.StarvedWriterCount, f.WriterCount, f.JainIndex)
}

func (r *Result) formatText() string {
	var text strings.Builder
	writeStageProfiles(&text, r.Stages)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "operation\tcount\tper second\tMiB/s\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\t")
	for _, name := range slices.Sorted(maps.Keys(r.Operations)) {
		row := r.Operations[name]
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.0f\t%.2f\t%.2f\t%.2f\t%.1f\t\n",
			name, row.Count, row.PerSecond, row.MiBPerSecond, row.P50Ms, row.P99Ms, row.P999Ms, row.MaxMs)
	}
	table.Flush()
	if r.GeneratorCount > 1 {
		fmt.Fprintf(&text, "median generator: %s\n", r.MedianGenerator.formatText())
		fmt.Fprintf(&text, "worst generator:  %s (index %d)\n", r.WorstGenerator.formatText(), r.WorstGeneratorIndex)
	}
	for _, step := range r.Steps {
		fmt.Fprintf(&text, "offered %.0f: %s, %d failed, %d refused\n",
			step.OfferedRate, step.formatText(), step.FailedCount, step.RefusedCount)
	}
	if r.Fairness != nil {
		fmt.Fprintln(&text, r.Fairness.formatText())
	}
	writeCounts(&text, "", r.Counts)
	writeCounts(&text, "refusals of ", r.RefusalsByKind)
	writeCounts(&text, "errors of ", r.ErrorsByKind)
	for _, example := range slices.Concat(r.Refusals, r.Errors, r.Violations) {
		fmt.Fprintf(&text, "%q\n", example)
	}
	for _, warning := range r.Warnings {
		fmt.Fprintln(&text, warning)
	}
	fmt.Fprintf(&text, "%.0f ops/s, CPU per op %.0f µs (generators %.0f µs), %d refusals, %d errors, %d violations",
		r.OpsPerSecond, r.MachineCPUMicroseconds, r.ClientCPUMicroseconds,
		r.RefusalCount, r.ErrorCount, r.ViolationCount)
	return text.String()
}

func writeCounts(text *strings.Builder, prefix string, counts map[string]int64) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(text, "%s%s: %d\n", prefix, name, counts[name])
	}
}
