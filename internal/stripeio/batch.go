package stripeio

import (
	"context"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/async"
	"github.com/curlew-genomics/cpstore/internal/buffer"
	"github.com/curlew-genomics/cpstore/internal/clustermap"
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

	// Valid once wait has returned the call.
	response protocol.ReadFragmentResponse
	payload  *buffer.Buffer
	err      error
	latency  time.Duration
}

// batch runs the calls of one operation without a goroutine each, and wakes its
// owner once for all of them. Only the owner uses its methods.
type batch struct {
	pool      *rpc.Pool
	tracker   *tracker
	startedAt time.Time
	// requestBytes is the payload size of each call, and hedgeDelay the age at which it counts as slow.
	requestBytes int
	hedgeDelay   time.Duration
	calls        []*call
	wake         chan struct{}
	timer        *time.Timer

	mutex     sync.Mutex
	completed []*call
	// awaitedCount is the length of completed at which the owner wakes; 0 while it is not waiting.
	awaitedCount int
	hasFailure   bool
	isClosed     bool
}

func (b *batch) initialize(pool *rpc.Pool, tracker *tracker, callCount, requestBytes int) {
	b.pool, b.tracker, b.startedAt = pool, tracker, time.Now()
	b.requestBytes, b.hedgeDelay = requestBytes, tracker.getHedgeDelay(requestBytes)
	b.calls, b.completed = make([]*call, 0, callCount), make([]*call, 0, callCount)
	b.wake = make(chan struct{}, 1)
}

// start sends request to the server that holds started.diskID.
func (b *batch) start(view *clustermap.View, started *call, request rpc.Request) {
	started.startedAt, started.isInFlight = time.Now(), true
	b.calls = append(b.calls, started)
	node := view.NodeByDisk(started.diskID)
	if node == nil {
		b.complete(started, nil, protocol.Errorf(protocol.Code_STALE_MAP, "the disk is not in the cluster map at epoch %d", view.Epoch()))
		return
	}
	started.nodeID = node.Id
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
	b.hasFailure = b.hasFailure || err != nil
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
		case <-ctx.Done():
		}
		b.mutex.Lock()
	}
	completed := b.completed
	b.completed, b.awaitedCount, b.hasFailure = nil, 0, false
	b.mutex.Unlock()
	for _, call := range completed {
		call.isInFlight = false
	}
	return completed
}

// assessCall reports whether a call is a candidate for a hedge, and whether its disk is known to be slow or down.
func (b *batch) assessCall(transfer *Transfer, view *clustermap.View, assessed *call) (isSlow, isUnhealthy bool) {
	age := time.Since(assessed.startedAt)
	if !assessed.isInFlight || assessed.isHedged || age < b.tracker.minHedgeDelay {
		return false, false
	}
	health := transfer.getHealth(view, b.tracker, assessed.diskID)
	return age >= b.hedgeDelay || health == down, health != healthy
}

func (b *batch) isOverdue(slow *call) bool {
	return time.Since(slow.startedAt) >= max(minOverdueDelay, overdueFactor*b.hedgeDelay)
}

// checkDeadline returns an error once ctx has ended or, if it has no deadline, timeout has passed.
func (b *batch) checkDeadline(ctx context.Context, timeout time.Duration) error {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline && time.Since(b.startedAt) >= timeout {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "timed out after %s", timeout)
	}
	return context.Cause(ctx)
}

// recordSuccess reports the latency of a finished operation, and the servers that lost against a hedge by a wide margin.
func (b *batch) recordSuccess() {
	var maxLatency time.Duration
	for _, call := range b.calls {
		if !call.isInFlight && call.err == nil {
			maxLatency = max(maxLatency, call.latency)
			if call.latency < b.hedgeDelay {
				b.tracker.clearSuspect(call.nodeID, call.diskID)
			}
		}
	}
	for _, call := range b.calls {
		if call.isInFlight && call.isHedged && time.Since(call.startedAt) > outlierFactor*maxLatency {
			b.tracker.addSuspect(suspectKey{nodeID: call.nodeID})
		}
	}
	b.tracker.recordSuccess(b.requestBytes, len(b.calls), maxLatency)
}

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
