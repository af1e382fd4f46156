// Command netfloor sends the messages of peak or large with no store behind them, which gives the lowest latency
// and the highest rate that a network allows. It has no TLS, no disk and no key skew. See docs/reference/scale.md.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/bench"
	"github.com/curlew-genomics/cpstore/tools/internal/group"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "netfloor", Short: "Measure a network with a workload's messages", SilenceUsage: true}
	root.AddCommand(newServeCommand(), newGenerateCommand(), newProbeCommand())
	root.AddCommand(newMonitorCommand(), newBarrierCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newServeCommand() *cobra.Command {
	var listenAddress, peerAddress string
	command := &cobra.Command{
		Use:   "serve --listen ADDRESS --peer ADDRESS",
		Short: "Answer requests on a metadata or storage machine",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			listener, err := group.ListenForAddress(command.Context(), listenAddress)
			if err != nil {
				return err
			}
			serveRequests(command.Context(), listener, peerAddress)
			return nil
		},
	}
	command.Flags().StringVar(&listenAddress, "listen", "", "address to bind")
	command.Flags().StringVar(&peerAddress, "peer", "", "another metadata machine, which answers quorum rounds")
	cobra.CheckErr(command.MarkFlagRequired("listen"))
	cobra.CheckErr(command.MarkFlagRequired("peer"))
	return command
}

func newGenerateCommand() *cobra.Command {
	var g generator
	command := &cobra.Command{
		Use:   "generate --metadata LIST --storage LIST",
		Short: "Send the load. The rate and the clients are totals over all generators",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return g.runLoad(command.Context(), command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&g.metadataAddresses, "metadata", nil, "addresses of the metadata machines")
	flags.StringSliceVar(&g.storageAddresses, "storage", nil, "addresses of the storage machines")
	flags.StringVar(&g.options.Workload, "workload", "peak", "peak or large")
	flags.StringToIntVar(&g.options.Mix, "mix", nil, "weights of put and get (default put=4,get=15)")
	flags.IntVar(&g.dataCount, "data-fragments", 2, "k of an object")
	flags.IntVar(&g.parityCount, "parity-fragments", 3, "m of an object")
	flags.BoolVar(&g.confirmsReads, "confirm", true, "a lookup includes a quorum round")
	flags.Float64Var(&g.options.Rate, "rate", 0, "operations per second in an open loop (default: a closed loop)")
	flags.Var(&g.options.Schedule, "schedule", "an open loop of DURATION:RATE steps")
	flags.DurationVar(&g.options.Warmup, "warmup", 10*time.Second, "load before the measurement")
	flags.DurationVar(&g.options.Duration, "duration", bench.SteadyStateDuration, "length of the measurement")
	flags.IntVar(&g.options.ClientCount, "clients", 0, "clients with connections of their own (default 256)")
	flags.IntVar(&g.options.Concurrency, "concurrency", 0, "operations in flight (default: as in cpstore bench)")
	flags.IntVar(&g.options.GeneratorCount, "generator-count", 1, "number of generators, each with the same flags")
	flags.IntVar(&g.options.GeneratorIndex, "generator-index", 0, "this generator's index; 0 prints the result")
	g.group.AddFlags(flags)
	flags.BoolVar(&g.output.IsJSON, "json", false, "print one JSON object per line")
	flags.BoolVar(&g.output.HasTimeline, "timeline", false, "also print a line for each second")
	command.MarkFlagsRequiredTogether("generator-count", "collector")
	command.MarkFlagsMutuallyExclusive("schedule", "rate")
	command.MarkFlagsMutuallyExclusive("schedule", "duration")
	return command
}

func newProbeCommand() *cobra.Command {
	var machines group.Group[[]linkResult]
	var addresses []string
	command := &cobra.Command{
		Use:   "probe --addresses LIST --index I --collector ADDRESS",
		Short: "Check the link between every two machines. Run it on all of them at once",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return probeLinks(command.Context(), &machines, addresses, command.OutOrStdout())
		},
	}
	command.Flags().StringSliceVar(&addresses, "addresses", nil, "HOST:PORT of every machine")
	command.Flags().IntVar(&machines.Index, "index", 0, "this machine's index in --addresses; 0 prints the result")
	machines.AddFlags(command.Flags())
	return command
}

func newMonitorCommand() *cobra.Command {
	var m monitor
	command := &cobra.Command{
		Use:   "monitor --count N --index I --collector ADDRESS",
		Short: "Record the CPU use, steal time and stalls of N machines. Run it on all of them at once",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return m.recordUsage(command.Context(), command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.IntVar(&m.machines.Count, "count", 1, "number of machines")
	flags.IntVar(&m.machines.Index, "index", 0, "this machine's index; 0 prints the result")
	m.machines.AddFlags(flags)
	flags.StringVar(&m.host, "host", "", "this machine's name in the result")
	flags.StringVar(&m.role, "role", "", "this machine's role in the result")
	flags.DurationVar(&m.warmup, "warmup", 0, "delay before the measurement")
	flags.DurationVar(&m.duration, "duration", bench.SteadyStateDuration, "length of the measurement")
	return command
}

func newBarrierCommand() *cobra.Command {
	var processes group.Group[struct{}]
	command := &cobra.Command{
		Use:   "barrier --count N --index I --collector ADDRESS",
		Short: "Wait until N processes have run this command",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := processes.NegotiateStartTime(command.Context(), nil)
			return err
		},
	}
	command.Flags().IntVar(&processes.Count, "count", 1, "number of processes")
	command.Flags().IntVar(&processes.Index, "index", 0, "this process's index")
	processes.AddFlags(command.Flags())
	return command
}
