package objectio

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// runProgressStep is RunStep for requests whose servers report their progress, which call passes to timeout.
// timeout is nil if the step has a deadline instead.
func (c *Client) runProgressStep(
	ctx context.Context, undecided error, call func(ctx context.Context, timeout *progressTimeout) error,
) error {
	_, hasDeadline := ctx.Deadline()
	// A server of v0.5.0 reports no progress, and needs the deadline to skip an abandoned request.
	hasReports := c.GetSettings().GetEffectiveRevision() >= protocol.Revision5
	if hasDeadline || !hasReports || c.isClosed.Load() || (ctx.Err() != nil) {
		return c.RunStep(ctx, undecided, func(ctx context.Context) error { return call(ctx, nil) })
	}
	timeout := newProgressTimeout(ctx, c.timeout)
	defer timeout.stopTimer()
	return ConvertError(timeout, call(timeout, timeout), undecided)
}

// runLogStep runs a proposal or a single lookup, which may wait for its shard's log. In an operation without a queue
// bound, such as a command on a run, it is runProgressStep. Otherwise it is RunStep, and onProgress is nil.
func (c *Client) runLogStep(
	ctx context.Context, undecided error, call func(ctx context.Context, onProgress func()) error,
) error {
	if admission.HasQueueBound(ctx) || routing.HasProposalDeadlines(ctx) {
		return c.RunStep(ctx, undecided, func(ctx context.Context) error { return call(ctx, nil) })
	}
	return c.runProgressStep(ctx, undecided, func(ctx context.Context, timeout *progressTimeout) error {
		return call(ctx, func() {
			timeout.restartTimer()
			c.limiter.RecordProgress(ctx)
		})
	})
}

// progressTimeout is a context without a deadline that ends with context.DeadlineExceeded after a period without
// progress. Its unexported methods, except stopTimer, may be called on nil and then have no effect.
type progressTimeout struct {
	context.Context
	cancel context.CancelCauseFunc
	period time.Duration

	mutex sync.Mutex
	timer *time.Timer
	// failureTime is that of the first recordFailure since the latest answer, or zero.
	failureTime time.Time
}

func newProgressTimeout(parent context.Context, period time.Duration) *progressTimeout {
	p := &progressTimeout{period: period}
	p.Context, p.cancel = context.WithCancelCause(parent)
	p.timer = time.AfterFunc(period, func() { p.cancel(context.DeadlineExceeded) })
	return p
}

func (p *progressTimeout) Err() error {
	err := p.Context.Err()
	if (err != nil) && p.hasExpired() {
		return context.DeadlineExceeded
	}
	return err
}

func (p *progressTimeout) hasExpired() bool {
	return (p != nil) && errors.Is(context.Cause(p.Context), context.DeadlineExceeded)
}

func (p *progressTimeout) stopTimer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cancel(nil)
	p.timer.Stop()
}

func (p *progressTimeout) restartTimer() {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.Context.Err() == nil {
		p.timer.Reset(p.period)
	}
}

// recordAnswer notes that a part of the step is complete.
func (p *progressTimeout) recordAnswer() {
	if p == nil {
		return
	}
	p.restartTimer()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.failureTime = time.Time{}
}

// recordFailure notes a request that has failed in its turn, after progress reports. Two such failures a period apart
// end the context, since the repeated requests of many clients could keep their queue long for ever.
func (p *progressTimeout) recordFailure() {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failureTime.IsZero() {
		p.failureTime = time.Now()
	} else if time.Since(p.failureTime) >= p.period {
		p.cancel(context.DeadlineExceeded)
	}
}
