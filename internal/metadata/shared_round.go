package metadata

import (
	"context"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

// sharedRounds runs one round of requests at a time, on behalf of all callers that arrived before it began.
type sharedRounds struct {
	// run performs a round, and returns the least interval from its end to the start of the next.
	run func() (time.Duration, error)
	// requested holds a signal while next has callers.
	requested chan struct{}

	mutex sync.Mutex
	next  *sharedRound
}

type sharedRound struct {
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// newSharedRounds returns rounds that begin once the caller runs runRounds.
func newSharedRounds(run func() (time.Duration, error)) *sharedRounds {
	return &sharedRounds{run: run, requested: make(chan struct{}, 1)}
}

// waitForRound returns the result of a round that begins after the call. ctx must end when the server stops.
func (r *sharedRounds) waitForRound(ctx context.Context) error {
	r.mutex.Lock()
	if r.next == nil {
		r.next = &sharedRound{done: make(chan struct{})}
		async.Notify(r.requested)
	}
	round := r.next
	r.mutex.Unlock()
	select {
	case <-round.done:
		return round.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *sharedRounds) runRounds(ctx context.Context) {
	for interval := time.Duration(0); async.Sleep(ctx, interval) == nil; {
		select {
		case <-r.requested:
		case <-ctx.Done():
			return
		}
		r.mutex.Lock()
		round := r.next
		r.next = nil
		r.mutex.Unlock()
		interval, round.err = r.run()
		close(round.done)
	}
}
