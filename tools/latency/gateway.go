package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/tools/internal/runner"
)

func listGatewayBenchmarks() []runner.Benchmark {
	return []runner.Benchmark{
		newBenchmark("SaturatedGateway/peak", benchmarkSaturatedGateway, "peak"),
		newBenchmark("SaturatedGateway/mixed-size", benchmarkSaturatedGateway, "mixed-size"),
		newBenchmark("NoisyGatewayClient/none", benchmarkNoisyGatewayClient, ""),
		newBenchmark("NoisyGatewayClient/large-puts", benchmarkNoisyGatewayClient, "--keys=8 --size=2MiB --mix=put=1"),
		newBenchmark("NoisyGatewayClient/large-gets", benchmarkNoisyGatewayClient, "--keys=8 --size=8MiB --mix=get=1"),
		newBenchmark("NoisyGatewayClient/small-requests", benchmarkNoisyGatewayClient, "--keys=500 --concurrency=2048"),
	}
}

// benchmarkSaturatedGateway measures a closed loop through a gateway whose CPU is the bottleneck.
func benchmarkSaturatedGateway(b *testing.B, workload string) {
	c := startWithSmallGateway(b)
	c.measure(nil, "--s3-endpoints", c.S3Endpoints[0], "--workload", workload, "--keys=2000")
}

// benchmarkNoisyGatewayClient measures a light load while another access key saturates the same gateway.
func benchmarkNoisyGatewayClient(b *testing.B, noiseFlags string) {
	c := startWithSmallGateway(b)
	if noiseFlags != "" {
		c.startNoise(append(strings.Fields(noiseFlags), "--s3-endpoints", c.S3Endpoints[0])...)
	}
	result := c.measure(nil, "--s3-endpoints", c.S3Endpoints[0],
		"--rate=150", "--processes=1", "--clients=4", "--keys=50", "--mix=stat=1,get=1,put=1")
	b.ReportMetric(result.Operations["stat"].P99Ms, "head-p99-ms")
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
