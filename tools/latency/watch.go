package main

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/bench"
)

// watcherSetupTime bounds the time in which the watchers connect and, afterwards, disconnect.
const watcherSetupTime = 8 * time.Second

// onePrefixFlags give every watcher one event a second. By default, each has its own prefix and an event every 10 s.
var onePrefixFlags = []string{"--watch-prefixes=1", "--watch-interval=1s"}

// startWatchers runs 1,000 watchers and the writers of their manifests in one process, so that all can share a prefix.
func (c *cluster) startWatchers(flags []string) *load {
	defaults := []string{"--watchers=1000", "--processes=1", "--rate=1", "--clients=1", "--keys=1"}
	return c.startLoad(slices.Concat(defaults, flags)...)
}

// benchmarkWatchLatency measures from the start of a manifest's put, which bounds the time from its commit.
func benchmarkWatchLatency(b *testing.B, flags []string) {
	rateFlag := getRateFlag(b, 0.5)
	c := startCluster(b, nil)
	peak := c.startLoad(rateFlag, "--duration", (*duration + watcherSetupTime).String())
	peak.waitForWarmup()
	watched := c.startWatchers(flags).waitForResult()
	result := peak.waitForResult()
	require.Zero(b, result.ErrorCount, "errors of peak: %v", result.Errors)
	reportFigures(b, "", result.Figures)
	b.ReportMetric(watched.Operations["watched_put"].P99Ms, "manifest-put-p99-ms")
	events := watched.Operations["watch_event"]
	b.ReportMetric(events.P50Ms, "event-p50-ms")
	b.ReportMetric(events.MaxMs, "event-max-ms")
	reportAtLeast(b, "events", float64(events.Count), 1000)
	reportAtMost(b, "event-p99-ms", events.P99Ms, 50)
	reportFailures(b, watched)
}

// benchmarkWatchThroughput adds the watchers to the middle of one closed loop, and compares that part with the parts
// before and after it, which cancels a drift of the machine's speed. The watchers' own CPU time and the puts of their
// manifests count as their cost.
func benchmarkWatchThroughput(b *testing.B, flags []string) {
	c := startCluster(b, nil)
	peak := c.startLoad("--duration", ((3 * *duration) + *warmup + watcherSetupTime).String())
	peak.waitForWarmup()
	startTime := time.Now().Add(*warmup)
	time.Sleep(*warmup + *duration)
	watchers := c.startWatchers(flags)
	watchers.waitForWarmup()
	watchedOffset := time.Since(startTime) + *warmup
	watched := watchers.waitForResult()
	afterOffset := time.Since(startTime) + time.Second
	result := peak.waitForResult()
	require.Zero(b, result.ErrorCount, "errors of peak: %v", result.Errors)
	beforeRate := computeMeanRate(b, result.Timeline, 0)
	watchedRate := computeMeanRate(b, result.Timeline, watchedOffset)
	afterRate := computeMeanRate(b, result.Timeline, afterOffset)
	b.ReportMetric(beforeRate, "before-ops/s")
	b.ReportMetric(watchedRate, "ops/s")
	b.ReportMetric(afterRate, "after-ops/s")
	reportAtLeast(b, "throughput-%", 200*watchedRate/(beforeRate+afterRate), 95)
	reportFailures(b, watched)
}

// watchLayout pairs the flags of 1,000 watchers with those of one watcher at the same total rate of manifests.
type watchLayout struct{ flags, controlFlags []string }

// benchmarkWatchCPU measures the share of the cores that the watchers and their servers use, beyond the puts of the
// manifests. On an otherwise idle cluster that is far less noisy than a difference of throughputs.
func benchmarkWatchCPU(b *testing.B, layout watchLayout) {
	c := startCluster(b, nil)
	controlServerCores, controlClientCores := c.measureWatcherCores(layout.controlFlags)
	serverCores, clientCores := c.measureWatcherCores(layout.flags)
	serverCores -= controlServerCores
	clientCores -= controlClientCores
	b.ReportMetric(serverCores, "server-cores")
	b.ReportMetric(clientCores, "client-cores")
	reportAtMost(b, "cpu-%", 100*(serverCores+clientCores)/float64(len(getAffinity(b))), 5)
}

func (c *cluster) measureWatcherCores(flags []string) (serverCores, clientCores float64) {
	var servers procfs.Procs
	for _, node := range c.Nodes {
		server, err := procfs.NewProc(node.PID)
		require.NoError(c.b, err)
		servers = append(servers, server)
	}
	watchers := c.startWatchers(flags)
	watchers.waitForWarmup()
	time.Sleep(*warmup - time.Second)
	serverCores = measureCores(c.b, servers, *duration/2)
	clientCores = measureCores(c.b, watchers.listGenerators(), *duration/2)
	require.Empty(c.b, watchers.waitForResult().Errors)
	return serverCores, clientCores
}

// computeMeanRate returns the operations per second in the duration that begins at offset.
func computeMeanRate(b *testing.B, timeline []bench.Second, offset time.Duration) float64 {
	firstIndex := int(offset.Seconds())
	endIndex := firstIndex + int(duration.Seconds())
	require.LessOrEqual(b, endIndex, len(timeline), "the watchers' setup exceeded %s", watcherSetupTime)
	var operationCount int64
	for _, second := range timeline[firstIndex:endIndex] {
		operationCount += second.OperationCount
	}
	return float64(operationCount) / duration.Seconds()
}
