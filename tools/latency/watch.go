package main

import (
	"testing"
)

const watchersFlag = "--watchers=1000"

// benchmarkWatchLatency measures from the start of a manifest's put, which bounds the time from its commit.
func benchmarkWatchLatency(b *testing.B, flags []string) {
	flags = append([]string{watchersFlag, getRateFlag(b, 0.5)}, flags...)
	result := startCluster(b, nil).startLoad(flags...).waitForResult()
	reportFigures(b, "", result.Figures)
	b.ReportMetric(result.Operations["watched_put"].P99Ms, "manifest-put-p99-ms")
	events := result.Operations["watch_event"]
	b.ReportMetric(events.P50Ms, "event-p50-ms")
	reportAtLeast(b, "events", float64(events.Count), 1000)
	reportAtMost(b, "event-p99-ms", events.P99Ms, 50)
	reportFailures(b, result)
}

// benchmarkWatchThroughput counts the puts of the watched manifests as a cost of the watchers.
func benchmarkWatchThroughput(b *testing.B) {
	alone := startCluster(b, nil).measureBaseline()
	watched := startCluster(b, nil).startLoad(watchersFlag).waitForResult()
	reportFigures(b, "alone-", alone.Figures)
	reportFigures(b, "", watched.Figures)
	reportAtLeast(b, "throughput-%", 100*watched.OpsPerSecond/alone.OpsPerSecond, 95)
	reportFailures(b, watched)
}
