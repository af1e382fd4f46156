// Command growth fills a cluster with small objects, and times what may depend on their number.
// scripts/bench-growth.sh runs it on a fleet. See docs/reference/scale.md.
package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
)

func main() {
	var configPath string
	var clientConfig client.Config
	root := &cobra.Command{
		Use:          "growth",
		Short:        "Measure a cluster by its number of objects",
		SilenceUsage: true,
		PersistentPreRunE: func(*cobra.Command, []string) (err error) {
			clientConfig, err = client.LoadConfig(configPath)
			return err
		},
	}
	root.PersistentFlags().StringVar(&configPath, "config", "", "client configuration file with an admin key")
	addCommand := func(name, description string, run func(context.Context, client.Config) error) *cobra.Command {
		command := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs}
		command.RunE = func(*cobra.Command, []string) error { return run(command.Context(), clientConfig) }
		root.AddCommand(command)
		return command
	}

	var fill filler
	flags := addCommand("fill", "Put the objects of a range of runs", fill.putObjects).Flags()
	flags.IntVar(&fill.firstRun, "first-run", 0, "number of runs that are already stored")
	flags.IntVar(&fill.runCount, "runs", 1, "number of runs afterwards, of 100,000 objects each")
	flags.IntVar(&fill.generatorCount, "generator-count", 1, "number of processes that share the range")
	flags.IntVar(&fill.generatorIndex, "generator-index", 0, "this process's index")
	flags.IntVar(&fill.concurrency, "concurrency", 2048, "puts in flight")

	var read reader
	flags = addCommand("read", "Time gets and list pages at uniformly random keys", read.measureReads).Flags()
	flags.IntVar(&read.runCount, "runs", 1, "number of stored runs")

	addCommand("wait-for-loss", "Wait until the cluster map has a lost disk", waitForLostDisk)
	err := root.Execute()
	if err != nil {
		os.Exit(1)
	}
}
