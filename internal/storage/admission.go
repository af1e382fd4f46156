package storage

import (
	"context"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// admission bounds how many requests of one kind run, and how many wait.
type admission struct {
	description string
	slots       chan struct{}
	maxCount    int64
	count       atomic.Int64
}

func newAdmission(description string, maxActiveCount, maxQueuedCount int) *admission {
	return &admission{description: description, slots: make(chan struct{}, maxActiveCount), maxCount: int64(maxActiveCount + maxQueuedCount)}
}

// reserve does not block. After a success, the caller must call run.
func (a *admission) reserve() error {
	if a.count.Add(1) > a.maxCount {
		a.count.Add(-1)
		return protocol.Errorf(protocol.Code_OVERLOADED, "%s are at their limit of %d", a.description, a.maxCount)
	}
	return nil
}

// run waits for a slot, runs action and ends the reservation.
func (a *admission) run(ctx context.Context, action func() error) error {
	defer a.count.Add(-1)
	select {
	case a.slots <- struct{}{}:
		defer func() { <-a.slots }()
		return action()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// reserveAndRun is for callers that may block.
func (a *admission) reserveAndRun(ctx context.Context, action func() error) error {
	if err := a.reserve(); err != nil {
		return err
	}
	return a.run(ctx, action)
}
