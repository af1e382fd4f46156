// Command compare measures cpstore, MinIO and SeaweedFS alternately on one
// machine, and writes a table and a plot. See docs/internals/comparison.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/tools/internal/namespace"

	"github.com/curlew-genomics/cpstore/internal/bench"
)

const (
	resultsFileName = "results.jsonl"
	tableFileName   = "table.md"
	plotFileName    = "throughput-p99.svg"
)

type options struct {
	cpstorePath, peerDirectory, dataDirectory, outputDirectory string
	fileDirectory                                              string
	remoteConfigPath, remoteMinIOAddress                       string
	fileCount                                                  int
	rowNames, storeNames                                       []string
	roundCount, sweepRoundCount                                int
	duration, warmup, sweepDuration, setupTimeout              time.Duration
	keyCount, largeKeyCount, sweepKeyCount, processCount       int
	sweepWorkload                                              string
	sweepFractions                                             []float64
	basePort, gatewayCount, seaweedGatewayCount                int
	minioEnvironment, seaweedEnvironment                       []string
	syncsSeaweed, usesNamespace                                bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use:          "compare",
		Short:        "Measure cpstore, MinIO and SeaweedFS alternately, then report",
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			err := o.complete()
			if err != nil {
				return err
			}
			if namespace.IsInside() {
				err := namespace.ConfigureLoopback(command.Context())
				if err != nil {
					return err
				}
			} else if o.usesNamespace {
				return namespace.RepeatCommand(command.Context())
			}
			err = o.runRounds(command.Context())
			if err != nil {
				return err
			}
			return writeReport(command.OutOrStdout(), o.outputDirectory)
		},
	}
	command.AddCommand(&cobra.Command{
		Use:   "report",
		Short: "Regenerate the table and the plot from " + resultsFileName,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return writeReport(command.OutOrStdout(), o.outputDirectory)
		},
	})
	command.PersistentFlags().StringVar(
		&o.outputDirectory, "output", "dist/compare",
		"directory for "+resultsFileName+", "+tableFileName+" and "+plotFileName,
	)

	// Six processes that each assume the whole machine spend their time in the scheduler and the collector.
	minioThreads := fmt.Sprintf("GOMAXPROCS=%d", max(2, runtime.NumCPU()/5))
	flags := command.Flags()
	flags.StringVar(&o.cpstorePath, "cpstore", "bin/cpstore", "the cpstore executable")
	flags.StringVar(&o.peerDirectory, "peers", ".tools/peers/bin", "directory that holds minio, weed and s5cmd")
	flags.StringVar(
		&o.dataDirectory, "dir", os.TempDir(), "parent of each store's data directory; /dev/shm measures tmpfs",
	)
	flags.StringVar(&o.fileDirectory, "files-dir", "", "parent of the local files that a row copies (default: --dir)")
	flags.IntVar(&o.fileCount, "file-count", 0, "number of files that a row copies (default: the row's own)")
	flags.StringVar(&o.remoteConfigPath, "remote-cpstore", "",
		"measure the running cluster of this client configuration, instead of starting one")
	flags.StringVar(&o.remoteMinIOAddress, "remote-minio", "",
		"measure the running MinIO at this HOST:PORT, with MINIO_ROOT_USER and MINIO_ROOT_PASSWORD")
	flags.StringSliceVar(&o.rowNames, "rows", listDefaultRowNames(),
		"rows to measure; also "+strings.Join(optionalRowNames, " and "))
	flags.StringSliceVar(&o.storeNames, "stores", storeNames, "stores to measure")
	flags.IntVar(&o.roundCount, "rounds", 3, "runs of each row on each store")
	flags.DurationVar(&o.duration, "duration", bench.SteadyStateDuration, "length of each measurement")
	flags.DurationVar(&o.warmup, "warmup", 10*time.Second, "load before each measurement")
	flags.DurationVar(
		&o.setupTimeout, "setup-timeout", 5*time.Minute,
		"limit on the rest of a run: writing the keys, finishing the operations and reading back",
	)
	flags.IntVar(&o.keyCount, "keys", 20_000, "keys of the peak rows, written before each run")
	flags.IntVar(&o.largeKeyCount, "large-keys", 96, "keys that the large row overwrites")
	flags.IntVar(&o.processCount, "processes", 16, "generator processes of the peak-processes row")
	flags.IntVar(&o.sweepRoundCount, "sweep-rounds", 1, "rounds that include the sweep row")
	flags.DurationVar(&o.sweepDuration, "sweep-duration", bench.SteadyStateDuration, "length of each sweep point")
	flags.StringVar(&o.sweepWorkload, "sweep-workload", "peak-static", "workload of the sweep")
	flags.IntVar(&o.sweepKeyCount, "sweep-keys", 2000, "keys of each point of the sweep")
	flags.Float64SliceVar(
		&o.sweepFractions, "sweep-fractions", []float64{0.2, 0.5, 0.75, 0.9, 1},
		"offered rates, as fractions of the store's closed-loop rate",
	)
	flags.BoolVar(&o.usesNamespace, "namespace", true, "run in a new network namespace, with Cubic for every store")
	flags.IntVar(&o.basePort, "base-port", 7600, "first of 400 loopback ports")
	flags.IntVar(&o.gatewayCount, "gateways", 4, "S3 gateway processes of cpstore")
	flags.IntVar(&o.seaweedGatewayCount, "seaweedfs-gateways", 4, "S3 gateway processes of SeaweedFS")
	flags.StringSliceVar(
		&o.minioEnvironment, "minio-env", []string{"GOGC=400", minioThreads}, "tuning of MinIO's processes",
	)
	flags.StringSliceVar(
		&o.seaweedEnvironment, "seaweedfs-env", []string{"GOGC=400"}, "tuning of SeaweedFS's processes",
	)
	flags.BoolVar(
		&o.syncsSeaweed, "seaweedfs-sync", true,
		"make SeaweedFS's files synchronous (chattr +S), because it does not sync S3 puts",
	)
	return command
}

// complete validates the options and makes the paths absolute.
func (o *options) complete() (err error) {
	for _, selection := range []struct{ given, known []string }{
		{o.rowNames, listRowNames()}, {o.storeNames, storeNames},
	} {
		for _, name := range selection.given {
			if !slices.Contains(selection.known, name) {
				return fmt.Errorf("unknown name %q, expected one of %s", name, strings.Join(selection.known, ", "))
			}
		}
	}
	if min(o.gatewayCount, o.seaweedGatewayCount) < 1 || max(o.gatewayCount, o.seaweedGatewayCount) > maxGatewayCount {
		return fmt.Errorf(
			"--gateways is %d and --seaweedfs-gateways is %d, expected 1 to %d", o.gatewayCount, o.seaweedGatewayCount,
			maxGatewayCount,
		)
	}
	if o.usesNamespace && ((o.remoteConfigPath != "") || (o.remoteMinIOAddress != "")) {
		return errors.New("--remote-cpstore and --remote-minio require --namespace=false")
	}
	for _, path := range []*string{&o.cpstorePath, &o.peerDirectory, &o.dataDirectory} {
		*path, err = filepath.Abs(*path)
		if err != nil {
			return err
		}
	}
	return nil
}
