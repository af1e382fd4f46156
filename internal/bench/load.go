package bench

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/async"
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
			for index := int(nextIndex.Add(1) - 1); index < count && ctx.Err() == nil; index = int(nextIndex.Add(1) - 1) {
				if err := task(current, index); err != nil {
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
	concurrency := max(1, g.getShare(int(min(setupConcurrency*int64(g.GeneratorCount), 4*setupConcurrency, setupBytes/size))))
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
	if err := async.Sleep(g.ctx, time.Duration(start-g.getTime())); err != nil {
		return err
	}
	g.announcePhase("measuring")
	measuredStart := start + int64(warmup)
	end := measuredStart + int64(duration)

	startUsage := make(chan cpuUsage, 1)
	timer := time.AfterFunc(time.Duration(measuredStart-g.getTime()), func() { startUsage <- readCPUUsage() })
	if g.Rate > 0 {
		g.runOpenLoop(start, measuredStart, end, run)
	} else {
		g.runClosedLoop(end, run)
	}
	if !timer.Stop() {
		g.report.addPhase(g.takeSamples(), measuredStart, g.getTime(), readCPUUsage().subtract(<-startUsage))
	}
	return g.ctx.Err()
}

func (g *generator) takeSamples() [][]sample {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var samples [][]sample
	for _, recorded := range g.workers {
		samples, recorded.samples = append(samples, recorded.samples), nil
	}
	return samples
}

func (g *generator) runClosedLoop(end int64, run operation) {
	var group sync.WaitGroup
	for range g.getShare(g.Concurrency) {
		group.Go(func() {
			current := g.newWorker()
			for hasMore := true; hasMore && g.ctx.Err() == nil; {
				current.intendedStart = g.getTime()
				hasMore = current.intendedStart < end && run(current)
			}
		})
	}
	group.Wait()
}

// runOpenLoop starts operations at Poisson arrival times. When the concurrency
// limit delays one, the delay counts toward its latency. The warmup opens the
// connections, so its backlog is not carried into the measurement.
func (g *generator) runOpenLoop(start, measuredStart, end int64, run operation) {
	var group sync.WaitGroup
	var isExhausted atomic.Bool
	arrivals := make(chan int64)
	startWorker := func(firstArrival int64) {
		current := g.newWorker()
		for arrival, isOpen := firstArrival, true; isOpen; arrival, isOpen = <-arrivals {
			if current.intendedStart = arrival; !run(current) {
				isExhausted.Store(true)
			}
		}
	}
	meanGap := float64(time.Second) * float64(g.GeneratorCount) / g.Rate
	unstartedCount := g.getShare(g.Concurrency)
	for offset := 0.0; start+int64(offset) < end && !isExhausted.Load() && g.ctx.Err() == nil; offset += rand.ExpFloat64() * meanGap {
		arrival, now := start+int64(offset), g.getTime()
		if now > end+int64(time.Second) {
			g.addCount("unsent_count", int64(float64(end-arrival)/meanGap))
			break
		}
		if arrival < measuredStart && now >= measuredStart {
			offset, arrival = float64(measuredStart-start), measuredStart
		}
		time.Sleep(time.Duration(arrival - now))
		select {
		case arrivals <- arrival:
			continue
		default:
		}
		if unstartedCount == 0 {
			arrivals <- arrival
			continue
		}
		unstartedCount--
		group.Go(func() { startWorker(arrival) })
	}
	close(arrivals)
	group.Wait()
}
