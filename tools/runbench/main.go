// Command runbench measures the commands that publish and consume whole runs. See docs/internals/benchmarking.md.
package main

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/curlew-genomics/cpstore/tools/internal/runner"
	"github.com/curlew-genomics/cpstore/tools/internal/runshape"
)

const mebibyte = 1 << 20

// options holds the flags.
type options struct {
	// seed selects the sizes of the files. Their content is new in every measurement.
	seed uint64
	// scale multiplies the logical size of each shape.
	scale                                  float64
	shardCount                             int
	dataFragmentCount, parityFragmentCount int
	// getCount bounds the single gets.
	getCount int
	// filesDirectory holds the sources and the downloads.
	filesDirectory string
	// serverCores and clientCores are arguments of taskset --cpu-list, or empty for all cores.
	serverCores, clientCores string
	// cycleInterval is the minimum duration of a cycle of the instrument.
	cycleInterval time.Duration
	// timelineInterval is 0 for no timelines.
	timelineInterval time.Duration
	// gatewayCount has no flag. Only the S3 mounts need a gateway.
	gatewayCount int
	// fileSystemNames selects among fileSystems, and roundCount is the number of measurements of each.
	fileSystemNames []string
	roundCount      int
	rclonePath      string
}

func main() {
	var o options
	pflag.Uint64Var(&o.seed, "seed", 1, "selects the sizes of the files")
	pflag.Float64Var(&o.scale, "scale", 1, "multiplies the size of each shape; Uniform30KB has a million files at 40")
	pflag.IntVar(&o.shardCount, "shards", 256, "number of metadata shards")
	pflag.IntVar(&o.dataFragmentCount, "data-fragments", 4, "k of the cluster's coding")
	pflag.IntVar(&o.parityFragmentCount, "parity-fragments", 2, "m of the cluster's coding")
	pflag.IntVar(&o.getCount, "gets", 100, "number of single gets")
	pflag.StringVar(&o.filesDirectory, "files-dir", os.TempDir(), "directory for the sources and the downloads")
	pflag.StringVar(&o.serverCores, "server-cores", "", "cores of the servers, such as 0-7 (default all)")
	pflag.StringVar(&o.clientCores, "client-cores", "", "cores of the client commands (default all)")
	pflag.StringSliceVar(&o.fileSystemNames, "file-systems", listFileSystemNames(), "what Mount/* compares")
	pflag.IntVar(&o.roundCount, "rounds", 3, "measurements of each file system")
	pflag.StringVar(&o.rclonePath, "rclone", ".tools/clients/bin/rclone", "the rclone program")
	pflag.DurationVar(&o.cycleInterval, "cycle-interval", 200*time.Millisecond, "minimum duration of a cycle")
	pflag.DurationVar(&o.timelineInterval, "timeline", 0, "also print the busy cores in each such interval of a step")

	benchmarks := []runner.Benchmark{{Name: "Instrument", F: func(b *testing.B) {
		reportInstrumentResult(b, measureInstrument(b, o))
	}}}
	for _, shape := range runshape.Shapes {
		benchmarks = append(benchmarks,
			runner.Benchmark{Name: shape.Name + "/Run", F: func(b *testing.B) {
				reportResults(b, measureRuns(b, o, shape))
			}},
			runner.Benchmark{Name: shape.Name + "/OneObject", F: func(b *testing.B) {
				reportResults(b, measureOneObject(b, o, shape))
			}},
		)
	}
	for _, workload := range mountWorkloads {
		benchmarks = append(benchmarks, runner.Benchmark{Name: "Mount/" + workload.name, F: func(b *testing.B) {
			reportResults(b, measureFileSystems(b, o, workload))
		}})
	}
	runner.RunBenchmarks(benchmarks...)
}

// reportResults prints one line for each step.
func reportResults(b *testing.B, results []stepResult) {
	for _, result := range results {
		b.Run("step="+result.name, func(b *testing.B) {
			b.ReportMetric(0, "ns/op") // 0 omits the metric.
			b.ReportMetric(result.wallTime.Seconds(), "wall-s")
			b.ReportMetric(result.clientCPUTime.Seconds(), "client-cpu-s")
			b.ReportMetric(result.serverCPUTime.Seconds(), "server-cpu-s")
			b.ReportMetric(float64(result.clientPeakBytes)/mebibyte, "client-peak-MiB")
			if result.space != nil {
				logicalBytes := float64(result.space.logicalBytes)
				b.ReportMetric(float64(result.space.fileCount), "files")
				b.ReportMetric(logicalBytes/mebibyte, "logical-MiB")
				b.ReportMetric(float64(result.space.storageBytes)/logicalBytes, "storage/logical")
				b.ReportMetric(float64(result.space.metadataBytes)/logicalBytes, "metadata/logical")
			}
		})
		if result.timeline != nil {
			fmt.Print(result.timeline.formatSeries(result.name))
		}
	}
}
