package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/bench"
)

// reportAtMost prints value beside its upper limit, and reports it as a metric.
func reportAtMost(b *testing.B, name string, value, limit float64) {
	reportLimit(b, name, value, fmt.Sprint("<= ", limit), value <= limit)
}

// reportAtLeast is reportAtMost for a lower limit.
func reportAtLeast(b *testing.B, name string, value, limit float64) {
	reportLimit(b, name, value, fmt.Sprint(">= ", limit), value >= limit)
}

func reportLimit(b *testing.B, name string, value float64, limit string, isMet bool) {
	verdict := "MISSED"
	if isMet {
		verdict = "met"
	}
	fmt.Printf("  %-24s %10.2f  %-8s %s\n", name, value, limit, verdict)
	b.ReportMetric(value, name)
}

// reportFailures reports the errors, of which every target allows none, and prints each kind of failure.
func reportFailures(b *testing.B, result bench.Result) {
	reportAtMost(b, "errors", float64(result.ErrorCount), 0)
	if result.ErrorCount+result.RefusalCount > 0 {
		fmt.Printf("    errors %v, refusals %v\n", result.ErrorsByKind, result.RefusalsByKind)
	}
	for _, example := range slices.Concat(result.Errors, result.Refusals) {
		fmt.Printf("    %.200q\n", example)
	}
}

// reportFigures reports metrics that have no limit.
func reportFigures(b *testing.B, prefix string, figures bench.Figures) {
	b.ReportMetric(figures.OpsPerSecond, prefix+"ops/s")
	b.ReportMetric(figures.PutP99Ms, prefix+"put-p99-ms")
	b.ReportMetric(figures.GetP99Ms, prefix+"get-p99-ms")
}

// reportUnclearRefusals reports how many kinds of refusal have an example that does not name an overload.
func reportUnclearRefusals(b *testing.B, result bench.Result) {
	unclear := slices.DeleteFunc(slices.Clone(result.Refusals), func(message string) bool {
		return strings.Contains(message, client.ErrOverloaded.Error()) || strings.Contains(message, "SlowDown")
	})
	reportAtMost(b, "unclear-refusal-kinds", float64(len(unclear)), 0)
}
