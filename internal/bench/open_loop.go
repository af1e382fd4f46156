package bench

import (
	"sync"
	"sync/atomic"
	"time"
)

// openLoop starts operations at their arrival times, whether or not earlier ones have ended. It has no queue, so
// an overload reaches the servers. An arrival beyond the concurrency limit fails with errUnsent.
type openLoop struct {
	*generator
	run operation
	// arrivals is unbuffered, so a send succeeds only if a worker is idle.
	arrivals       chan int64
	startedWorkers []*worker
	group          sync.WaitGroup
	isExhausted    atomic.Bool
}

// runOpenLoop follows the schedule, and calls onWindowEnd before it waits for the operations in flight.
// The window of an exhausted workload ends with its last operation. It returns the workers that hold the samples.
func (g *generator) runOpenLoop(start int64, warmup time.Duration, schedule Schedule, run operation,
	onWindowEnd func(isExhausted bool),
) []*worker {
	loop := &openLoop{generator: g, run: run, arrivals: make(chan int64)}
	dispatcher := g.newWorker()
	for offset := range schedule.generateArrivals(warmup, g.GeneratorCount) {
		arrival := start + int64(offset)
		g.sleepUntil(arrival)
		if loop.isExhausted.Load() || (g.ctx.Err() != nil) {
			break
		}
		isSent := loop.dispatchArrival(arrival)
		if !isSent {
			dispatcher.intendedStart = arrival
			dispatcher.record(kindSend, 0, errUnsent)
		}
	}
	close(loop.arrivals)
	isExhausted := loop.isExhausted.Load()
	if isExhausted {
		loop.group.Wait()
	} else {
		g.sleepUntil(start + int64(warmup+schedule.getDuration()))
	}
	onWindowEnd(isExhausted)
	loop.group.Wait()
	return append(loop.startedWorkers, dispatcher)
}

// dispatchArrival passes arrival to an idle or a new worker. It returns false at the concurrency limit.
func (l *openLoop) dispatchArrival(arrival int64) bool {
	select {
	case l.arrivals <- arrival:
		return true
	default:
	}
	if len(l.startedWorkers) == l.getShare(l.Concurrency) {
		return false
	}
	started := l.newWorker()
	l.startedWorkers = append(l.startedWorkers, started)
	l.group.Go(func() {
		l.runOperation(started, arrival)
		for next := range l.arrivals {
			l.runOperation(started, next)
		}
	})
	return true
}

func (l *openLoop) runOperation(w *worker, arrival int64) {
	w.samples = append(w.samples, sample{kind: kindSend, start: arrival, end: l.getTime()})
	w.intendedStart = arrival
	hasMore := l.run(w)
	if !hasMore {
		l.isExhausted.Store(true)
	}
}
