package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
	"github.com/curlew-genomics/cpstore/internal/cli/supervisor"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/stripe/erasure"
)

// abortedBytes is what a writer has sent when it is killed.
const abortedBytes = 512 << 20

// figures holds the fields of one line of output.
type figures map[string]any

type phase struct {
	name    string
	hasLoad bool
	run     func(*cluster, context.Context, figures) error
}

var phases = []phase{
	{"idle", false, (*cluster).runSteadyPeriod},
	{"steady", true, (*cluster).runSteadyPeriod},
	{"commands", true, (*cluster).measureCommands},
	{"cold-start", true, (*cluster).restartAllServers},
	{"after-cold-start", true, (*cluster).runSteadyPeriod},
	{"rolling-restart", true, (*cluster).restartEachRack},
	{"rack-loss", true, (*cluster).killRack},
	{"zone-loss", true, (*cluster).killZone},
	{"zone-pause", true, (*cluster).pauseZone},
	{partitionPhase, true, (*cluster).cutOffZone},
	{"later-commands", true, (*cluster).measureCommands},
	{"aborted-space", false, (*cluster).measureAbortedSpace},
}

func listPhaseNames() (names []string) {
	for _, listed := range phases {
		names = append(names, listed.name)
	}
	return names
}

// runPhases continues after a phase that fails, and then fails too.
func runPhases(ctx context.Context, o *options) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c, err := prepareCluster(ctx, o)
	defer c.close()
	if err != nil {
		return err
	}
	go func() { cancel(c.enforceLimits(ctx)) }()
	l := new(load)
	defer l.close()
	err = c.runPhase(ctx, l, phase{name: "first-start", run: func(*cluster, context.Context, figures) error {
		return cmp.Or(c.startServers(ctx, c.inventory.Servers), c.waitForHealth(ctx), l.fill(ctx, c))
	}})
	if err != nil {
		return errors.Join(context.Cause(ctx), err)
	}
	for _, listed := range phases {
		if slices.Contains(o.phaseNames, listed.name) && (ctx.Err() == nil) {
			err = errors.Join(err, c.runPhase(ctx, l, listed))
		}
	}
	if ctx.Err() != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	verification := phase{name: "verification", run: func(*cluster, context.Context, figures) error {
		return l.visitObjects(ctx, l.getObject)
	}}
	return errors.Join(err, c.runPhase(ctx, l, verification), context.Cause(ctx))
}

// runPhase prints one line. Only a cold start may fail operations.
func (c *cluster) runPhase(ctx context.Context, l *load, p phase) error {
	before, _ := c.measureUsage(false) // enforceLimits reports the error.
	startTime := time.Now()
	stopped, stopLoad := context.WithCancel(ctx)
	var loading sync.WaitGroup
	if p.hasLoad {
		loading.Go(func() { l.run(ctx, stopped, c.rate) })
	}
	result := figures{}
	err := p.run(c, ctx, result)
	stopLoad()
	loading.Wait()
	seconds := time.Since(startTime).Seconds()
	after, _ := c.measureUsage(true)
	for role, total := range after {
		count := max(total.processCount, 1)
		result[role] = figures{
			"total_cores": roundFigure((total.cpuSeconds - before[role].cpuSeconds) / seconds),
			"mean_mib":    (total.memoryBytes >> 20) / uint64(count), "mean_threads": total.threadCount / count,
			"mean_descriptors": total.descriptorCount / count,
		}
	}
	operations := l.takeFigures()
	result["load"], result["seconds"], result["tmpfs_mib"] = operations, roundFigure(seconds), c.measureFileBytes()>>20
	if (operations.ViolationCount > 0) || ((operations.FailureCount > 0) && (p.name != "cold-start")) {
		err = errors.Join(err, errors.New(operations.FirstError))
	}
	if err != nil {
		result["error"] = err.Error()
		err = fmt.Errorf("phase %s: %w", p.name, err)
	}
	fmt.Print(p.name, " ")
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(result))
}

func roundFigure(value float64) float64 { return math.Round(100*value) / 100 }

func measureSecondsSince(startTime time.Time) float64 {
	return roundFigure(time.Since(startTime).Seconds())
}

func (c *cluster) runSteadyPeriod(ctx context.Context, result figures) error {
	startTime := time.Now()
	c.saveProfiles(ctx, startTime.Format("150405"))
	result["start_time"] = startTime.Format(time.TimeOnly)
	return async.Sleep(ctx, c.phaseDuration-time.Since(startTime))
}

// measureCommands runs each command four times, and reports the first run and the worst of the others.
func (c *cluster) measureCommands(ctx context.Context, result figures) error {
	for _, arguments := range [][]string{{"ls", bucketName}, {"get", bucketName + "/objects/0", "-"}, {"status"}} {
		var receivedBytes []uint64
		var durationsMs []int64
		for range 4 {
			before, err := c.readCommandBytes()
			startTime := time.Now()
			runError := c.newCommand(ctx, arguments...).Run()
			durationsMs = append(durationsMs, time.Since(startTime).Milliseconds())
			after, readError := c.readCommandBytes()
			err = errors.Join(err, runError, readError)
			if err != nil {
				return fmt.Errorf("cpstore %q: %w", arguments, err)
			}
			receivedBytes = append(receivedBytes, after-before)
		}
		result[arguments[0]] = figures{
			"first_bytes": receivedBytes[0], "repeated_bytes": slices.Max(receivedBytes[1:]),
			"first_ms": durationsMs[0], "repeated_ms": slices.Max(durationsMs[1:]),
		}
	}
	return nil
}

func (c *cluster) restartAllServers(ctx context.Context, result figures) error {
	c.stopServers(c.inventory.Servers, (*supervisor.Process).Kill)
	startTime := time.Now()
	err := c.startServers(ctx, c.inventory.Servers)
	result["started_seconds"] = measureSecondsSince(startTime)
	err = cmp.Or(err, c.waitForReadiness(ctx, c.inventory.Servers))
	result["ready_seconds"] = measureSecondsSince(startTime)
	var profiling sync.WaitGroup
	defer profiling.Wait()
	profiling.Go(func() { c.saveProfiles(ctx, "cold-start") })
	err = cmp.Or(err, c.waitForHealth(ctx))
	result["healthy_seconds"] = measureSecondsSince(startTime)
	return err
}

// restartEachRack restarts every server gracefully, in batches within one rack.
func (c *cluster) restartEachRack(ctx context.Context, result figures) error {
	startTime := time.Now()
	for rackIndex := range c.rackCount {
		for batch := range slices.Chunk(c.listRack(rackIndex), c.restartBatchSize) {
			c.stopServers(batch, (*supervisor.Process).Stop)
			err := cmp.Or(c.startServers(ctx, batch), c.waitForReadiness(ctx, batch))
			if err != nil {
				return err
			}
		}
	}
	result["ready_seconds"] = measureSecondsSince(startTime)
	return c.waitForHealth(ctx)
}

// killRack has a rack, with its metadata servers, down for one steady period.
func (c *cluster) killRack(ctx context.Context, result figures) error {
	servers := c.listRack(c.rackCount / 2)
	result["server_count"] = len(servers)
	c.stopServers(servers, (*supervisor.Process).Kill)
	return cmp.Or(c.runSteadyPeriod(ctx, result), c.startServers(ctx, servers), c.waitForHealth(ctx))
}

// measureAbortedSpace kills a writer, and waits until the disks hold only the fragments of the load's objects.
func (c *cluster) measureAbortedSpace(ctx context.Context, result figures) error {
	put := c.newCommand(ctx, "put", "-", bucketName+"/aborted", "--trust-eof")
	input, err := put.StdinPipe()
	if err == nil {
		err = put.Start()
	}
	if err != nil {
		return err
	}
	_, err = io.Copy(input, payload.NewValue("aborted", abortedBytes).NewReader())
	_ = put.Process.Kill()
	_ = put.Wait() // It reports the signal.
	if err != nil {
		return err
	}
	startTime := time.Now()
	result["tmpfs_mib_at_abort"] = c.measureFileBytes() >> 20
	settings := c.inventory.Settings.ToProto()
	stripeWidth := erasure.ChooseDataFragmentCount(c.objectBytes, settings) + int(settings.ParityFragmentCount)
	// The promise is three times stage_timeout.
	err = waitUntil(ctx, 3*c.timers, func() error {
		status, err := c.getStatus(ctx)
		return cmp.Or(async.Sleep(ctx, c.timers/30), err, checkReclamation(&status, uint64(c.keyCount*stripeWidth)))
	})
	result["returned_seconds"] = measureSecondsSince(startTime)
	return err
}

func checkReclamation(status *admin.Status, expectedCount uint64) error {
	var fragmentCount uint64
	for _, node := range status.Nodes {
		for _, disk := range node.Disks {
			fragmentCount += disk.FragmentCount
		}
	}
	if (fragmentCount != expectedCount) || (status.Reclamation.UnreclaimedBytes > 0) {
		return fmt.Errorf("the disks have %d fragments and %d unreclaimed bytes, expected %d and 0",
			fragmentCount, status.Reclamation.UnreclaimedBytes, expectedCount)
	}
	return nil
}
