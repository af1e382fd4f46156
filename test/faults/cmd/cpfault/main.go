// Command cpfault runs the fault harness on real processes or on an existing cluster. It is not part of a release.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/test/faults"
)

func main() {
	root := &cobra.Command{Use: "cpfault", Short: "Check the promises of cpstore under faults", SilenceUsage: true}
	root.AddCommand(newLocalCommand(), newExternalCommand(), newSumCommand(), newNodeCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

func addRunFlags(command *cobra.Command, options *faults.Options) {
	options.Logger = slog.New(slog.NewTextHandler(os.Stderr, nil))
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the random choices")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "duration of the load")
	flags.IntVar(&options.WorkerCount, "workers", 32, "number of concurrent calls")
	flags.DurationVar(&options.ThinkTime, "think-time", 0, "a worker's mean pause between calls")
	flags.StringVar(&options.Directory, "dir", "", "directory for the histories that have a violation")
	command.Args = cobra.NoArgs
}

// printReport writes one line of JSON, and fails if a promise was broken.
func printReport(report faults.Report, err error) error {
	if err != nil {
		return err
	}
	err = json.NewEncoder(os.Stdout).Encode(report)
	if err != nil || report.ViolationCount == 0 {
		return err
	}
	return fmt.Errorf(
		"seed %d has %d violations, the first: %w", report.Seed, report.ViolationCount, report.Violations[0],
	)
}

func newLocalCommand() *cobra.Command {
	var options faults.LocalOptions
	command := &cobra.Command{
		Use: "local --dir DIR", Short: "Start a cluster of processes in DIR and inject faults under load",
		RunE: func(command *cobra.Command, _ []string) error {
			return printReport(faults.RunLocal(command.Context(), options))
		},
	}
	addRunFlags(command, &options.Options)
	command.Flags().IntVar(&options.BasePort, "base-port", 15000, "first of 100 loopback ports")
	command.Flags().DurationVar(
		&options.Lease, "lease", 2*time.Second, "read lease and stage timeout; the repair delay is twice as long",
	)
	command.Flags().Uint32Var(&options.ShardCount, "shards", 0, "number of shards; by default the seed selects it")
	command.Flags().BoolVar(&options.Grows, "grow", false, "change from 4+2 and 3 replicas to 8+3 and 5, and back")
	command.Flags().StringSliceVar(&options.StopPromises, "stop-after", nil,
		"promises whose violation skips the final checks")
	command.Flags().StringSliceVar(&options.FaultKinds, "faults", nil,
		"kinds of fault; by default all of "+strings.Join(faults.ListFaultKinds(), ","))
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}

func newExternalCommand() *cobra.Command {
	var options faults.ExternalOptions
	var configPath string
	command := &cobra.Command{
		Use: "external --config FILE", Short: "Load and check an existing cluster while something else injects faults",
		Long: "The faults should end with --duration. SIGINT or SIGTERM ends the load early, and the checks still run.",
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Config, err = client.LoadConfig(configPath)
			if err != nil {
				return err
			}
			return printReport(faults.RunExternal(command.Context(), options))
		},
	}
	addRunFlags(command, &options.Options)
	command.Flags().StringVar(&configPath, "config", "", "client configuration file")
	command.Flags().StringSliceVar(&options.S3Addresses, "s3-endpoints", nil, "HOST:PORT of S3 gateways")
	command.Flags().BoolVar(
		&options.MayLoseQuorum, "allow-unreadable", false,
		"the faults may take out more than m storage servers at a time",
	)
	command.Flags().DurationVar(&options.MaxStall, "max-stall", time.Minute, "longest acceptable time without a commit")
	command.Flags().BoolVar(
		&options.RunsFsck, "fsck", false,
		"at the end, wait until every server is up, nothing is degraded and no orphan is left",
	)
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}

func newSumCommand() *cobra.Command {
	return &cobra.Command{
		Use: "sum", Short: "Add up the reports on standard input", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return faults.SumReports(os.Stdin, os.Stdout) },
	}
}

func newNodeCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{Use: "node --config FILE", Hidden: true, RunE: func(*cobra.Command, []string) error {
		return faults.RunNode(configPath)
	}}
	command.Flags().StringVar(&configPath, "config", "", "node configuration file")
	return command
}
