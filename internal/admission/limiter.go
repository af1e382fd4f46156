// Package admission bounds queues by their delay, and shares them fairly among access keys.
//
// The queue of an overloaded server is usually in the network or in socket buffers, where the server cannot see it,
// and a refusal would cost as many packets as an answer. So each client has a Limiter, which infers that queue
// from the latency of its own requests and holds back new operations.
// The queues that a server can see are each a Queue. A Throttle keeps one access key from filling the others.
// docs/overload.md describes the design.
package admission

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// storageResource is the name of all storage servers together. That of a metadata server is its address.
	storageResource = "storage"
	// closedLoopKeyID names the queue of the operations with WithClosedLoop. It is not a valid access key ID.
	closedLoopKeyID = "closed loop"
	// listingResource is the name of the window for listings, each of which loads every metadata server.
	listingResource = "listing"
	minListingLimit = 2
	// minStorageLimit is the lower bound of the storage window, through which every get and put passes.
	minStorageLimit = 8
	// sweepInterval is the time between two checks of the waiting operations.
	sweepInterval = 25 * time.Millisecond
	// The latency of a step above sampleBytes is scaled down to that size.
	sampleBytes = 256 << 10
)

// ErrOverloaded is the refusal of a Limiter.
var ErrOverloaded = errors.New("this client starts operations faster than the cluster completes them")

// Transport is the connection pool of a client. *rpc.Pool implements it. Its methods must not block.
type Transport interface {
	// GetShare returns the lower bound of a window.
	GetShare() int
	// SetLoadClass sets the class of the client's later requests.
	SetLoadClass(class LoadClass)
}

// Limiter holds a congestion window for each resource that one client uses. It is safe for concurrent use.
type Limiter struct {
	transport Transport
	timeout   time.Duration
	// throttle separates the keys of WithKeyID, which servers cannot tell apart.
	throttle Throttle

	mutex   sync.Mutex
	windows map[string]*window
	// operationCount counts the waiting operations and the running steps.
	operationCount int
	backlog        backlog
	rates          rates
	// isSweepScheduled holds whenever an operation waits.
	isSweepScheduled bool
}

// NewLimiter returns a Limiter without limits.
// timeout bounds the wait of an operation whose context has no deadline.
func NewLimiter(transport Transport, timeout time.Duration) *Limiter {
	return &Limiter{transport: transport, timeout: timeout, windows: map[string]*window{}}
}

type keyIDKey struct{}

// WithKeyID attributes the operations of ctx to an access key, for a client that serves several.
func WithKeyID(ctx context.Context, keyID string) context.Context {
	return context.WithValue(ctx, keyIDKey{}, keyID)
}

type closedLoopKey struct{}

// WithClosedLoop marks the operations of ctx as bounded in number, so that they wait and are never refused.
func WithClosedLoop(ctx context.Context) context.Context {
	return context.WithValue(ctx, closedLoopKey{}, true)
}

// Step is one round of requests, such as a lookup or the staging of a stripe. It holds a slot in each of its windows
// until one of its methods is called, which must happen once. The methods of the zero value do nothing.
type Step struct {
	limiter *Limiter
	// Either window may be nil.
	metadata, storage *window
	// sampled is the one that receives the step's latency.
	sampled   *window
	startTime time.Time
	// isFirst is set for the step with which an operation was admitted.
	isFirst bool
	ticket  Ticket
}

// Plan lists the resources of an operation, in the order of its steps.
type Plan int

// The plans.
const (
	MetadataOnly Plan = iota
	MetadataThenStorage
	StorageThenMetadata
)

// AdmitOperation waits until each resource of plan has a free slot, and returns the operation's first step.
// leaderAddress is "" if it is unknown. The error is ErrOverloaded or that of a context.
func (l *Limiter) AdmitOperation(ctx context.Context, leaderAddress string, plan Plan) (step Step, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	keyID, hasKeyID := ctx.Value(keyIDKey{}).(string)
	l.recordArrivalLocked(hasKeyID && l.throttle.hasSeveralKeys())
	if hasKeyID && (leaderAddress != listingResource) {
		step.ticket = l.passThrottleLocked(ctx, keyID, plan)
	}
	step.limiter = l
	step.isFirst = true
	if leaderAddress != "" {
		step.metadata, err = l.acquireSlotLocked(ctx, leaderAddress)
	}
	if (err == nil) && (plan != MetadataOnly) {
		step.storage, err = l.acquireSlotLocked(ctx, storageResource)
	}
	if err != nil {
		step.releaseSlotsLocked()
		return Step{}, err
	}
	step.sampled = step.metadata
	if plan == StorageThenMetadata {
		step.sampled = step.storage
	}
	step.startTime = time.Now()
	return step, nil
}

// recordArrivalLocked counts a new operation. A client that hasSeveralKeys is an OpenLoop to the servers,
// because they would delay its light keys too.
func (l *Limiter) recordArrivalLocked(hasSeveralKeys bool) {
	now := time.Now()
	l.operationCount++
	l.rates.updateAverages(now)
	l.rates.arrivalCount++
	class := l.backlog.getLoadClass()
	if hasSeveralKeys {
		class = OpenLoop
	} else if l.rates.hasExcessArrivals() && l.backlog.hasMeasuredCapacity(now) {
		class = Overloaded
	}
	l.transport.SetLoadClass(class)
}

// passThrottleLocked releases the mutex while it waits.
func (l *Limiter) passThrottleLocked(ctx context.Context, keyID string, plan Plan) Ticket {
	ticket := l.throttle.AddRequest(keyID, ResourceID(plan), l.backlog.getLoadClass())
	if !ticket.IsQueued() {
		return ticket
	}
	l.scheduleSweepLocked()
	l.mutex.Unlock()
	ticket.WaitForSlot(ctx)
	l.mutex.Lock()
	return ticket
}

// AdmitListing is AdmitOperation for one page of a listing.
func (l *Limiter) AdmitListing(ctx context.Context) (Step, error) {
	return l.AdmitOperation(ctx, listingResource, MetadataOnly)
}

// StartCommit returns the step that commits staged fragments. It never waits, so it has priority over new operations.
func (l *Limiter) StartCommit(leaderAddress string) Step {
	if leaderAddress == "" {
		return Step{}
	}
	w := l.takeSlot(leaderAddress)
	return Step{limiter: l, metadata: w, sampled: w, startTime: time.Now()}
}

// StartFetch is StartCommit for the read that follows a lookup.
func (l *Limiter) StartFetch() Step {
	w := l.takeSlot(storageResource)
	return Step{limiter: l, storage: w, sampled: w, startTime: time.Now()}
}

func (l *Limiter) takeSlot(resource string) *window {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.operationCount++
	w := l.getWindowLocked(resource)
	w.stepCount++
	return w
}

func (l *Limiter) getWindowLocked(resource string) *window {
	w := l.windows[resource]
	if w == nil {
		w = newWindow(resource)
		l.windows[resource] = w
	}
	return w
}

func (l *Limiter) getMinLimit(resource string) int {
	switch resource {
	case listingResource:
		return minListingLimit
	case storageResource:
		return max(l.transport.GetShare(), minStorageLimit)
	}
	return l.transport.GetShare()
}

// acquireSlotLocked releases the mutex while it waits. After an error the window is nil.
func (l *Limiter) acquireSlotLocked(ctx context.Context, resource string) (*window, error) {
	w := l.getWindowLocked(resource)
	w.expireLimit()
	if w.hasFreeSlot() {
		w.stepCount++
		return w, nil
	}
	keyID, _ := ctx.Value(keyIDKey{}).(string)
	if ctx.Value(closedLoopKey{}) != nil {
		keyID = closedLoopKeyID
	}
	queued := w.waiters.addWaiter(keyID)
	l.scheduleSweepLocked()
	l.mutex.Unlock()
	err := l.waitForSlot(ctx, w, queued)
	l.mutex.Lock()
	if err != nil {
		return nil, err
	}
	return w, nil
}

func (l *Limiter) waitForSlot(ctx context.Context, w *window, queued *waiter) error {
	_, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, l.timeout)
		defer cancel()
	}
	return w.waiters.waitForResult(ctx, &l.mutex, queued)
}

// RecordAnswer ends a step that the servers answered, and that transferred byteCount bytes.
func (s Step) RecordAnswer(byteCount int) {
	if s.sampled == nil {
		s.ReleaseSlots()
		return
	}
	s.ticket.EndRequest(true, byteCount)
	now := time.Now()
	latency := scaleLatency(now.Sub(s.startTime), byteCount)
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	if s.isFirst {
		s.limiter.rates.recordCompletion(now)
	}
	s.sampled.recordSample(s.startTime, now, latency, s.limiter.getMinLimit(s.sampled.resource))
	s.releaseSlotsLocked()
}

// ReleaseSlots ends a step whose latency says nothing about congestion.
func (s Step) ReleaseSlots() {
	if s.limiter == nil {
		return
	}
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.releaseSlotsLocked()
}

func (s Step) releaseSlotsLocked() {
	s.ticket.EndRequest(false, 0)
	s.limiter.operationCount--
	for _, w := range [...]*window{s.metadata, s.storage} {
		if w != nil {
			w.stepCount--
			w.admitWaiters()
		}
	}
}

func (l *Limiter) scheduleSweepLocked() {
	if !l.isSweepScheduled {
		l.isSweepScheduled = true
		time.AfterFunc(sweepInterval, l.sweepWaiters)
	}
}

// sweepWaiters ends the expired limits, and refuses the excess of an open-loop caller.
func (l *Limiter) sweepWaiters() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSweepScheduled = false
	now := time.Now()
	waiterCount, maxWait := l.throttle.measureBacklog(now)
	for _, w := range l.windows {
		w.expireLimit()
		waiterCount += w.waiters.length
		maxWait = max(maxWait, w.getMaxWait(now))
	}
	l.rates.updateAverages(now)
	mustShed := l.backlog.recordState(now, l.operationCount, maxWait, &l.rates)
	if mustShed {
		for _, w := range l.windows {
			w.refuseWaiters(now.Add(-maxSheddingWait))
		}
	}
	if waiterCount > 0 {
		l.scheduleSweepLocked()
	}
}
