package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"
)

// StageProfile says where one kind of operation spends its time.
type StageProfile struct {
	// Median covers the operations from the 45th to the 55th percentile of latency, and Slowest those above the 99th.
	Median  []StageResult `json:"median"`
	Slowest []StageResult `json:"slowest_percent"`
	// SlowestServers lists the servers that delayed the operations of Slowest most.
	SlowestServers []ServerShare `json:"slowest_percent_servers"`
}

// StageResult holds means per operation. The fields after DurationMs divide the stage's slowest request to each server.
type StageResult struct {
	Name       string  `json:"name"`
	DurationMs float64 `json:"duration_ms"`
	ConnectMs  float64 `json:"connect_ms,omitzero"`
	QueueMs    float64 `json:"queue_ms,omitzero"`
	ServiceMs  float64 `json:"service_ms,omitzero"`
	TransitMs  float64 `json:"transit_ms,omitzero"`
}

// ServerShare is the part of some operations' latency in which their longest stage waited for one server.
type ServerShare struct {
	Server  string  `json:"server"`
	Percent float64 `json:"percent"`
}

func (h *stageHistogram) summarizeProfiles() map[string]StageProfile {
	profiles := map[string]StageProfile{}
	for kind := range kindCount {
		if len(h[kind]) == 0 {
			continue
		}
		slowest := h.sumQuantiles(kind, 0.99, 1)
		profiles[kindNames[kind]] = StageProfile{
			Median:         h.sumQuantiles(kind, 0.45, 0.55).computeMeans(),
			Slowest:        slowest.computeMeans(),
			SlowestServers: slowest.rankServers(),
		}
	}
	return profiles
}

func (b *stageBucket) computeMeans() (means []StageResult) {
	getMeanMs := func(sum time.Duration) float64 { return divide(1000*sum.Seconds(), b.OperationCount) }
	for _, sum := range b.Stages {
		means = append(means, StageResult{
			Name: sum.Name, DurationMs: getMeanMs(sum.Total), ConnectMs: getMeanMs(sum.Connect),
			QueueMs: getMeanMs(sum.Queue), ServiceMs: getMeanMs(sum.Service), TransitMs: getMeanMs(sum.Transit),
		})
	}
	return means
}

func (b *stageBucket) rankServers() (shares []ServerShare) {
	var total time.Duration
	for _, sum := range b.Stages {
		total += sum.Total
	}
	for server, duration := range b.TimeByServer {
		shares = append(shares, ServerShare{Server: server, Percent: divide(100*duration.Seconds(), total.Seconds())})
	}
	slices.SortFunc(shares, func(a, b ServerShare) int { return cmp.Compare(b.Percent, a.Percent) })
	return shares[:min(len(shares), maxListedServerCount)]
}

func (s StageResult) formatColumns() string {
	if s.ConnectMs+s.QueueMs+s.ServiceMs+s.TransitMs == 0 {
		return fmt.Sprintf("%.2f\t\t\t\t\t", s.DurationMs)
	}
	return fmt.Sprintf("%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t", s.DurationMs, s.ConnectMs, s.QueueMs, s.ServiceMs, s.TransitMs)
}

// findStage returns a zero duration for an absent stage.
func findStage(stages []StageResult, name string) StageResult {
	index := slices.IndexFunc(stages, func(stage StageResult) bool { return stage.Name == name })
	if index < 0 {
		return StageResult{Name: name}
	}
	return stages[index]
}

func writeStageProfiles(output io.Writer, profiles map[string]StageProfile) {
	const requestColumns = "connect\tqueue\tservice\ttransit\t"
	for _, kindName := range slices.Sorted(maps.Keys(profiles)) {
		profile := profiles[kindName]
		table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
		fmt.Fprintf(table, "stages of %s\tmedian ms\t%sslowest 1%% ms\t%[2]s\n", kindName, requestColumns)
		isPrinted := map[string]bool{}
		for _, stage := range slices.Concat(profile.Median, profile.Slowest) {
			if !isPrinted[stage.Name] {
				median := findStage(profile.Median, stage.Name)
				slowest := findStage(profile.Slowest, stage.Name)
				fmt.Fprintf(table, "%s\t%s%s\n", stage.Name, median.formatColumns(), slowest.formatColumns())
			}
			isPrinted[stage.Name] = true
		}
		table.Flush()
		for _, share := range profile.SlowestServers {
			fmt.Fprintf(output, "  %s: %.0f%% of the time of the slowest 1%%\n", share.Server, share.Percent)
		}
		fmt.Fprintln(output)
	}
}
