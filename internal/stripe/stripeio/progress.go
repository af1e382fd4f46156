package stripeio

// A saturated cluster or a slow link must delay a job, not fail it. So the timeout of a job's operation counts from the
// latest sign that it waits in a queue: a refusal with OVERLOADED, a late answer to a request of about its own age, or
// bytes that a slow link transfers for it. The last also holds for the large fragments of a single object.

import (
	"cmp"
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// minQueuedLatency is the latency from which an answer shows a queue. Prompt answers do not explain a late request.
	minQueuedLatency = time.Second
	// An operation ends after maxTimeoutCount timeouts without a transfer, since the queue of a hung disk stays full.
	maxTimeoutCount = 10
	// minProgressBytes spares small puts and gets one allocation for each fragment.
	minProgressBytes = 64 << 10
)

// queuedAnswer is the immutable record of a successful request with at least minQueuedLatency.
type queuedAnswer struct{ startTime, endTime time.Time }

func (b *batch) recordAnswer(startTime time.Time, latency time.Duration) {
	if latency >= minQueuedLatency {
		b.lastQueuedAnswer.Store(&queuedAnswer{startTime: startTime, endTime: startTime.Add(latency)})
	}
}

// recordLinkProgress may be called on any goroutine.
func (b *batch) recordLinkProgress() { b.transferTime.Store(new(time.Now())) }

// recordOverload follows a refusal with OVERLOADED.
func (b *batch) recordOverload() {
	if b.isPartOfJob {
		b.progressTime = time.Now()
	}
}

// checkDeadline returns an error once ctx has ended or, if it has no deadline, timeout has passed since progressTime.
func (b *batch) checkDeadline(ctx context.Context, timeout time.Duration) error {
	_, hasDeadline := ctx.Deadline()
	if hasDeadline {
		return context.Cause(ctx)
	}
	answer := b.lastQueuedAnswer.Load()
	isProgress := b.isPartOfJob && (answer != nil) && (answer.startTime.Sub(b.startedAt) < timeout)
	if isProgress && answer.endTime.After(b.progressTime) {
		b.progressTime = answer.endTime
	}
	transferTime := *cmp.Or(b.transferTime.Load(), &b.startedAt)
	if transferTime.After(b.progressTime) {
		b.progressTime = transferTime
	}
	if time.Since(b.progressTime) >= timeout {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "timed out after %s", timeout)
	}
	if time.Since(transferTime)/maxTimeoutCount >= timeout {
		return protocol.Errorf(
			protocol.Code_UNAVAILABLE, "timed out after %s at overloaded servers", maxTimeoutCount*timeout,
		)
	}
	if !b.deadline.IsZero() {
		b.deadline = b.progressTime.Add(timeout)
	}
	return context.Cause(ctx)
}
