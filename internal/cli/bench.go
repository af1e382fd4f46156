//go:build linux

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/bench"
)

type benchCommand struct {
	*application
	options      bench.Options
	processCount int
	output       bench.OutputOptions
	profilePath  string
}

func (a *application) newBenchCommand() *cobra.Command {
	b := &benchCommand{application: a}
	command := &cobra.Command{
		Use:   "bench --workload NAME",
		Short: "Measure a cluster or any S3 store, verifying every byte",
		Long: "Run a workload in a new bucket and check that its history is linearizable.\n" +
			"With --s3-endpoints, the credentials come from the configuration file or, without one,\n" +
			"from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			b.options.SelectsWarmup = !command.Flags().Changed("warmup")
			return b.run(command.Context())
		},
	}
	b.addFlags(command.Flags())
	cobra.CheckErr(command.MarkFlagRequired("workload"))
	command.MarkFlagsMutuallyExclusive("processes", "generator-count")
	command.MarkFlagsMutuallyExclusive("schedule", "rate")
	command.MarkFlagsMutuallyExclusive("schedule", "duration")
	return command
}

func (b *benchCommand) addFlags(flags *pflag.FlagSet) {
	options := &b.options
	flags.StringVar(&options.Workload, "workload", "", "one of "+strings.Join(bench.ListWorkloads(), ", "))
	flags.DurationVar(&options.Duration, "duration", bench.SteadyStateDuration, "length of the measurement")
	flags.DurationVar(&options.Warmup, "warmup", 0,
		"load before the measurement (default: until reclamation begins; 2s if that exceeds 1m or duration < 30s)")
	flags.Float64Var(&options.Rate, "rate", 0, "operations per second in an open loop (default: a closed loop)")
	flags.Var(&options.Schedule, "schedule", "an open loop of DURATION:RATE steps, such as 10s:500,5s:2000,15s:500")
	flags.IntVar(&options.Concurrency, "concurrency", 0, "operations in flight (default: by workload)")
	flags.IntVar(&options.ClientCount, "clients", 0,
		"clients with connections of their own (default: 256, for contention 500; at most the concurrency)")
	flags.BoolVar(&options.HasKeyPerClient, "key-per-client", false,
		"create an access key for each client, poller and bulk job, and revoke it afterwards")
	flags.Float64Var(&options.ClientSkew, "client-skew", 0,
		"Zipf exponent of the clients' rates within each generator, such as 1 (default: equal rates)")
	flags.IntVar(&options.WatcherCount, "watchers", 0, "further clients that each watch a prefix for manifests")
	flags.IntVar(&options.WatchPrefixCount, "watch-prefixes", 0, "prefixes that the watchers share (default: one each)")
	flags.DurationVar(&options.WatchInterval, "watch-interval", 0, "time between a prefix's manifests (default 10s)")
	flags.IntVar(&options.PollerCount, "pollers", 0, "further clients that each poll for a manifest once a second")
	flags.IntVar(&options.BulkJobCount, "bulk-jobs", 0, "further clients that each keep 8 large transfers in flight")
	flags.Var(&options.BulkSize, "bulk-size", "object size of the bulk jobs (default 8MiB)")
	flags.IntVar(&options.KeyCount, "keys", 0, "number of keys; for publish, files per run (default: by workload)")
	flags.Var(&options.Size, "size", "object size (default: by workload)")
	flags.StringToIntVar(&options.Mix, "mix", nil, "peak, mixed-size: weights of put, create (a put of a new key), "+
		"get, stat, absent, list and delete (default put=4,get=15); large: put=1 skips the gets")
	flags.DurationSliceVar(
		&options.LateCommitDelays, "late-commit-delays", nil,
		"peak: 0.1% of the puts commit about this long after staging",
	)
	flags.DurationVar(&options.ReaderPause, "reader-pause", 0, "contention: how long each reader stops in mid-read")
	flags.Var(&options.StreamSize, "stream-size", "large: also put and get one object of this size, such as 20GB")
	flags.BoolVar(&options.AuditsReads, auditReadsFlag, false, auditReadsUsage)
	flags.BoolVar(&options.KeepsObjects, "keep", false, "keep the bucket and its objects")
	flags.StringSliceVar(&options.S3.Endpoints, "s3-endpoints", nil, "use S3 at these URLs or HOST:PORT addresses")
	flags.StringVar(&options.S3.Region, "s3-region", "us-east-1", "region of the S3 signatures")
	flags.IntVar(&b.processCount, "processes", 0, "divide the load among this many processes on this machine")
	flags.StringVar(
		&options.Bucket, "bucket", "", "name of the new bucket, the same for all generators (default: random)",
	)
	flags.IntVar(
		&options.GeneratorCount, "generator-count", 0, "number of generators, each started with the same flags",
	)
	flags.IntVar(
		&options.GeneratorIndex, "generator-index", 0, "this generator's index, from 0; the first prints the result",
	)
	flags.DurationVar(
		&options.ClockUncertainty, "clock-uncertainty", 0,
		"bound on the error of each machine's clock, for the history check",
	)
	flags.BoolVar(&b.output.HasTimeline, "timeline", false, "also print a line for each second")
	flags.BoolVar(&b.output.HasHistograms, "histograms", false, "include the latency histograms in the JSON result")
	flags.StringVar(&b.profilePath, "cpu-profile", "", "write the first generator's CPU profile to this `FILE`")
}

func (b *benchCommand) run(ctx context.Context) error {
	options := b.options
	if b.processCount > 0 && options.GeneratorIndex == 0 {
		options.Bucket = cmp.Or(options.Bucket, bench.NewBucketName())
	}
	options.GeneratorCount = cmp.Or(b.processCount, options.GeneratorCount)
	err := options.Complete()
	if err != nil {
		return usageError{err}
	}
	err = b.loadCredentials(&options)
	if err != nil {
		return err
	}
	if options.GeneratorIndex > 0 {
		_, err := bench.Run(ctx, options)
		return err
	}
	if b.profilePath != "" {
		profile, err := os.Create(b.profilePath)
		if err != nil {
			return err
		}
		defer profile.Close()
		err = pprof.StartCPUProfile(profile)
		if err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	options.OnPhase = func(name string) { fmt.Fprintln(b.stderr, name) }
	group, ctx := errgroup.WithContext(ctx)
	for index := 1; index < b.processCount; index++ {
		group.Go(func() error { return b.runProcess(ctx, options.Bucket, index) })
	}
	var result *bench.Result
	group.Go(func() (err error) {
		result, err = bench.Run(ctx, options)
		return err
	})
	err = group.Wait()
	if err != nil {
		return err
	}
	return b.printBenchResult(result)
}

func (b *benchCommand) loadCredentials(options *bench.Options) (err error) {
	_, pathErr := b.getConfigPath()
	if (pathErr == nil) || (len(options.S3.Endpoints) == 0) || options.HasKeyPerClient {
		options.Config, err = b.loadClientConfig()
		options.S3.AccessKey = options.Config.AccessKey
		options.S3.SecretKey = options.Config.SecretKey
		return err
	}
	options.S3.AccessKey = os.Getenv("AWS_ACCESS_KEY_ID")
	options.S3.SecretKey = os.Getenv("AWS_SECRET_ACCESS_KEY")
	if options.S3.AccessKey == "" || options.S3.SecretKey == "" {
		return newUsageError("no credentials: pass --config FILE, or set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	return nil
}

// runProcess repeats this command line as another generator.
func (b *benchCommand) runProcess(ctx context.Context, bucket string, index int) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	process := exec.CommandContext(
		ctx, executable,
		slices.Concat(os.Args[1:], []string{"--bucket", bucket, "--generator-index", strconv.Itoa(index)})...,
	)
	output, err := process.CombinedOutput()
	if err != nil {
		return fmt.Errorf("generator %d: %w: %s", index, err, output)
	}
	return nil
}

func (b *benchCommand) printBenchResult(result *bench.Result) error {
	b.output.IsJSON = b.isJSON
	err := bench.WriteResult(b.stdout, *result, b.output)
	if result.ViolationCount > 0 {
		err = errors.Join(err, fmt.Errorf("the run found %d violations", result.ViolationCount))
	}
	return err
}
