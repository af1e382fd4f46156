package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/bench"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

type cluster struct {
	*testcluster.Cluster
	b *testing.B
}

// startCluster shortens the timers, so that reclamation runs during a measurement. configure may be nil.
func startCluster(b *testing.B, configure func(*devcluster.Options)) *cluster {
	return &cluster{b: b, Cluster: testcluster.Start(b, func(options *devcluster.Options) {
		options.Settings.StageTimeout.Duration = 5 * time.Second
		options.Settings.ReadLease.Duration = 3 * time.Second
		if configure != nil {
			configure(options)
		}
	})}
}

// measureBaseline runs a load in which no operation may fail, and removes the cluster.
func (c *cluster) measureBaseline(flags ...string) bench.Result {
	result := c.runLoad(nil, flags...)
	c.Stop()
	require.NoError(c.b, os.RemoveAll(c.Directory))
	return result
}

// getCapacity returns the rate of a closed loop on every core. It is measured once, with the first binary,
// so that all binaries are offered the same rates.
func getCapacity(b *testing.B) float64 {
	if *capacity == 0 {
		*capacity = startCluster(b, nil).measureBaseline().OpsPerSecond
		fmt.Printf("measured --capacity=%.0f\n", *capacity)
	}
	return *capacity
}

// getRateFlag returns the flag for an open loop at a fraction of the capacity.
func getRateFlag(b *testing.B, loadFraction float64) string {
	return fmt.Sprintf("--rate=%.0f", loadFraction*getCapacity(b))
}

// createAccessKey returns the configuration file of a new key, which may create buckets.
func (c *cluster) createAccessKey() string {
	path := filepath.Join(c.b.TempDir(), "noisy.toml")
	c.RunSuccessfully("key", "create", "noisy", "--admin", "--output", path)
	return path
}

// measure is runLoad, and reports the result as the benchmark's metrics.
func (c *cluster) measure(inject func(), flags ...string) bench.Result {
	countElections := c.startCountingElections()
	result := c.runLoad(inject, flags...)
	c.b.ReportMetric(result.OpsPerSecond, "ops/s")
	c.b.ReportMetric(result.MachineCPUMicroseconds, "cpu-us/op")
	c.b.ReportMetric(float64(countElections()), "leader-changes")
	for _, kind := range []string{"put", "get"} {
		row, isPresent := result.Operations[kind]
		if isPresent {
			c.b.ReportMetric(row.P50Ms, kind+"-p50-ms")
			c.b.ReportMetric(row.P99Ms, kind+"-p99-ms")
			c.b.ReportMetric(row.MaxMs, kind+"-max-ms")
		}
	}
	return result
}

// runLoad runs `peak`, unless flags name another workload. It calls inject, which may be nil, when the warmup begins.
// No operation may fail.
func (c *cluster) runLoad(inject func(), flags ...string) bench.Result {
	running := c.startLoad(flags...)
	if inject != nil {
		running.waitForWarmup()
		inject()
	}
	result := running.waitForResult()
	assert.Empty(c.b, result.Errors, "errors by kind: %v", result.ErrorsByKind)
	assert.Empty(c.b, result.Refusals, "refusals by kind: %v", result.RefusalsByKind)
	return result
}

// reportPeakMemory reports the highest RSS that a server of each role has had.
func (c *cluster) reportPeakMemory() {
	peakBytes := map[string]uint64{}
	for _, node := range c.Nodes {
		process, err := procfs.NewProc(node.PID)
		require.NoError(c.b, err)
		status, err := process.NewStatus()
		require.NoError(c.b, err)
		peakBytes[node.Role] = max(peakBytes[node.Role], status.VmHWM)
	}
	for role, residentBytes := range peakBytes {
		c.b.ReportMetric(float64(residentBytes>>20), role+"-rss-MiB")
	}
}

// startCountingElections returns a function that counts the leader changes since, transfers for balance included.
func (c *cluster) startCountingElections() func() int {
	initialCounts := c.getElectionCounts()
	return func() (total int) {
		for name, count := range c.getElectionCounts() {
			total += count - initialCounts[name]
		}
		return total
	}
}

var electionMetric = regexp.MustCompile(`(?m)^cpstore_raft_elections_won_total (\d+)$`)

// getElectionCounts omits the servers that are dead or paused.
func (c *cluster) getElectionCounts() map[string]int {
	counts := map[string]int{}
	for _, node := range c.ListNodes("metadata") {
		response, err := (&http.Client{Timeout: 500 * time.Millisecond}).Get(c.GetHTTPURL(node) + "/metrics")
		if err != nil {
			continue
		}
		metrics, err := io.ReadAll(response.Body)
		response.Body.Close()
		require.NoError(c.b, err)
		match := electionMetric.FindSubmatch(metrics)
		require.NotNil(c.b, match, "election metric of %s", node.Name)
		counts[node.Name], err = strconv.Atoi(string(match[1]))
		require.NoError(c.b, err)
	}
	return counts
}

// findControlLeader returns the metadata server that leads the control group, and like the others a third of the
// shards.
func (c *cluster) findControlLeader() *devcluster.Node {
	name := c.GetStatus().ControlLeader
	return c.Nodes[slices.IndexFunc(c.Nodes, func(node *devcluster.Node) bool { return node.Name == name })]
}

// repeatDuringLoad calls step until the measurement has ended.
func repeatDuringLoad(step func()) {
	for start := time.Now(); time.Since(start) < *warmup+*duration; {
		step()
	}
}
