package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/tools/internal/runner"
)

const (
	failoverLoad = 0.7
	moderateLoad = 0.3
	// parityCount is m of a local cluster.
	parityCount = 2
	onlyGets    = "--mix=get=1"
)

func listFaultBenchmarks() []runner.Benchmark {
	defaults := devcluster.NewOptions()
	return []runner.Benchmark{
		{Name: "Normal/closed", F: func(b *testing.B) { startCluster(b, nil).measure(nil) }},
		newOpenLoopBenchmark("Normal/70", failoverLoad),
		newOpenLoopBenchmark("Normal/30", moderateLoad),
		newBenchmark("Failover/kill", benchmarkFailover, syscall.SIGKILL),
		newBenchmark("Failover/pause", benchmarkFailover, syscall.SIGSTOP),
		newBenchmark("SlowServer/storage", benchmarkSlowServer, dutyCycle{"storage", 90, 100}),
		newBenchmark("SlowServer/metadata", benchmarkSlowServer, dutyCycle{"metadata", 90, 100}),
		newBenchmark("SlowServer/metadata-50-of-100", benchmarkSlowServer, dutyCycle{"metadata", 50, 100}),
		newBenchmark("SlowServer/metadata-100-of-500", benchmarkSlowServer, dutyCycle{"metadata", 100, 500}),
		newBenchmark("Stall/storage", benchmarkPause, pausedProcesses{"storage", defaults.StorageNodeCount}),
		newBenchmark("Stall/metadata", benchmarkPause, pausedProcesses{"metadata", defaults.MetadataNodeCount}),
		newBenchmark("Stall/generator", benchmarkPause, pausedProcesses{role: "generator"}),
		// A mixed-size operation has about four times the bytes, so a tenth of peak's capacity is a moderate load.
		newOpenLoopBenchmark("MixedSize/peak", 0.1, "--keys=5000"),
		newOpenLoopBenchmark("MixedSize/mixed-size", 0.1, "--keys=5000", "--workload=mixed-size"),
		newOpenLoopBenchmark("KeyCount/1", failoverLoad, "--keys=1"),
		newOpenLoopBenchmark("KeyCount/200000", failoverLoad, "--keys=200000"),
		newOpenLoopBenchmark("Reads/cached", failoverLoad, onlyGets),
		{Name: "Reads/cold", F: benchmarkColdReads},
		{Name: "Reads/degraded", F: benchmarkDegradedReads},
		newBackgroundBenchmark("Background/idle", benchmarkWithoutReclamation),
		newBackgroundBenchmark("Background/collection", func(b *testing.B, flags []string) {
			startCluster(b, nil).measure(nil, flags...)
		}),
		newBackgroundBenchmark("Background/repair", benchmarkRepair),
		newBackgroundBenchmark("Background/scrub", benchmarkScrub),
	}
}

func newOpenLoopBenchmark(name string, loadFraction float64, flags ...string) runner.Benchmark {
	return runner.Benchmark{Name: name, F: func(b *testing.B) {
		rateFlag := getRateFlag(b, loadFraction)
		startCluster(b, nil).measure(nil, append([]string{rateFlag}, flags...)...)
	}}
}

// benchmarkFailover stops a metadata leader and m storage servers at once.
func benchmarkFailover(b *testing.B, signal syscall.Signal) {
	rateFlag := getRateFlag(b, failoverLoad)
	c := startCluster(b, nil)
	targets := c.ListNodes("storage")[:parityCount]
	targets = append(targets, c.findControlLeader())
	c.measure(func() {
		time.Sleep(*warmup + *duration/4)
		for _, node := range targets {
			node.Process.Signal(signal)
		}
	}, rateFlag)
}

// dutyCycle pauses one server of role for pauseMs of every periodMs.
type dutyCycle struct {
	role              string
	pauseMs, periodMs int
}

// benchmarkSlowServer pauses one server repeatedly, each time too briefly for failure detection.
func benchmarkSlowServer(b *testing.B, cycle dutyCycle) {
	rateFlag := getRateFlag(b, moderateLoad)
	c := startCluster(b, nil)
	process := c.ListNodes(cycle.role)[0].Process
	c.measure(func() {
		repeatDuringLoad(func() {
			process.Signal(syscall.SIGSTOP)
			time.Sleep(time.Duration(cycle.pauseMs) * time.Millisecond)
			process.Signal(syscall.SIGCONT)
			time.Sleep(time.Duration(cycle.periodMs-cycle.pauseMs) * time.Millisecond)
		})
	}, rateFlag)
}

// benchmarkColdReads keeps evicting the segments from the page cache.
func benchmarkColdReads(b *testing.B) {
	rateFlag := getRateFlag(b, failoverLoad)
	c := startCluster(b, nil)
	c.measure(func() {
		repeatDuringLoad(func() {
			c.evictSegments()
			time.Sleep(10 * time.Millisecond)
		})
	}, onlyGets, rateFlag)
}

// benchmarkDegradedReads kills m storage servers.
func benchmarkDegradedReads(b *testing.B) {
	rateFlag := getRateFlag(b, failoverLoad)
	c := startCluster(b, nil)
	c.measure(func() {
		for _, node := range c.ListNodes("storage")[:parityCount] {
			node.Process.Kill()
		}
	}, onlyGets, rateFlag)
}

func (c *cluster) evictSegments() {
	paths, err := filepath.Glob(filepath.Join(c.Directory, "data", "storage-*", "disk", "segments", "*"))
	require.NoError(c.b, err)
	require.NotEmpty(c.b, paths)
	for _, path := range paths {
		// A segment may have been unlinked.
		file, err := os.Open(path)
		if err == nil {
			require.NoError(c.b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			file.Close()
		}
	}
}

// backgroundWarmup covers the detection of a dead server and the first expired leases.
const backgroundWarmup = 4 * time.Second

// newBackgroundBenchmark passes the same load to each benchmark, which adds one kind of background work.
func newBackgroundBenchmark(name string, run func(b *testing.B, flags []string)) runner.Benchmark {
	return runner.Benchmark{Name: name, F: func(b *testing.B) {
		run(b, []string{getRateFlag(b, moderateLoad), "--keys=40000", "--warmup", backgroundWarmup.String()})
	}}
}

func benchmarkWithoutReclamation(b *testing.B, flags []string) {
	c := startCluster(b, func(options *devcluster.Options) { options.Settings = devcluster.NewOptions().Settings })
	c.measure(nil, flags...)
}

func benchmarkRepair(b *testing.B, flags []string) {
	c := startCluster(b, func(options *devcluster.Options) { options.Settings.RepairDelay.Duration = time.Second })
	c.measure(func() {
		c.ListNodes("storage")[0].Process.Kill()
		time.Sleep(backgroundWarmup + *duration)
		status := c.GetStatus()
		b.ReportMetric(float64(status.Repair.RepairedFragmentCount), "rebuilt-fragments")
		b.ReportMetric(float64(status.DegradedStripeCount), "degraded-stripes")
		require.Positive(b, status.Repair.RepairedFragmentCount)
	}, flags...)
}

func benchmarkScrub(b *testing.B, flags []string) {
	c := startCluster(b, nil)
	c.RunSuccessfully("bench", "--workload=peak", "--keep", "--warmup=0", "--duration=1ms")
	// The index records the latest scrub, so a server that has lost it begins the next one.
	for _, node := range c.ListNodes("storage") {
		node.Process.Stop()
		require.NoError(b, os.RemoveAll(filepath.Join(node.DataDirectory, "disk", "index")))
		require.NoError(b, c.StartNode(node))
	}
	require.NoError(b, c.WaitUntilReady(b.Context()))
	c.evictSegments()
	c.measure(nil, flags...)
}
