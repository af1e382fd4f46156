// Command manyservers runs a large cluster as processes on one machine, and measures it under a verified load through
// restarts and the loss of a rack or a zone. Its data is on a private tmpfs. See docs/reference/scale.md.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/tools/internal/namespace"
)

type options struct {
	executable, outputDirectory                       string
	storageCount, diskCount, metadataCount, rackCount int
	zoneCount, objectBytes                            int
	shardCount                                        uint32
	rate, clientCount, keyCount, restartBatchSize     int
	memoryLimitGiB                                    float64
	timers, phaseDuration, healthTimeout              time.Duration
	phaseNames                                        []string
}

func main() {
	var o options
	command := &cobra.Command{
		Use: "manyservers", Short: "Measure a large cluster on one machine", Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			err := o.validate()
			if err != nil {
				return err
			}
			if !namespace.IsInside() {
				return namespace.RepeatCommand(command.Context())
			}
			return runPhases(command.Context(), &o)
		},
	}
	flags := command.Flags()
	flags.StringVar(&o.executable, "cpstore", "bin/cpstore", "the binary to measure")
	flags.StringVar(&o.outputDirectory, "output", "", "directory that receives the logs, and profiles of each phase")
	flags.IntVar(&o.storageCount, "servers", 60, "storage servers")
	flags.IntVar(&o.diskCount, "disks", 24, "disks of each storage server")
	flags.IntVar(&o.metadataCount, "metadata-servers", 6, "metadata servers")
	flags.IntVar(&o.rackCount, "racks", 10, "racks, each with at most 3 fragments of a stripe")
	flags.IntVar(&o.zoneCount, "zones", 0, "zones that share the racks, with 6+3 coding; 0 skips the zone phases")
	flags.Uint32Var(&o.shardCount, "shards", 256, "shard_count")
	flags.IntVar(&o.rate, "rate", 500, "operations per second, of which a fifth are puts")
	flags.IntVar(&o.clientCount, "clients", 8, "clients, each with a connection to every server")
	flags.IntVar(&o.keyCount, "keys", 4000, "objects")
	flags.IntVar(&o.objectBytes, "object-size", 64<<10, "bytes of each object; a full 6+3 stripe has at least 196608")
	flags.IntVar(&o.restartBatchSize, "restart-batch", 20, "servers of one rack that restart together")
	flags.Float64Var(&o.memoryLimitGiB, "memory-limit", 24, "end the run above this many GiB, the tmpfs included")
	flags.DurationVar(&o.timers, "timers", 5*time.Minute, "read_lease and stage_timeout")
	flags.DurationVar(&o.phaseDuration, "phase-duration", 30*time.Second, "length of each steady period")
	flags.DurationVar(&o.healthTimeout, "health-timeout", 5*time.Minute, "longest wait for a healthy cluster")
	flags.StringSliceVar(&o.phaseNames, "phases", listPhaseNames(), "the phases that follow the first start")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func (o *options) validate() (err error) {
	for _, name := range o.phaseNames {
		if !slices.Contains(listPhaseNames(), name) {
			return fmt.Errorf("--phases has %q, expected some of %q", name, listPhaseNames())
		}
	}
	if o.zoneCount <= 0 {
		o.phaseNames = slices.DeleteFunc(o.phaseNames, func(name string) bool {
			return strings.HasPrefix(name, zonePhasePrefix)
		})
	}
	lowestCount := min(o.diskCount, o.rackCount, o.rate, o.clientCount, o.keyCount, o.restartBatchSize, o.objectBytes)
	if lowestCount < 1 {
		return fmt.Errorf("a count or --rate is %d, expected at least 1", lowestCount)
	}
	o.executable, err = filepath.Abs(o.executable)
	return err
}
