package faults

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
)

// SumReports prints the totals of a stream of JSON reports. It fails if there is none, or one has a violation.
func SumReports(input io.Reader, output io.Writer) error {
	var total Report
	counts := map[string]int64{}
	runCount := 0
	for decoder := json.NewDecoder(input); decoder.More(); runCount++ {
		var report Report
		err := decoder.Decode(&report)
		if err != nil {
			return err
		}
		total.CallCount += report.CallCount
		total.CheckedCount += report.CheckedCount
		total.FaultCount += report.FaultCount
		total.ViolationCount += report.ViolationCount
		total.MaxRecoverySeconds = max(total.MaxRecoverySeconds, report.MaxRecoverySeconds)
		total.ReclamationSeconds = max(total.ReclamationSeconds, report.ReclamationSeconds)
		for name, count := range report.Counts {
			counts[name] += count
		}
		for kind, count := range report.FaultCounts {
			counts["fault: "+kind] += int64(count)
		}
		if report.ViolationCount > 0 {
			fmt.Fprintf(output, "seed %d: %v\n", report.Seed, report.Violations[0])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(output, "%12d  %s\n", counts[name], name)
	}
	fmt.Fprintf(output,
		"%d runs, %d calls, %d checked operations, %d faults, %d violations; slowest recovery %.1f s, slowest "+
			"reclamation %.1f s\n",
		runCount, total.CallCount, total.CheckedCount, total.FaultCount, total.ViolationCount, total.MaxRecoverySeconds,
		total.ReclamationSeconds)
	if runCount == 0 || total.ViolationCount > 0 {
		return fmt.Errorf("%d violations in %d runs", total.ViolationCount, runCount)
	}
	return nil
}
