package faults

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/faults/workload"
	"github.com/curlew-genomics/cpstore/test/history"
)

// Options describes a run in which the harness injects the faults.
type Options struct {
	// Seed selects the topology, the faults and the calls, but not their interleaving.
	Seed     uint64
	Duration time.Duration
	// ShardCount, if positive, replaces that of the topology.
	ShardCount uint32
	// Grows selects a topology that changes from 4+2 and three replicas to 8+3 and five, and back.
	Grows bool
	// FaultKinds defaults to all. Repeating a kind raises its probability.
	FaultKinds  []string
	WorkerCount int
	ThinkTime   time.Duration
	// A violation of one of StopPromises during the faults skips the final checks, which are slow on a broken cluster.
	StopPromises []string
	// Directory receives the histories that have a violation.
	Directory string
	Logger    *slog.Logger

	// shape, if set, replaces the topology of Seed.
	shape *topology
	// checkHealedCluster, if set, is a further final check. It runs before the objects are deleted.
	checkHealedCluster func(*nemesis)
}

// LocalOptions describes a run on real processes. Their data and logs are kept in Directory.
type LocalOptions struct {
	Options
	BasePort int
	// Lease is the read lease and the stage timeout, and half of the repair delay.
	Lease time.Duration
}

// RunLocal starts a cluster of processes in an empty directory and runs the harness on it.
func RunLocal(ctx context.Context, options LocalOptions) (Report, error) {
	entries, _ := os.ReadDir(options.Directory)
	if len(entries) > 0 { // Starting the cluster reports other errors.
		return Report{}, fmt.Errorf("directory %s is not empty", options.Directory)
	}
	started, stop, err := startProcessCluster(ctx, options)
	if err != nil {
		return Report{}, err
	}
	report, err := runWithFaults(ctx, started, options.Options, options.Lease)
	stop()
	if err == nil && report.ViolationCount == 0 {
		err = os.RemoveAll(filepath.Join(options.Directory, "data"))
	}
	return report, err
}

// runWithFaults injects faults under load, lets the cluster heal, verifies and deletes every object, and waits for the
// space.
func runWithFaults(
	ctx context.Context, target cluster, options Options, maxShortDuration time.Duration,
) (Report, error) {
	kinds := slices.Clone(options.FaultKinds)
	if len(kinds) == 0 {
		kinds = listDefaultKinds(options.Seed)
	}
	for _, kind := range kinds {
		if !slices.Contains(ListFaultKinds(), kind) {
			return Report{}, fmt.Errorf("unknown fault %q, expected one of %q", kind, ListFaultKinds())
		}
	}
	hasRecovery := slices.Contains(kinds, recoverKind)
	n := &nemesis{
		run:     &run{logger: options.Logger, settings: target.settings, faultCounts: map[string]int{}},
		cluster: target, random: rand.New(rand.NewPCG(options.Seed, 0)),
		kinds:            slices.DeleteFunc(kinds, func(kind string) bool { return kind == recoverKind }),
		maxShortDuration: maxShortDuration,
	}
	var err error
	n.router, err = config.Client(target.newClientConfig("admin")).NewRouter(slog.New(slog.DiscardHandler))
	if err != nil {
		return Report{}, err
	}
	defer n.router.Close()
	n.prober, err = startProber(ctx, n.run, target.newClientConfig("admin"))
	if err != nil {
		return Report{}, err
	}
	defer n.prober.store.Close()
	err = n.startWorkload(ctx, options)
	if err != nil {
		return Report{}, err
	}
	defer n.workload.Close()
	time.Sleep(maxShortDuration / 2)
	recoveryDuration := options.Duration
	if len(n.kinds) > 0 {
		n.injectFaults(ctx, options.Duration)
		recoveryDuration = 0
	}
	skipsFinalChecks := false
	for _, violation := range n.workload.GetReport().Violations {
		n.logger.Error("the faults end early", "violation", violation)
		skipsFinalChecks = skipsFinalChecks || slices.Contains(options.StopPromises, string(violation.Promise))
	}
	n.workload.Stop()
	if !skipsFinalChecks {
		n.finishRun(options)
	}
	if options.auditsReads() {
		n.checkReadAudit()
	}
	if hasRecovery {
		n.runRecoveries(ctx, recoveryDuration)
	}
	for _, server := range slices.Concat(n.listServers(), n.removedHosts) {
		for _, name := range server.machine.listSteps() {
			n.countAction("step " + name + " under outages")
		}
	}
	report := n.buildReport(options.Seed)
	report.Topology = target.shape.String()
	return report, ctx.Err()
}

func (n *nemesis) startWorkload(ctx context.Context, options Options) (err error) {
	var gatewayAddresses []string
	for _, server := range n.cluster.machines {
		n.hosts = append(n.hosts, newHost(server.getConfig(), server, server.setRules))
		if server.getConfig().Role == config.RoleGateway {
			gatewayAddresses = append(gatewayAddresses, server.getConfig().Address)
		}
	}
	injectors := map[string]*injector{}
	for _, name := range listClientNames(clientCount) {
		injectors[name] = newInjector(nil)
		n.hosts = append(n.hosts, newHost(config.Server{Name: name, Role: roleClient}, nil, injectors[name].setRules))
	}
	for index, added := range n.hosts {
		added.networkSeed = (options.Seed << 16) + uint64(index)
	}
	clientNames := listClientNames(clientCount)
	var secondKey admin.Key
	if options.hasDirectClient() {
		clientNames = append(clientNames, directClientName)
		secondKey, err = admin.CreateKey(ctx, n.router, directClientName, true, nil)
		if err != nil {
			return err
		}
	}
	n.workload, err = workload.Start(workload.Options{
		Seed: options.Seed, Bucket: bucketName, ClientNames: clientNames, Settings: n.settings,
		NewClientConfig: func(name string) client.Config {
			clientConfig := n.cluster.newClientConfig(name)
			if name == directClientName {
				clientConfig.AccessKey = secondKey.ID
				clientConfig.SecretKey = secondKey.Secret
				return clientConfig
			}
			clientConfig.Dial = injectors[name].links.Wrap(n.cluster.getNetwork(name)).Dial
			clientConfig.WallClock = injectors[name].readWallClock
			return clientConfig
		},
		S3Endpoints: listEndpoints(n.cluster.newClientConfig("admin"), gatewayAddresses),
		WorkerCount: options.WorkerCount, ThinkTime: options.ThinkTime, ColdGroupCount: 4 * options.WorkerCount,
		MayBeUnreadable: n.mayBeUnreadable, MayHaveDrainedDisk: n.mayHaveDrainedDisk,
		OutputDirectory: options.Directory, AuditsReads: options.auditsReads(),
	})
	return err
}

// finishRun makes the final checks. The workload must be stopped.
func (n *nemesis) finishRun(options Options) {
	waitForOrphans := n.watchOrphans()
	n.superviseServers()
	n.waitUntil(history.Progress, recoveryTimeout, n.prober.deleteKeys)
	// The objects must be readable without waiting for repair.
	objectCount := n.workload.VerifyObjects()
	n.waitUntilHealthy(n.operateCluster)
	n.waitUntil(history.Durability, timerSlack, func(ctx context.Context) error {
		result, err := admin.CheckCluster(ctx, n.router, admin.CheckOptions{})
		if err == nil && int64(result.ObjectCount) != objectCount {
			err = fmt.Errorf("fsck counts %d objects, expected %d", result.ObjectCount, objectCount)
		}
		return err
	})
	if options.checkHealedCluster != nil {
		options.checkHealedCluster(n)
	}
	n.workload.RetireObjects()
	n.waitForEmptyDisks()
	waitForOrphans()
	if len(n.kinds) > 0 {
		n.checkReclamation()
		n.requireCoverage(true)
	}
}
