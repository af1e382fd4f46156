package main

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/bench"
	"github.com/curlew-genomics/cpstore/tools/internal/runner"
)

// normalSeconds of normal load precede and follow an overload.
const normalSeconds = 5

func listTargetBenchmarks() []runner.Benchmark {
	return []runner.Benchmark{
		{Name: "Target/SecondKey/closed", F: benchmarkSecondKeyInClosedLoop},
		{Name: "Target/SecondKey/open", F: benchmarkSecondKeyInOpenLoop},
		newBenchmark("Target/ManyWriters/1-client", benchmarkManyWriters, writerLayout{1, 1}),
		newBenchmark("Target/ManyWriters/128-clients", benchmarkManyWriters, writerLayout{1, 128}),
		newBenchmark("Target/ManyWriters/gradual", benchmarkManyWriters, writerLayout{16, 8}),
		{Name: "Target/SlowDisks", F: benchmarkSlowDisks},
		newBenchmark("Target/Pause/storage", benchmarkPause, pausedProcesses{role: "storage", count: 1}),
		newBenchmark("Target/Pause/metadata", benchmarkPause, pausedProcesses{role: "metadata", count: 1}),
		{Name: "Target/Overload", F: benchmarkOverload},
		{Name: "Target/Contention", F: benchmarkContention},
		newBenchmark("Target/Watch/delay/own-prefixes", benchmarkWatchLatency, nil),
		newBenchmark("Target/Watch/delay/one-prefix", benchmarkWatchLatency, onePrefixFlags),
		newBenchmark("Target/Watch/throughput/own-prefixes", benchmarkWatchThroughput, nil),
		newBenchmark("Target/Watch/throughput/one-prefix", benchmarkWatchThroughput, onePrefixFlags),
		newBenchmark("Target/Watch/cpu/own-prefixes", benchmarkWatchCPU,
			watchLayout{nil, []string{"--watchers=1", "--watch-interval=10ms"}}),
		newBenchmark("Target/Watch/cpu/one-prefix", benchmarkWatchCPU,
			watchLayout{onePrefixFlags, []string{"--watchers=1", "--watch-interval=1s"}}),
	}
}

func benchmarkSecondKeyInClosedLoop(b *testing.B) {
	alone, shared := measureSecondKey(b)
	reportAtLeast(b, "throughput-%", 100*shared.OpsPerSecond/alone.OpsPerSecond, 90)
}

func benchmarkSecondKeyInOpenLoop(b *testing.B) {
	alone, shared := measureSecondKey(b, getRateFlag(b, 0.25))
	reportAtMost(b, "put-p99-ratio", shared.PutP99Ms/alone.PutP99Ms, 1.5)
	reportAtMost(b, "get-p99-ratio", shared.GetP99Ms/alone.GetP99Ms, 1.5)
}

// measureSecondKey runs a load alone, and on a new cluster while another access key sends one get a second.
func measureSecondKey(b *testing.B, flags ...string) (alone, shared bench.Result) {
	alone = startCluster(b, nil).measureBaseline(flags...)
	c := startCluster(b, nil)
	c.startNoise("--rate=1", onlyGets, "--clients=1", "--keys=1")
	shared = c.startLoad(flags...).waitForResult()
	reportFigures(b, "alone-", alone.Figures)
	reportFigures(b, "", shared.Figures)
	reportFailures(b, shared)
	reportAtMost(b, "refusals", float64(shared.RefusalCount), 0)
	return alone, shared
}

// writerLayout divides the writers among programs, which start evenly over the first half of the measurement.
type writerLayout struct{ programCount, clientsPerProgram int }

// benchmarkManyWriters measures a light load from the moment at which another access key starts 2,048 writers.
func benchmarkManyWriters(b *testing.B, layout writerLayout) {
	const writerCount = 2048
	c, cores := startPartitionedCluster(b)
	configPath := c.createAccessKey()
	setAffinity(b, cores.quiet)
	quiet := c.startLoad("--rate=300", "--clients=1", "--keys=200")
	setAffinity(b, cores.noisy)
	quiet.waitForWarmup()
	time.Sleep(*warmup)
	countElections := c.startCountingElections()
	interval := *duration / time.Duration(2*layout.programCount)
	var programs []*load
	for index := range layout.programCount {
		remaining := *duration - time.Duration(index)*interval
		programs = append(programs, c.startLoad("--config", configPath, "--mix=create=1", "--keys=1", "--processes=1",
			"--warmup=0", "--duration", remaining.String(),
			fmt.Sprint("--concurrency=", writerCount/layout.programCount),
			fmt.Sprint("--clients=", layout.clientsPerProgram)))
		time.Sleep(interval)
	}
	result := quiet.waitForResult()
	var putCount, failureCount int64
	for _, program := range programs {
		written := program.waitForResult()
		putCount += written.Operations["put"].Count
		failureCount += written.ErrorCount + written.RefusalCount
	}
	b.ReportMetric(float64(putCount), "writer-puts")
	b.ReportMetric(float64(failureCount), "writer-failures")
	reportAtMost(b, "leader-changes", float64(countElections()), 0)
	reportAtMost(b, "put-p99-ms", result.PutP99Ms, 100)
	reportAtMost(b, "get-p99-ms", result.GetP99Ms, 100)
	reportAtMost(b, "refusals", float64(result.RefusalCount), 0)
	reportFailures(b, result)
}

// pausedProcesses selects the first count servers of a role. The role "generator" selects the load's processes.
type pausedProcesses struct {
	role  string
	count int
}

// benchmarkPause stops processes for 2 s of every 10, at 70% of the capacity.
func benchmarkPause(b *testing.B, paused pausedProcesses) {
	const pauseDuration, pauseInterval = 2 * time.Second, 10 * time.Second
	require.GreaterOrEqual(b, *duration, pauseInterval/2, "--duration")
	rateFlag := getRateFlag(b, failoverLoad)
	c := startCluster(b, nil)
	running := c.startLoad(rateFlag)
	running.waitForWarmup()
	startTime := time.Now().Add(*warmup)
	generators := running.listGenerators()
	sendSignal := func(signal syscall.Signal) {
		for _, node := range c.ListNodes(paused.role)[:paused.count] {
			node.Process.Signal(signal)
		}
		if paused.role == "generator" {
			for _, generator := range generators {
				require.NoError(b, syscall.Kill(generator.PID, signal))
			}
		}
	}
	pauseCount := max(*duration/pauseInterval, 1)
	var normalCores, pausedCores float64
	for index := range pauseCount {
		time.Sleep(time.Until(startTime.Add(index * pauseInterval)))
		normalCores += measureCores(b, generators, pauseDuration) / float64(pauseCount)
		sendSignal(syscall.SIGSTOP)
		pausedCores += measureCores(b, generators, pauseDuration) / float64(pauseCount)
		sendSignal(syscall.SIGCONT)
	}
	result := running.waitForResult()
	reportFigures(b, "", result.Figures)
	b.ReportMetric(normalCores, "normal-client-cores")
	// The limit leaves 10% for the noise of so short a sample.
	reportAtMost(b, "client-cpu-ratio", pausedCores/normalCores, 1.1)
	reportAtMost(b, "refusals", float64(result.RefusalCount), 0)
	reportFailures(b, result)
}

// benchmarkOverload has 900 clients offer twice the ceiling, which is their higher rate in two closed loops.
// The servers have a quarter of the cores and the generators the rest, so that the excess reaches the servers.
func benchmarkOverload(b *testing.B) {
	const recoverySeconds = 2
	coreIDs := listCoreIDs(b)
	serverCoreCount := len(coreIDs) / 4
	startPinnedCluster := func() *cluster {
		setAffinity(b, coreIDs[:serverCoreCount])
		defer setAffinity(b, coreIDs[serverCoreCount:])
		return startCluster(b, nil)
	}
	flags := []string{"--clients=900", fmt.Sprint("--processes=", max(serverCoreCount, 2))}
	var ceiling float64
	for _, concurrencyFlag := range []string{"--concurrency=256", "--concurrency=1800"} {
		closedLoop := startPinnedCluster().measureBaseline(slices.Concat(flags, []string{concurrencyFlag})...)
		ceiling = max(ceiling, closedLoop.OpsPerSecond)
	}
	schedule := newOverloadSchedule(ceiling/2, 2*ceiling)
	c := startPinnedCluster()
	result := c.startLoad(slices.Concat(flags, schedule)...).waitForResult()
	c.reportPeakMemory()
	recovered := result.Timeline[normalSeconds+int(duration.Seconds())+recoverySeconds:]
	var lateRefusalCount int64
	for _, second := range recovered {
		lateRefusalCount += second.RefusedCount
	}
	b.ReportMetric(ceiling, "ceiling-ops/s")
	b.ReportMetric(result.Operations["send"].P99Ms, "send-p99-ms")
	reportFigures(b, "normal-", result.Steps[0].Figures)
	reportFigures(b, "", result.Steps[1].Figures)
	b.ReportMetric(recovered[0].GetP99Ms, "recovered-get-p99-ms")
	b.ReportMetric(recovered[0].PutP99Ms, "recovered-put-p99-ms")
	reportAtLeast(b, "goodput-%", 100*result.Steps[1].OpsPerSecond/ceiling, 90)
	// Without a refusal, the ceiling was underestimated and the run was no overload.
	reportAtLeast(b, "refusals", float64(result.RefusalCount), 1)
	reportAtMost(b, "late-refusals", float64(lateRefusalCount), 0)
	reportUnclearRefusals(b, result)
	reportFailures(b, result)
}

// newOverloadSchedule returns the flags of three steps, of which the second lasts for the duration.
func newOverloadSchedule(normalRate, overloadRate float64) []string {
	normal := bench.Step{Duration: normalSeconds * time.Second, Rate: normalRate}
	return []string{"--schedule", bench.Schedule{normal, {Duration: *duration, Rate: overloadRate}, normal}.String()}
}

// benchmarkContention compares the successful swaps of 500 conditional writers with those of one.
func benchmarkContention(b *testing.B) {
	const workload = "--workload=contention"
	single := startCluster(b, nil).measureBaseline(workload, "--keys=1", "--concurrency=1", "--processes=1")
	result := startCluster(b, nil).startLoad(workload, "--keys=1").waitForResult()
	b.ReportMetric(single.OpsPerSecond, "single-swaps/s")
	b.ReportMetric(result.OpsPerSecond, "swaps/s")
	b.ReportMetric(float64(result.Fairness.StarvedWriterCount), "starved-writers")
	reportAtLeast(b, "swap-rate-%", 100*result.OpsPerSecond/single.OpsPerSecond, 70)
	reportFailures(b, result)
}
