package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// writeReport turns the results file in directory into the table, which it also prints, and the plot.
func writeReport(output io.Writer, directory string) error {
	records, err := readRecords(filepath.Join(directory, resultsFileName))
	if err != nil {
		return err
	}
	table := formatTable(records)
	fmt.Fprint(output, table)
	err = os.WriteFile(filepath.Join(directory, tableFileName), []byte(table), 0o644)
	if err != nil {
		return err
	}
	return writePlot(records, filepath.Join(directory, plotFileName))
}

func readRecords(path string) ([]record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var records []record
	for decoder := json.NewDecoder(file); decoder.More(); {
		var next record
		err := decoder.Decode(&next)
		if err != nil {
			return nil, fmt.Errorf("read record %d of %s: %w", len(records)+1, path, err)
		}
		records = append(records, next)
	}
	if len(records) == 0 {
		return nil, fmt.Errorf("%s has no records", path)
	}
	return records, nil
}

func selectRecords(records []record, rowName, storeName string) []record {
	return slices.DeleteFunc(slices.Clone(records), func(r record) bool {
		return r.Row != rowName || r.Store != storeName
	})
}

func formatTable(records []record) string {
	var text strings.Builder
	writeLine := func(cells ...string) { fmt.Fprintf(&text, "| %s |\n", strings.Join(cells, " | ")) }
	fmt.Fprintf(
		&text,
		"%s. Median (range); a ratio above 1 is better than the best peer. CPU covers the whole machine, "+
			"generators included.\n\n", records[0].Machine,
	)
	header := slices.Concat([]string{"Row", "Measure"}, storeNames, []string{"Native ratio", "S3 ratio"})
	writeLine(header...)
	writeLine(slices.Repeat([]string{"---"}, len(header))...)
	for _, reported := range rows {
		if !slices.ContainsFunc(records, func(r record) bool { return r.Row == reported.name }) {
			continue
		}
		for _, figure := range reported.measures {
			writeLine(slices.Concat(
				[]string{reported.name, figure.label}, formatMeasure(records, reported.name, figure),
			)...)
		}
		cells := []string{reported.name, "runs; failures; violations"}
		for _, storeName := range storeNames {
			cells = append(cells, formatCounts(selectRecords(records, reported.name, storeName)))
		}
		writeLine(append(cells, "", "")...)
	}
	for _, failed := range records {
		if failed.Result == nil {
			fmt.Fprintf(
				&text, "\nNo result for %s on %s in round %d: `%s`\n", failed.Row, failed.Store, failed.Round,
				failed.Failure,
			)
		}
	}
	return text.String()
}

// formatMeasure returns a cell for each store, and then the ratios of cpstore's medians to the best peer's.
func formatMeasure(records []record, rowName string, figure measure) []string {
	var cells []string
	// A score is a median, inverted if lower is better. It is 0 if nothing was measured.
	scores := map[string]float64{}
	for _, storeName := range storeNames {
		var values []float64
		for _, next := range selectRecords(records, rowName, storeName) {
			if next.Result != nil {
				values = append(values, figure.getValue(next.Result))
			}
		}
		if len(values) == 0 || math.IsNaN(values[0]) {
			cells = append(cells, "")
			continue
		}
		median := computeMedian(values)
		cells = append(
			cells,
			fmt.Sprintf(
				"%s (%s–%s)", formatNumber(median), formatNumber(slices.Min(values)), formatNumber(slices.Max(values)),
			),
		)
		scores[storeName] = median
		if figure.isLowerBetter && median > 0 {
			scores[storeName] = 1 / median
		}
	}
	var bestPeerScore float64
	for _, storeName := range peerStoreNames {
		bestPeerScore = max(bestPeerScore, scores[storeName])
	}
	for _, storeName := range ownStoreNames {
		if bestPeerScore == 0 || scores[storeName] == 0 {
			cells = append(cells, "")
		} else {
			cells = append(cells, formatNumber(scores[storeName]/bestPeerScore)+"×")
		}
	}
	return cells
}

func formatCounts(records []record) string {
	var runCount, failureCount, violationCount int64
	for _, next := range records {
		if next.Result != nil {
			runCount++
			failureCount += next.countFailures()
			violationCount += next.Result.ViolationCount
		}
	}
	if runCount == 0 {
		return ""
	}
	return fmt.Sprintf("%d; %d; %d", runCount, failureCount, violationCount)
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

// formatNumber keeps three significant digits, or all the digits of an integer part.
func formatNumber(value float64) string {
	if value >= 100 {
		return humanize.Comma(int64(math.Round(value)))
	}
	return fmt.Sprintf("%.3g", value)
}
