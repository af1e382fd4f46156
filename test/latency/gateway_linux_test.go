package latency

import (
	"bufio"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkSaturatedGateway measures closed loops through a gateway whose CPU is the bottleneck.
func BenchmarkSaturatedGateway(b *testing.B) {
	for _, workload := range []string{"peak", "mixed-size"} {
		b.Run(workload, func(b *testing.B) {
			c := startWithSmallGateway(b)
			c.measure(nil, "--s3-endpoints", c.S3Endpoints[0], "--workload", workload, "--keys=2000")
		})
	}
}

// BenchmarkNoisyGatewayClient measures a light load while another access key saturates the same gateway.
func BenchmarkNoisyGatewayClient(b *testing.B) {
	for _, load := range []struct{ name, flags string }{
		{"none", ""},
		{"large-puts", "--keys=8 --size=2MiB --mix=put=1 --concurrency=256"},
		{"large-gets", "--keys=8 --size=8MiB --mix=get=1 --concurrency=256"},
		{"small-requests", "--keys=500 --concurrency=2048"},
	} {
		b.Run(load.name, func(b *testing.B) {
			c := startWithSmallGateway(b)
			if load.flags != "" {
				c.startGatewayNoise(strings.Fields(load.flags))
			}
			result := c.measure(nil, "--s3-endpoints", c.S3Endpoints[0],
				"--rate=150", "--clients=4", "--keys=50", "--mix=stat=1,get=1,put=1")
			b.ReportMetric(result.Operations["stat"].P99Ms, "head-p99-ms")
		})
	}
}

// startWithSmallGateway gives the gateway one core, or two if there are 8, and all other processes the rest.
func startWithSmallGateway(b *testing.B) *cluster {
	coreIDs := listCoreIDs(b)
	gatewayCoreCount := min(len(coreIDs)/4, 2)
	setAffinity(b, coreIDs[gatewayCoreCount:])
	c := startCluster(b, nil)
	gateway := c.ListNodes("gateway")[0]
	gateway.Process.Kill()
	setAffinity(b, coreIDs[:gatewayCoreCount])
	require.NoError(b, c.StartNode(gateway))
	setAffinity(b, coreIDs[gatewayCoreCount:])
	require.NoError(b, c.WaitUntilReady(b.Context()))
	return c
}

// startGatewayNoise returns once a closed loop under a new access key is running. It runs until the benchmark ends.
func (c *cluster) startGatewayNoise(flags []string) {
	path := filepath.Join(c.b.TempDir(), "noisy.toml")
	c.RunSuccessfully("key", "create", "noisy", "--admin", "--output", path)
	arguments := []string{"bench", "--config", path, "--workload=peak", "--s3-endpoints", c.S3Endpoints[0],
		"--duration", (2 * (*warmup + *duration)).String()}
	command := c.NewCommand(slices.Concat(arguments, flags)...)
	stderr, err := command.StderrPipe()
	require.NoError(c.b, err)
	require.NoError(c.b, command.Start())
	c.b.Cleanup(func() {
		require.NoError(c.b, command.Process.Kill())
		require.ErrorContains(c.b, command.Wait(), "killed", "the noise ended before the measurement")
	})
	phases := bufio.NewScanner(stderr)
	for phases.Text() != "measuring" {
		require.True(c.b, phases.Scan(), "the noise did not start")
	}
}
