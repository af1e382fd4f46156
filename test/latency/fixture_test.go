package latency

import (
	"bufio"
	"bytes"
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
	"github.com/curlew-genomics/cpstore/internal/devcluster"
	"github.com/curlew-genomics/cpstore/test/testcluster"
)

const warmup = time.Second

var (
	duration   = flag.Duration("latency.duration", 0, "length of each measurement, such as 5s; 0 skips the tests")
	capacity   = flag.Float64("latency.capacity", 0, "operations per second that count as full load; 0 measures it")
	usesS3     = flag.Bool("latency.s3", false, "send the load through the gateway")
	benchFlags = flag.String("latency.flags", "", "further flags of cpstore bench")
)

func TestMain(m *testing.M) {
	if flag.Parse(); *duration > 0 {
		os.Exit(testcluster.Main(m))
	}
}

type cluster struct {
	*testcluster.Cluster
	t *testing.T
	// expectsRefusals is set for an open loop above the capacity.
	expectsRefusals bool
}

// startCluster shortens the timers, so that reclamation runs during a measurement. configure may be nil.
func startCluster(t *testing.T, configure func(*devcluster.Options)) *cluster {
	return &cluster{t: t, Cluster: testcluster.Start(t, func(options *devcluster.Options) {
		options.Settings.StageTimeout.Duration, options.Settings.ReadLease.Duration = 5*time.Second, 3*time.Second
		if configure != nil {
			configure(options)
		}
	})}
}

// getRateFlag returns the flag for an open loop at a fraction of the capacity.
func getRateFlag(t *testing.T, loadFraction float64) string {
	if *capacity == 0 {
		require.True(t, t.Run("capacity", func(t *testing.T) { *capacity = startCluster(t, nil).measure(nil).OpsPerSecond }))
	}
	return fmt.Sprintf("--rate=%.0f", loadFraction**capacity)
}

// measure runs `peak`, unless flags name another workload, and prints one line. It calls
// inject, which may be nil, when the warmup begins. No operation may fail.
func (c *cluster) measure(inject func(), flags ...string) bench.Result {
	arguments := []string{"bench", "--json", "--timeline", "--keep", "--workload=peak", "--warmup", warmup.String(), "--duration", duration.String()}
	if *usesS3 {
		arguments = append(arguments, "--s3-endpoints", strings.Join(c.S3Endpoints, ","))
	}
	command := c.NewCommand(slices.Concat(arguments, strings.Fields(*benchFlags), flags)...)
	var stdout, messages bytes.Buffer
	command.Stdout = &stdout
	stderr, err := command.StderrPipe()
	require.NoError(c.t, err)
	initialElectionCounts := c.getElectionCounts()
	require.NoError(c.t, command.Start())
	for phases := bufio.NewScanner(io.TeeReader(stderr, &messages)); phases.Scan(); {
		if phases.Text() == "measuring" && inject != nil {
			inject()
		}
	}
	require.NoError(c.t, command.Wait(), "%s%s", &messages, &stdout)

	lines := bytes.Split(bytes.TrimSpace(stdout.Bytes()), []byte("\n"))
	var result bench.Result
	require.NoError(c.t, json.Unmarshal(lines[len(lines)-1], &result))
	electionCount := 0
	for name, count := range c.getElectionCounts() {
		electionCount += count - initialElectionCounts[name]
	}
	fmt.Printf("%s: %.0f ops/s, %.0f us/op", strings.TrimPrefix(c.t.Name(), "Test"), result.OpsPerSecond, result.MachineCPUMicroseconds)
	for _, kind := range []string{"put", "get"} {
		if row, isPresent := result.Operations[kind]; isPresent {
			fmt.Printf(", %s p50/p99/max %.1f/%.1f/%.0f ms", kind, row.P50Ms, row.P99Ms, row.MaxMs)
		}
	}
	fmt.Printf(", %d errors, %d elections\n", result.ErrorCount, electionCount)
	if testing.Verbose() {
		fmt.Printf("%s\n", bytes.Join(lines[:len(lines)-1], []byte("\n")))
	}
	assert.Empty(c.t, result.Errors)
	if !c.expectsRefusals {
		assert.Empty(c.t, result.Refusals)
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
		require.NoError(c.t, err)
		match := electionMetric.FindSubmatch(metrics)
		require.NotNil(c.t, match, "election metric of %s", node.Name)
		counts[node.Name], err = strconv.Atoi(string(match[1]))
		require.NoError(c.t, err)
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
	for start := time.Now(); time.Since(start) < warmup+*duration; {
		step()
	}
}
