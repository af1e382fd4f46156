package faults

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
	"github.com/curlew-genomics/cpstore/test/faults/workload"
)

const (
	shortLease = 15 * time.Second
	// The race detector slows a simulation 20 times and confines it to one core. So with -short, which the race tests
	// pass, several tests share the fault time, with a lease that their long faults still outlast.
	raceLease         = 30 * time.Second
	raceFaultDuration = 3 * time.Minute
)

var (
	firstSeed       = flag.Uint64("first-seed", 0, "first seed of the simulated runs")
	seedCount       = flag.Uint64("seed-count", 3, "number of simulated runs")
	faultDuration   = flag.Duration("duration", 11*time.Minute, "simulated time under faults")
	simulatedLease  = flag.Duration("lease", 0, "read lease and stage timeout; by default those of the seed")
	shardCount      = flag.Uint("shards", 0, "number of shards; by default that of the seed's topology")
	faultKinds      = flag.String("faults", "", "comma-separated kinds of fault; all by default")
	stopPromises    = flag.String("stop-after", "", "comma-separated promises whose violation skips the final checks")
	outputDirectory = flag.String(
		"output-dir", "", "directory for each simulated run's report, and the histories that have a violation",
	)
)

func TestMain(m *testing.M) {
	if len(os.Args) == 4 && os.Args[1] == "node" {
		err := RunNode(os.Args[3])
		if err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	os.Exit(m.Run())
}

func newOptions(t *testing.T, seed uint64) Options {
	return Options{
		Seed: seed, ShardCount: uint32(*shardCount), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		FaultKinds:   strings.FieldsFunc(*faultKinds, func(character rune) bool { return character == ',' }),
		StopPromises: strings.Split(*stopPromises, ","),
	}
}

func requireNoViolation(t *testing.T, report Report) {
	t.Logf(
		"%s: %d calls, %d checked, %d faults", report.Topology, report.CallCount, report.CheckedCount,
		report.FaultCount,
	)
	for _, violation := range report.Violations {
		t.Error(violation)
	}
	require.Positive(t, report.FaultCount)
}

func TestSimulatedCluster(t *testing.T) {
	t.Parallel()
	count := *seedCount
	if testing.Short() {
		count = 1
	}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runSimulation(t, seed) })
		})
	}
}

func TestShortSimulationWithRacks(t *testing.T) { runShortSimulation(t, 1) }
func TestShortSimulationWithTLS(t *testing.T)   { runShortSimulation(t, 3) }

func runShortSimulation(t *testing.T, seed uint64) {
	if !testing.Short() {
		t.Skip("it divides the fault time of a short run")
	}
	synctest.Test(t, func(t *testing.T) { runSimulation(t, seed) })
}

// With -short, no other simulation has the default timers. This one takes about 15 minutes under the race detector.
func TestSimulationWithDefaultTimers(t *testing.T) {
	if !testing.Short() {
		t.Skip("TestSimulatedCluster includes it")
	}
	synctest.Test(t, func(t *testing.T) {
		options := newOptions(t, *firstSeed)
		options.Duration = *faultDuration
		simulateFaults(t, options, 0)
	})
}

func TestTieredCluster(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { runSimulation(t, findTieredSeed(0)) })
}

func TestSimulatedRecovery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := newOptions(t, *firstSeed)
		options.FaultKinds = []string{recoverKind}
		simulateFaults(t, options, shortLease)
	})
}

// Packs are rewritten only a few leases after a delete, which the default timers leave no time for.
func TestSimulatedRewrites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := newOptions(t, *firstSeed)
		options.Duration = 2 * time.Minute
		options.FaultKinds = []string{"recode", "recode", "kill", "power-loss", "partition", "isolate-leader"}
		report := simulateFaults(t, options, shortLease)
		require.Positive(t, report.Counts["coding changed"])
		require.Positive(t, report.Counts["file read after its neighbours' deletes"])
	})
}

// No topology of a seed has enough racks for a limit that moves fragments.
func TestSimulatedRackRuleChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := newOptions(t, *firstSeed)
		options.Duration = time.Minute
		options.shape = &topology{
			metadataCount: 3, storageCount: 10, shardCount: 4, replicaCount: 3, dataFragments: 2, parityFragments: 2,
			rackCount: 5,
		}
		options.FaultKinds = []string{"settings", "settings", "rack-outage", "rack-loss", "isolate-leader"}
		report := simulateFaults(t, options, shortLease)
		require.Positive(t, report.FaultCounts["(rack limit lowered)"])
	})
}

func TestSimulatedZones(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := newOptions(t, *firstSeed)
		options.Duration = time.Minute
		options.FaultKinds = []string{"zone-outage", "zone-outage", "zone-loss", "kill", "partition"}
		report := simulateFaults(t, options, shortLease)
		require.Positive(t, report.FaultCounts["(stripes concentrated)"])
	})
}

func runSimulation(t *testing.T, seed uint64) {
	options := newOptions(t, seed)
	options.Duration = *faultDuration
	lease := *simulatedLease
	// One seed in five has timers so short that it crosses the ID horizon.
	if (lease == 0) && (seed%5 == 4) {
		lease = shortLease
	}
	if testing.Short() {
		options.Duration = min(options.Duration, raceFaultDuration)
		lease = cmp.Or(lease, raceLease)
	}
	report := simulateFaults(t, options, lease)
	if (options.Duration >= time.Minute) && (len(report.Violations) == 0) {
		require.Positive(t, report.Counts[workload.PackedRunEvent])
	}
}

// simulateFaults uses the default timers if lease is 0.
func simulateFaults(t *testing.T, options Options, lease time.Duration) Report {
	options.WorkerCount = 8
	options.ThinkTime = 4 * time.Second
	if *outputDirectory != "" {
		options.Directory = filepath.Join(*outputDirectory, fmt.Sprintf("simulated-%d", options.Seed))
		require.NoError(t, os.MkdirAll(options.Directory, 0o700))
	}
	target := startSimulatedCluster(t, options.getTopology(), lease)
	report, err := runWithFaults(t.Context(), target, options, cmp.Or(lease, 30*time.Second))
	require.NoError(t, err)
	if options.Directory != "" {
		encoded, err := json.Marshal(report)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(options.Directory, "report.json"), encoded, 0o600))
	}
	requireNoViolation(t, report)
	return report
}

func TestProcessCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts 13 processes")
	}
	options := LocalOptions{Options: newOptions(t, 0), BasePort: testcluster.ReservePorts(t), Lease: 2 * time.Second}
	options.Duration = 30 * time.Second
	options.WorkerCount = 8
	options.ThinkTime = 10 * time.Millisecond
	options.Directory = t.TempDir()
	if len(options.FaultKinds) == 0 {
		options.FaultKinds = listRoundKinds() // The default repeats the replica moves, which take up to 25 s each.
	}
	report, err := RunLocal(t.Context(), options)
	require.NoError(t, err)
	requireNoViolation(t, report)
}
