package stripeio

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/base/tracing"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// call is one request for one fragment.
type call struct {
	fragmentIndex  int
	diskID, nodeID uint32
	fragmentID     protocol.FragmentID
	startedAt      time.Time
	pending        *rpc.Pending
	// isInFlight holds until wait has returned the call.
	isInFlight bool
	isHedged   bool
	// cacheNode, unless nil, receives the read in place of the disk's server.
	cacheNode *protocol.Node
	// allowsRedirect holds for at most one read of each fragment, so redirects cannot loop.
	allowsRedirect bool
	hasAlternative bool

	// Valid once wait has returned the call.
	response protocol.ReadFragmentResponse
	payload  *buffer.Buffer
	err      error
	latency  time.Duration
}

func (c *call) isSuccessful() bool {
	return !c.isInFlight && c.err == nil && !c.response.IsRedirect && c.response.QueueLength == 0
}

// batch runs the calls of one operation without a goroutine each, and wakes its
// owner once for all of them. Only the owner uses its methods.
type batch struct {
	pool      *rpc.Pool
	tracker   *tracker
	startedAt time.Time
	// deadline, unless zero, lets servers drop the requests that are still queued then.
	deadline time.Time
	// requestBytes is the payload size of each call.
	requestBytes int
	delays       hedgeDelays
	calls        []*call
	wake         chan struct{}
	timer        *time.Timer
	// callLog is nil unless the operation is traced.
	callLog *tracing.CallLog

	mutex     sync.Mutex
	completed []*call
	// awaitedCount is the length of completed at which the owner wakes; 0 while it is not waiting.
	awaitedCount int
	hasFailure   bool
	isClosed     bool
}

func (b *batch) initialize(pool *rpc.Pool, tracker *tracker, callCount, requestBytes int) {
	b.pool, b.tracker, b.startedAt = pool, tracker, time.Now()
	b.requestBytes = requestBytes
	b.delays = tracker.getDelays(requestBytes)
	b.calls, b.completed = make([]*call, 0, callCount), make([]*call, 0, callCount)
	b.wake = make(chan struct{}, 1)
}

// start sends request to started.cacheNode, or else to the server that holds started.diskID.
func (b *batch) start(view *clustermap.View, started *call, request rpc.Request) {
	started.startedAt, started.isInFlight = time.Now(), true
	b.calls = append(b.calls, started)
	node := cmp.Or(started.cacheNode, view.NodeByDisk(started.diskID))
	if node == nil {
		b.complete(started, nil, protocol.Errorf(protocol.Code_STALE_MAP, "the disk is not in the cluster map at epoch %d", view.Epoch()))
		return
	}
	started.nodeID = node.Id
	request.Deadline = b.deadline
	request.CallLog = b.callLog
	started.pending = b.pool.Start(node.Address, request, func(payload *buffer.Buffer, err error) { b.complete(started, payload, err) })
}

func (b *batch) complete(completed *call, payload *buffer.Buffer, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed {
		payload.Release()
		return
	}
	completed.payload, completed.err, completed.latency = payload, err, time.Since(completed.startedAt)
	b.completed = append(b.completed, completed)
	b.hasFailure = b.hasFailure || err != nil || completed.response.QueueLength > 0
	if b.awaitedCount > 0 && (b.hasFailure || len(b.completed) >= b.awaitedCount) {
		b.awaitedCount = 0
		async.Notify(b.wake)
	}
}

// wait returns the calls that completed since the previous wait, once there are
// callCount of them or one has failed, or after maxDelay, or when ctx ends.
func (b *batch) wait(ctx context.Context, callCount int, maxDelay time.Duration) []*call {
	b.mutex.Lock()
	if !b.hasFailure && len(b.completed) < callCount {
		b.awaitedCount = callCount
		b.mutex.Unlock()
		if b.timer == nil {
			b.timer = time.NewTimer(maxDelay)
		} else {
			b.timer.Reset(maxDelay)
		}
		select {
		case <-b.wake:
		case <-b.timer.C:
			b.delays = b.tracker.getDelays(b.requestBytes)
		case <-ctx.Done():
		}
		b.mutex.Lock()
	}
	completed := b.completed
	b.completed = completed[len(completed):]
	b.awaitedCount = 0
	b.hasFailure = false
	b.mutex.Unlock()
	for _, call := range completed {
		call.isInFlight = false
	}
	return completed
}

// assessCall reports whether a call is a candidate for a hedge, and whether its disk has failed or is down.
func (b *batch) assessCall(transfer *Transfer, view *clustermap.View, assessed *call) (isSlow, isUnhealthy bool) {
	age := time.Since(assessed.startedAt)
	if !assessed.isInFlight || assessed.isHedged || age < b.tracker.minHedgeDelay {
		return false, false
	}
	health := transfer.getHealth(view, b.tracker, assessed.diskID)
	isUnhealthy = health >= suspect && age >= b.delays.unhealthy && b.mayExceedBudget(assessed)
	return age >= b.delays.budgeted || (health == down && age >= b.delays.unhealthy), isUnhealthy
}

func (b *batch) isOverdue(straggler *call) bool {
	return time.Since(straggler.startedAt) >= b.delays.overdue && b.mayExceedBudget(straggler)
}

// mayExceedBudget reports whether another server has answered since straggler started, or the silence is too long.
// That answer must not be recent: when a stall of this client ends, all answers arrive together.
func (b *batch) mayExceedBudget(straggler *call) bool {
	hasAgedAnswer := func(other *call) bool {
		return other.isSuccessful() && (time.Since(other.startedAt)-other.latency >= b.tracker.minHedgeDelay)
	}
	return slices.ContainsFunc(b.calls, hasAgedAnswer) || b.tracker.hasSucceededSince(straggler.startedAt) ||
		time.Since(straggler.startedAt) >= maxSilenceDuration
}

// getCheckDelay returns the time until the next call reaches the budgeted hedge delay, within bounds.
func (b *batch) getCheckDelay() time.Duration {
	delay := min(b.delays.budgeted, maxCheckInterval)
	now := time.Now()
	for _, call := range b.calls {
		remaining := b.delays.budgeted - now.Sub(call.startedAt)
		if call.isInFlight && !call.isHedged && remaining > 0 {
			delay = min(delay, remaining)
		}
	}
	return delay
}

// checkDeadline returns an error once ctx has ended or, if it has no deadline, timeout has passed.
func (b *batch) checkDeadline(ctx context.Context, timeout time.Duration) error {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline && time.Since(b.startedAt) >= timeout {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "timed out after %s", timeout)
	}
	return context.Cause(ctx)
}

// recordSuccess reports the calls of a finished operation to the tracker.
func (b *batch) recordSuccess() { b.tracker.recordSuccess(b.requestBytes, b.calls) }

// close cancels the calls in flight. Afterwards their request payloads may be reused.
func (b *batch) close() {
	b.mutex.Lock()
	b.isClosed = true
	unclaimed := b.completed
	b.mutex.Unlock()
	for _, call := range unclaimed {
		call.payload.Release()
	}
	for _, call := range b.calls {
		if call.isInFlight && call.pending != nil {
			call.pending.Cancel()
		}
	}
	if b.timer != nil {
		b.timer.Stop()
	}
}
