package stripeio

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/base/tracing"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// Bounds of the interval at which a waiting operation checks its calls and its timeout.
const (
	maxFirstCheckInterval = 100 * time.Millisecond
	maxCheckInterval      = 500 * time.Millisecond
)

// A call that opens a connection is hedged later, by connectDelayFactor times the duration of the pool's last
// handshake. Otherwise a client that is short of processor time would answer slow handshakes with more of them.
const (
	connectDelayFactor  = 3
	maxConnectAllowance = 300 * time.Millisecond
)

// call is one request for one fragment.
type call struct {
	fragmentIndex int
	diskID        protocol.DiskID
	nodeID        protocol.NodeID
	zone          string
	fragmentID    protocol.FragmentID
	startedAt     time.Time
	pending       *rpc.Pending
	// connectAllowance is added to the hedge delay.
	connectAllowance time.Duration
	// isInFlight holds until wait has returned the call.
	isInFlight bool
	// hedgeCost is the number of requests that were sent to hedge this one.
	hedgeCost int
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

func (c *call) isHedged() bool { return c.hedgeCost > 0 }

func (c *call) isSuccessful() bool {
	return !c.isInFlight && c.err == nil && !c.response.IsRedirect && c.response.QueueLength == 0
}

// hasServerFailed reports whether the call has an error that later requests to its server may get too.
func (c *call) hasServerFailed() bool {
	if c.isInFlight || (c.err == nil) || errors.Is(c.err, rpc.ErrLocalResource) {
		return false
	}
	switch protocol.GetCode(c.err) {
	case protocol.Code_DISK_FULL, protocol.Code_DISK_OFFLINE, protocol.Code_UNAVAILABLE, protocol.Code_OUTCOME_UNKNOWN:
		// A cache also returns the errors of the fragment's own server.
		return c.cacheNode == nil
	}
	return false
}

// batch runs the calls of one operation without a goroutine each, and wakes its
// owner once for all of them. Only the owner uses its methods.
type batch struct {
	pool      *rpc.Pool
	tracker   *tracker
	zones     *zoneMonitor
	startedAt time.Time
	// progressTime is the start of the timeout. It follows the signs of progress in progress.go.
	progressTime time.Time
	// transferTime is that of the latest recordLinkProgress, or nil.
	transferTime atomic.Pointer[time.Time]
	slowCalls    rpc.SlowCallBudget
	// lastQueuedAnswer is that of the Transfer.
	lastQueuedAnswer *atomic.Pointer[queuedAnswer]
	// deadline, unless zero, lets servers drop the requests that are still queued then.
	deadline time.Time
	// requestBytes is the payload size of each call.
	requestBytes int
	// isPartOfJob means that the caller waits for many operations together, as a command on a run does.
	isPartOfJob bool
	// hedgeDelay is the tracker's as of the latest timer expiry.
	hedgeDelay time.Duration
	// budgetAvailable is nil unless the budget has refused a request since the previous wait.
	budgetAvailable <-chan struct{}
	calls           []*call
	wake            chan struct{}
	timer           *time.Timer
	// callLog is nil unless the operation is traced.
	callLog *tracing.CallLog

	mutex     sync.Mutex
	completed []*call
	// awaitedCount is the length of completed at which the owner wakes; 0 while it is not waiting.
	awaitedCount int
	hasFailure   bool
	isClosed     bool
}

func (b *batch) initialize(ctx context.Context, transfer *Transfer, tracker *tracker, callCount, requestBytes int) {
	b.pool = transfer.router.Pool()
	b.zones = transfer.zones
	b.lastQueuedAnswer = &transfer.lastQueuedAnswer
	b.tracker = tracker
	b.startedAt = time.Now()
	b.progressTime = b.startedAt
	b.requestBytes = requestBytes
	b.isPartOfJob = !admission.HasQueueBound(ctx)
	b.hedgeDelay = b.getHedgeDelay(false)
	storage := make([]*call, 2*callCount)
	b.calls, b.completed = storage[:0:callCount], storage[callCount:callCount]
	b.wake = make(chan struct{}, 1)
}

func (b *batch) getHedgeDelay(isDown bool) time.Duration {
	delay := b.tracker.getHedgeDelay(b.requestBytes, isDown)
	if b.isPartOfJob {
		return max(delay, b.tracker.getJobHedgeDelay(b.requestBytes))
	}
	return delay
}

// start sends request to started.cacheNode, or else to the server that holds started.diskID.
func (b *batch) start(view *clustermap.View, started *call, request rpc.Request) {
	started.startedAt = time.Now()
	started.isInFlight = true
	b.calls = append(b.calls, started)
	node := cmp.Or(started.cacheNode, view.NodeByDisk(started.diskID))
	if node == nil {
		b.complete(
			started, nil,
			protocol.Errorf(protocol.Code_STALE_MAP, "the disk is not in the cluster map at epoch %d", view.Epoch()),
		)
		return
	}
	started.nodeID, started.zone = node.Id, node.Zone
	request.Deadline = b.deadline
	request.CallLog = b.callLog
	request.TransferBytes = b.requestBytes
	if b.isPartOfJob || (b.requestBytes >= minProgressBytes) {
		request.OnProgress, request.SlowCalls = b.recordLinkProgress, &b.slowCalls
	}
	started.pending = b.pool.Start(node.Address, request, func(payload *buffer.Buffer, err error) {
		b.complete(started, payload, err)
	})
	started.connectAllowance = min(connectDelayFactor*started.pending.GetConnectDelay(), maxConnectAllowance)
}

func (b *batch) complete(completed *call, payload *buffer.Buffer, err error) {
	if err == nil {
		b.zones.recordAnswer(completed.zone)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed {
		payload.Release()
		return
	}
	completed.payload, completed.err, completed.latency = payload, err, time.Since(completed.startedAt)
	if err == nil {
		b.recordAnswer(completed.startedAt, completed.latency)
	}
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
			b.hedgeDelay = b.getHedgeDelay(false)
		case <-b.budgetAvailable:
		case <-ctx.Done():
		}
		b.budgetAvailable = nil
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

// isStraggler reports whether a call is in flight beyond the hedge delay, and not yet hedged.
func (b *batch) isStraggler(transfer *Transfer, view *clustermap.View, assessed *call) bool {
	age := time.Since(assessed.startedAt) - assessed.connectAllowance
	if !assessed.isInFlight || assessed.isHedged() || (age < b.tracker.minHedgeDelay) {
		return false
	}
	if age >= b.hedgeDelay {
		return true
	}
	isDown := transfer.getHealth(view, b.tracker, assessed.diskID) == down
	return age >= b.getHedgeDelay(isDown)
}

// reportStragglers passes the zones of all stragglers to the monitor, also of those that the budget does not cover.
func (b *batch) reportStragglers(transfer *Transfer, view *clustermap.View) {
	for _, call := range b.calls {
		if (call.zone != "") && b.isStraggler(transfer, view, call) {
			b.zones.recordLateCall(call.zone)
		}
	}
}

// acquireBudget reports whether the operation may send requestCount extra requests, and charges them.
// After a refusal, the next wait also ends when the budget may have become available.
func (b *batch) acquireBudget(requestCount int) bool {
	isGranted := b.tracker.budget.acquire(requestCount, time.Since(b.startedAt), b.hedgeDelay)
	if !isGranted {
		b.budgetAvailable = b.tracker.budget.available
	}
	return isGranted
}

// getCheckDelay returns the time until the operation's age has doubled or the next call reaches the hedge delay,
// within bounds. A stalled operation therefore wakes about 10 times in its first 2 s.
func (b *batch) getCheckDelay() time.Duration {
	now := time.Now()
	delay := max(min(b.hedgeDelay, maxFirstCheckInterval), min(now.Sub(b.startedAt), maxCheckInterval))
	for _, call := range b.calls {
		remaining := b.hedgeDelay + call.connectAllowance - now.Sub(call.startedAt)
		if call.isInFlight && !call.isHedged() && remaining > 0 {
			delay = min(delay, remaining)
		}
	}
	return delay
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
