// Command latency measures a cluster of real processes under faults, overload, other access keys and background work.
// A benchmark fails on a violation or an unexpected error, never on a latency. Those of the group Target print each
// figure beside its limit.
package main

import (
	"slices"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/curlew-genomics/cpstore/internal/bench"
	"github.com/curlew-genomics/cpstore/tools/internal/runner"
)

var (
	duration     = pflag.Duration("duration", bench.SteadyStateDuration, "length of each measurement, in whole seconds")
	warmup       = pflag.Duration("warmup", 10*time.Second, "length of the load before each measurement")
	keyCount     = pflag.Int("keys", 20_000, "number of objects of peak")
	capacity     = pflag.Float64("capacity", 0, "operations per second that count as full load (default: measured)")
	usesS3       = pflag.Bool("s3", false, "send the load through the gateway")
	benchFlags   = pflag.String("bench-flags", "", "further flags of cpstore bench")
	printsOutput = pflag.Bool("timeline", false, "print the timeline and the result of each load")
)

func main() {
	runner.RunBenchmarks(slices.Concat(
		listTargetBenchmarks(), listFaultBenchmarks(), listNoisyClientBenchmarks(), listGatewayBenchmarks())...)
}

// newBenchmark binds the parameter of a benchmark that has several cases.
func newBenchmark[Parameter any](name string, run func(*testing.B, Parameter), parameter Parameter) runner.Benchmark {
	return runner.Benchmark{Name: name, F: func(b *testing.B) { run(b, parameter) }}
}
