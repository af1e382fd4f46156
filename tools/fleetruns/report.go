package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

const listedMachineCount = 3

// writeReport prints when the generators ended, what each role did until 90% had, and what the last ones did.
func writeReport(output io.Writer, title string, records []*record) {
	byRole := map[string][]*record{}
	var fileCount int
	var logicalBytes int64
	for _, r := range records {
		byRole[r.Role] = append(byRole[r.Role], r)
		fileCount += r.FileCount
		logicalBytes += r.LogicalBytes
	}
	generators := byRole[roleGenerator]
	slices.SortFunc(generators, func(a, b *record) int { return cmp.Compare(a.EndSeconds, b.EndSeconds) })
	getEndSeconds := func(percent int) float64 { return generators[(len(generators)*percent-1)/100].EndSeconds }
	fmt.Fprintf(output, "%s: %d files, %.1f GB; ended at s: first %.2f, half %.2f, 90%% %.2f, last %.2f\n", title,
		fileCount, float64(logicalBytes)/1e9, generators[0].EndSeconds, getEndSeconds(50), getEndSeconds(90),
		getEndSeconds(100))
	for _, role := range slices.Sorted(maps.Keys(byRole)) {
		machines := byRole[role]
		fmt.Fprintf(output, "  %s: %s\n", role, describeUsage(machines, getEndSeconds(90)))
		if role != roleGenerator {
			busiest := findBusiest(machines, getEndSeconds(90))
			fmt.Fprintf(output, "    ms (count): %s\n    busiest, %s: %s\n", describeStages(machines), busiest.Host,
				describeUsage([]*record{busiest}, getEndSeconds(90)))
		}
	}
	for _, r := range generators[max(0, len(generators)-listedMachineCount):] {
		fmt.Fprintf(output, "  %s, until %.2f s: %s\n", r.Host, r.EndSeconds, describeUsage([]*record{r}, r.EndSeconds))
	}
}

// computeRates returns the mean growth per second of each counter, until endSeconds or a generator's own end.
func computeRates(machines []*record, endSeconds float64) (rates [counterCount]float64) {
	var totalSeconds float64
	for _, r := range machines {
		ownEndSeconds := endSeconds
		if r.Role == roleGenerator {
			ownEndSeconds = min(endSeconds, r.EndSeconds)
		}
		index := slices.IndexFunc(r.Samples, func(s sample) bool { return s.Seconds >= ownEndSeconds })
		if index < 0 {
			index = len(r.Samples) - 1
		}
		first, last := r.Samples[0], r.Samples[index]
		totalSeconds += last.Seconds - first.Seconds
		for c := range rates {
			rates[c] += last.Values[c] - first.Values[c]
		}
	}
	for c := range rates {
		rates[c] /= totalSeconds
	}
	return rates
}

func findBusiest(machines []*record, endSeconds float64) *record {
	computeLoad := func(r *record) float64 {
		rates := computeRates([]*record{r}, endSeconds)
		return rates[counterBusy] + rates[counterSteal]
	}
	return slices.MaxFunc(machines, func(a, b *record) int { return cmp.Compare(computeLoad(a), computeLoad(b)) })
}

func describeUsage(machines []*record, endSeconds float64) string {
	rates := computeRates(machines, endSeconds)
	idleShare := max(0, 1-rates[counterBusy]-rates[counterDiskWait]-rates[counterSteal])
	return fmt.Sprintf("CPU %%: cpstore %.0f, other %.0f, disk wait %.0f, steal %.0f, idle %.0f; disk %.0f%% busy; "+
		"MB/s: written %.0f, sent %.0f, received %.0f; %.0f retransmissions/s",
		100*rates[counterStore], 100*max(0, rates[counterBusy]-rates[counterStore]), 100*rates[counterDiskWait],
		100*rates[counterSteal], 100*idleShare, 100*rates[counterDiskBusySeconds], rates[counterDiskWrittenBytes]/1e6,
		rates[counterSentBytes]/1e6, rates[counterReceivedBytes]/1e6, rates[counterRetransmissions])
}

// describeStages returns the mean duration and the count of each stage, over all machines.
func describeStages(machines []*record) string {
	totals := map[string]stage{}
	for _, r := range machines {
		for name, s := range r.Stages {
			totals[name] = stage{totals[name].Seconds + s.Seconds, totals[name].Count + s.Count}
		}
	}
	var descriptions []string
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		total := totals[name]
		meanMs := 1000 * total.Seconds / total.Count
		descriptions = append(descriptions, fmt.Sprintf("%s %.1f (%.0f)", name, meanMs, total.Count))
	}
	return strings.Join(descriptions, ", ")
}
