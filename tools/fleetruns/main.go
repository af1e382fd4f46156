// Command fleetruns publishes and consumes runs on all generators of a fleet at once, and reports where the time of
// every machine went. Run it on all machines. It uses a binary only through its command line.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var j job
	command := &cobra.Command{
		Use:          "fleetruns --count N --index I --collector ADDRESS --role ROLE --config FILE",
		Short:        "Measure the steps of a run on N machines. The generators have the lowest indexes",
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return j.measureSteps(command.Context(), command.OutOrStdout())
		},
	}
	flags := command.Flags()
	j.machines.AddFlags(flags)
	flags.IntVar(&j.machines.Count, "count", 1, "number of machines")
	flags.IntVar(&j.machines.Index, "index", 0, "this machine's index; 0 prints the result")
	flags.IntVar(&j.generatorCount, "generator-count", 1, "number of generators")
	flags.StringVar(&j.host, "host", "localhost", "this machine's name or address")
	flags.StringVar(&j.role, "role", roleGenerator, "this machine's role")
	flags.StringVar(&j.binaryPath, "cpstore", "cpstore", "the binary")
	flags.StringVar(&j.configPath, "config", "", "an administrator's client configuration")
	flags.StringVar(&j.metricsCommand, "metrics-command", "", "shell command that prints this server's metrics")
	flags.StringVar(&j.bucket, "bucket", "fleetruns", "name of the new bucket")
	flags.StringVar(&j.shapeName, "shape", "Tiles", "shape of each generator's runs, as in runbench")
	flags.Float64Var(&j.scale, "scale", 1, "multiplies the size of the shape")
	flags.StringSliceVar(&j.stepNames, "steps", defaultStepNames, "the steps, in order")
	flags.StringVar(&j.recordPath, "records", "", "file for the samples of all machines, as gzipped JSON lines")
	err := command.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}
