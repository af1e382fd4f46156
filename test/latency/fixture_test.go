package latency

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/bench"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

var (
	warmup     = flag.Duration("latency.warmup", 10*time.Second, "length of the load before each measurement")
	duration   = flag.Duration("latency.duration", bench.SteadyStateDuration, "length of each measurement")
	capacity   = flag.Float64("latency.capacity", 0, "operations per second that count as full load; 0 measures it")
	usesS3     = flag.Bool("latency.s3", false, "send the load through the gateway")
	benchFlags = flag.String("latency.flags", "", "further flags of cpstore bench")
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

type cluster struct {
	*testcluster.Cluster
	b *testing.B
	// expectsRefusals is set for an open loop above the capacity.
	expectsRefusals bool
	// generator is the process of the latest load.
	generator *os.Process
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

// measureCapacity returns the rate of a closed loop, and removes the cluster.
func (c *cluster) measureCapacity(flags ...string) float64 {
	result := c.runLoad(nil, flags...)
	c.Stop()
	require.NoError(c.b, os.RemoveAll(c.Directory))
	return result.OpsPerSecond
}

// measuredCapacity is shared by the benchmarks that use every core.
var measuredCapacity float64

// getRateFlag returns the flag for an open loop at a fraction of the capacity.
func getRateFlag(b *testing.B, loadFraction float64) string {
	measuredCapacity = cmp.Or(*capacity, measuredCapacity)
	if measuredCapacity == 0 {
		measuredCapacity = startCluster(b, nil).measureCapacity()
	}
	return fmt.Sprintf("--rate=%.0f", loadFraction*measuredCapacity)
}

// measure is runLoad, and reports the result as the benchmark's metrics.
func (c *cluster) measure(inject func(), flags ...string) bench.Result {
	initialElectionCounts := c.getElectionCounts()
	result := c.runLoad(inject, flags...)
	electionCount := 0
	for name, count := range c.getElectionCounts() {
		electionCount += count - initialElectionCounts[name]
	}
	c.b.ReportMetric(0, "ns/op") // 0 omits the metric.
	c.b.ReportMetric(result.OpsPerSecond, "ops/s")
	c.b.ReportMetric(result.MachineCPUMicroseconds, "cpu-us/op")
	c.b.ReportMetric(float64(electionCount), "leader-changes") // Transfers for balance count too.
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
	arguments := []string{"bench", "--json", "--timeline", "--keep", "--workload=peak", "--warmup", warmup.String()}
	if !slices.Contains(flags, "--schedule") {
		arguments = append(arguments, "--duration", duration.String())
	}
	if *usesS3 {
		arguments = append(arguments, "--s3-endpoints", strings.Join(c.S3Endpoints, ","))
	}
	command := c.NewCommand(slices.Concat(arguments, strings.Fields(*benchFlags), flags)...)
	var stdout, messages bytes.Buffer
	command.Stdout = &stdout
	stderr, err := command.StderrPipe()
	require.NoError(c.b, err)
	require.NoError(c.b, command.Start())
	c.generator = command.Process
	for phases := bufio.NewScanner(io.TeeReader(stderr, &messages)); phases.Scan(); {
		if (phases.Text() == "measuring") && (inject != nil) {
			inject()
		}
	}
	require.NoError(c.b, command.Wait(), "%s%s", &messages, &stdout)
	if testing.Verbose() {
		fmt.Print(&stdout)
	}
	result := parseResult(c.b, stdout.Bytes())
	assert.Empty(c.b, result.Errors, "errors by kind: %v", result.ErrorsByKind)
	if !c.expectsRefusals {
		assert.Empty(c.b, result.Refusals, "refusals by kind: %v", result.RefusalsByKind)
	}
	return result
}

// parseResult decodes a line for each second, followed by a line with the result.
func parseResult(b *testing.B, output []byte) (result bench.Result) {
	lines := bytes.Split(bytes.TrimSpace(output), []byte("\n"))
	secondCount := len(lines) - 1
	require.NoError(b, json.Unmarshal(lines[secondCount], &result))
	result.Timeline = make([]bench.Second, secondCount)
	for index := range secondCount {
		require.NoError(b, json.Unmarshal(lines[index], &result.Timeline[index]))
	}
	return result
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

// findControlLeader returns the metadata server that leads the control group, and like the others a third of the shards.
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
