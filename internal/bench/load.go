package bench

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// setupConcurrency and setupBytes bound the unmeasured phases.
	setupConcurrency = 256
	setupBytes       = 512 << 20
)

// operation performs and records one operation. It returns false if the workload has no more.
type operation func(*worker) bool

// forEach calls task for each index below count, and stops at the first error.
func (g *generator) forEach(count, concurrency int, task func(w *worker, index int) error) error {
	var nextIndex atomic.Int64
	group, ctx := errgroup.WithContext(g.ctx)
	for range min(count, concurrency) {
		group.Go(func() error {
			current := g.newWorker()
			for index := int(nextIndex.Add(1) - 1); index < count &&
				ctx.Err() == nil; index = int(nextIndex.Add(1) - 1) {
				err := task(current, index)
				if err != nil {
					return err
				}
			}
			return g.ctx.Err()
		})
	}
	return group.Wait()
}

// forEachOwnKey calls task for this generator's share of the indexes of keyCount objects of about size bytes.
func (g *generator) forEachOwnKey(keyCount int, size int64, task func(w *worker, keyIndex int) error) error {
	concurrency := max(
		1, g.getShare(int(min(setupConcurrency*int64(g.GeneratorCount), 4*setupConcurrency, setupBytes/size))),
	)
	return g.forEach(g.getShare(keyCount), concurrency, func(w *worker, index int) error {
		return task(w, index*g.GeneratorCount+g.GeneratorIndex)
	})
}

// measure runs one phase of load in all generators, from a common start time.
func (g *generator) measure(warmup, duration time.Duration, run operation) error {
	start, err := g.negotiateStartTime()
	if err != nil {
		return err
	}
	return g.measureFrom(start, warmup, duration, run)
}

// measureFrom is runPhase, with a warning if the phase is too short for a steady state.
func (g *generator) measureFrom(start int64, warmup, duration time.Duration, run operation) error {
	g.checkSteadyState(warmup, duration)
	return g.runPhase(start, warmup, duration, run)
}

// runPhase runs the load from start, in Unix nanoseconds, and adds the part after the warmup to the report.
func (g *generator) runPhase(start int64, warmup, duration time.Duration, run operation) error {
	g.sleepUntil(start)
	g.announcePhase("measuring")
	measured := phase{Start: start + int64(warmup)}
	g.stages.windowStart.Store(measured.Start)
	end := measured.Start + int64(duration)

	getStartUsage := sync.OnceValue(readCPUUsage)
	timer := time.AfterFunc(time.Duration(measured.Start-g.getTime()), func() { getStartUsage() })
	defer timer.Stop()
	background := g.startBackgroundLoad()
	closeWindow := func() {
		background.cancel()
		startUsage := getStartUsage()
		measured.CPU = readCPUUsage().subtract(startUsage)
		measured.End = max(g.getTime(), measured.Start)
	}
	var workers []*worker
	if g.isOpenLoop() {
		workers = g.runOpenLoop(start, warmup, g.getSchedule(duration), run, func(isExhausted bool) {
			closeWindow()
			if !isExhausted {
				measured.End = end
			}
		})
	} else {
		workers = g.runClosedLoop(end, run)
		closeWindow()
	}
	measured.allocateIntervals()
	background.group.Wait()
	for _, recorded := range background.workers {
		measured.addSamples(recorded.samples)
		recorded.samples = nil
	}
	for _, recorded := range workers {
		operationCount := measured.addSamples(recorded.samples)
		recorded.samples = nil
		if !g.isOpenLoop() {
			measured.CountsByWorker = append(measured.CountsByWorker, operationCount)
		}
	}
	g.report.Phases = append(g.report.Phases, measured)
	return g.ctx.Err()
}

// sleepUntil returns at deadline, in Unix nanoseconds, or soon after the run is cancelled. It allocates no timer.
func (g *generator) sleepUntil(deadline int64) {
	const cancellationPollInterval = 100 * time.Millisecond
	for g.ctx.Err() == nil {
		remaining := time.Duration(deadline - g.getTime())
		if remaining <= 0 {
			return
		}
		time.Sleep(min(remaining, cancellationPollInterval))
	}
}

// runClosedLoop returns the workers that hold the samples. Each keeps one client, as a user's program would.
func (g *generator) runClosedLoop(end int64, run operation) []*worker {
	var group sync.WaitGroup
	workers := make([]*worker, g.getShare(g.Concurrency))
	for index := range workers {
		current := g.newWorker()
		workers[index] = current
		if (len(g.stores) > 0) && (len(g.stores) <= len(workers)) && (g.ClientSkew == 0) {
			current.ownStore = g.stores[index%len(g.stores)]
		}
		group.Go(func() {
			for hasMore := true; hasMore && g.ctx.Err() == nil; {
				current.intendedStart = g.getTime()
				hasMore = current.intendedStart < end && run(current)
			}
		})
	}
	group.Wait()
	return workers
}
