package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
)

// generator is one process's part of a run.
type generator struct {
	Options
	ctx context.Context
	// control has the configured credentials. It manages the bucket and carries the generators' messages.
	control store
	// stores holds the clients of the workload, and cumulativeWeights their shares of its operations.
	stores                                  []store
	cumulativeWeights                       []float64
	pollerStores, watcherStores, bulkStores []store
	// accessKeys has an element for each client, which is the zero value without HasKeyPerClient.
	accessKeys []admin.Key
	// origin anchors the monotonic clock to the wall clock.
	origin     time.Time
	roundCount int
	// reclamationDelay is the time from the start of the load until the store reclaims space.
	reclamationDelay time.Duration
	stages           stageCollector

	// mutex guards workers and the counts and examples in report.
	mutex   sync.Mutex
	workers []*worker
	report  *Report
}

func newGenerator(ctx context.Context, options Options) *generator {
	return &generator{Options: options, ctx: ctx, origin: time.Now(), report: newReport()}
}

// Run performs a benchmark. The first generator returns the merged result of all, and the others return nil.
func Run(ctx context.Context, options Options) (*Result, error) {
	completeErr := options.Complete()
	if completeErr != nil {
		return nil, completeErr
	}
	g := newGenerator(ctx, options)
	var err error
	g.control, err = g.newStore(0)
	if err != nil {
		return nil, err
	}
	defer g.control.close()
	err = g.openBucket()
	if err != nil {
		return nil, fmt.Errorf("create bucket %s: %w", g.Bucket, err)
	}
	defer g.closeClients()
	err = g.openClients()
	if err != nil {
		return nil, err
	}
	g.reclamationDelay, err = g.queryReclamationDelay()
	if err != nil {
		return nil, err
	}
	if g.SelectsWarmup {
		g.Warmup = selectWarmup(g.Duration, g.reclamationDelay)
	}
	err = getWorkloads()[g.Workload].run(g)
	if err != nil {
		return nil, err
	}
	g.announcePhase("checking the history")
	err = errors.Join(g.resolveWrites(), g.checkHistory(), ctx.Err())
	if err != nil {
		return nil, err
	}
	g.report.Stages = g.stages.mergeShards()
	reports, err := sendToFirst(g, g.report)
	if err != nil {
		return nil, err
	}
	if !g.KeepsObjects {
		g.announcePhase("deleting the objects")
		err := g.deleteObjects()
		if err != nil {
			g.announcePhase(fmt.Sprintf("leaving bucket %s: %v", g.Bucket, err))
		}
	}
	if g.GeneratorIndex > 0 {
		return nil, nil
	}
	return Summarize(g.Options, reports), nil
}

func (g *generator) announcePhase(name string) {
	if g.OnPhase != nil {
		g.OnPhase(name)
	}
}

// getTime returns Unix nanoseconds that never step.
func (g *generator) getTime() int64 { return g.origin.UnixNano() + int64(time.Since(g.origin)) }

// checkHistory sends the zones of each key to one generator, which checks them.
func (g *generator) checkHistory() error {
	partitions := make([][]zone, g.GeneratorCount)
	for _, recorded := range g.workers {
		for _, next := range mergeZones(recorded.zones) {
			index := next.KeyHash % uint64(g.GeneratorCount)
			partitions[index] = append(partitions[index], next)
		}
		recorded.zones = nil
	}
	received, err := exchangePartitions(g, partitions)
	if err != nil {
		return err
	}
	var zones []zone
	for _, partition := range received {
		zones = append(zones, partition...)
	}
	checkHistory(zones, g.reportViolation)
	return nil
}

const maxExampleCount = 5

// reportViolation records a broken promise.
func (g *generator) reportViolation(err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.report.ViolationCount++
	if g.report.ViolationCount <= maxExampleCount {
		g.report.Violations = append(g.report.Violations, err.Error())
	}
}

// addCount adds to a named counter of the result.
func (g *generator) addCount(name string, count int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.report.Counts[name] += count
}
