// Package admission bounds queues, and shares them fairly among access keys. It delays nothing below saturation.
//
// The queue of an overloaded server is usually in the network or in socket buffers, where the server cannot see it,
// and a refusal would cost as many packets as an answer. So each client has a Limiter, which infers that queue
// from the latency of its own requests and holds back new operations. The queues that a server can see serve access
// keys round-robin. docs/operations/overload.md describes the design.
package admission

import (
	"context"
	"errors"
	"sync"
	"time"
)

// ErrOverloaded is the refusal of a Limiter.
var ErrOverloaded = errors.New("this client starts operations faster than the cluster completes them")

// Resource identifies a window. The zero value is no resource.
type Resource struct {
	Kind ResourceKind
	// Address is that of the metadata server for Lookups and Commits, and otherwise "".
	Address string
}

// ResourceKind separates requests that do not wait for each other in a server.
type ResourceKind int

// The kinds of resources.
const (
	Lookups ResourceKind = iota + 1
	Commits
	FragmentReads
	FragmentWrites
	Listings
)

// Limiter holds a congestion window for each resource that one client uses. It is safe for concurrent use.
// The exported fields must be set before the first use.
type Limiter struct {
	// Timeout bounds the wait of an operation whose context has no deadline.
	Timeout time.Duration
	// MaxQueueDelay is the wait above which a queue must stop growing.
	MaxQueueDelay time.Duration

	mutex   sync.Mutex
	windows map[Resource]*window
	// boundsByKey has an element for each access key that has been used.
	boundsByKey map[string]*queueBound
	// occupiedGroups holds the groups of AdmitGroupMember that have a step.
	occupiedGroups map[any]bool
}

type keyIDKey struct{}

// unboundedKeyID names the queue of the operations with WithoutQueueBound. It is not a valid access key ID.
const unboundedKeyID = "no queue bound"

// WithKeyID attributes the operations of ctx to an authenticated access key, for a client that serves several.
func WithKeyID(ctx context.Context, keyID string) context.Context {
	return context.WithValue(ctx, keyIDKey{}, keyID)
}

// GetKeyID returns the name of the queue of the operations of ctx, which is "" by default.
func GetKeyID(ctx context.Context) string {
	keyID, _ := ctx.Value(keyIDKey{}).(string)
	return keyID
}

// WithoutQueueBound gives the operations of ctx a queue that refuses none. The caller must bound their number.
// They wait for each other, so a wait times out only if none of them was answered within Limiter.Timeout.
func WithoutQueueBound(ctx context.Context) context.Context { return WithKeyID(ctx, unboundedKeyID) }

// Step is one round of requests, such as a lookup or the staging of a stripe. It holds a slot in each of its windows
// until one of its methods is called, which must happen once. The methods of the zero value do nothing.
type Step struct {
	limiter *Limiter
	bound   *queueBound
	// current receives the step's latency. next is that of the operation's next step. Either may be nil.
	current, next *window
	startTime     time.Time
	// startStepCount is the number of steps in current at startTime.
	startStepCount int
	// group is set by AdmitGroupMember.
	group any
	// operation is set by ContinueOperation.
	operation *Operation
}

// Operation makes the concurrent steps of one caller, such as a reader's read-ahead, count once in the queue bound.
// Its steps belong to one access key. The zero value is ready for use.
type Operation struct {
	// stepCount is guarded by Limiter.mutex.
	stepCount int
}

func (s *Step) recordStartLocked() {
	s.startTime = time.Now()
	if s.current != nil {
		s.startStepCount = s.current.stepCount
	}
}

// AdmitOperation waits for a slot at the resources of an operation's first and next step, and returns the first step.
// The error is ErrOverloaded or that of a context.
func (l *Limiter) AdmitOperation(ctx context.Context, first, next Resource) (step Step, err error) {
	arrivalTime := time.Now()
	keyID := GetKeyID(ctx)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	step = l.openStepLocked(keyID)
	step.current, err = l.acquireSlotLocked(ctx, keyID, first, arrivalTime)
	if err == nil {
		step.next, err = l.acquireSlotLocked(ctx, keyID, next, arrivalTime)
	}
	if err != nil {
		step.releaseSlotsLocked()
		return Step{}, err
	}
	if step.next != nil {
		step.next.reservedCount++
	}
	step.recordStartLocked()
	return step, nil
}

// StartStep returns a later step of an admitted operation. It never waits, so it has priority over new operations.
func (l *Limiter) StartStep(ctx context.Context, resource Resource) Step {
	return l.ContinueOperation(ctx, nil, resource)
}

// ContinueOperation is StartStep for one of several concurrent steps of operation, which may be nil.
// Work that needs no slot takes a step without a resource. Otherwise its callers would be missing from the queue bound,
// and count as growth when they start their next operation.
func (l *Limiter) ContinueOperation(ctx context.Context, operation *Operation, resource Resource) Step {
	keyID := GetKeyID(ctx)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	step := l.openStepLocked(keyID)
	if operation != nil {
		step.operation = operation
		step.bound.openCount -= min(operation.stepCount, 1)
		operation.stepCount++
	}
	step.current = l.getWindowLocked(resource)
	if step.current != nil {
		step.current.stepCount++
	}
	step.recordStartLocked()
	return step
}

// AdmitGroupMember is for requests that a server delays behind each other, whatever its load. One step of a group at a
// time comes from admit. The others take no slot, since the request that they wait for would then wait for theirs.
// group must be comparable.
func (l *Limiter) AdmitGroupMember(group any, admit func() (Step, error)) (Step, error) {
	l.mutex.Lock()
	if l.occupiedGroups == nil {
		l.occupiedGroups = map[any]bool{}
	}
	isOccupied := l.occupiedGroups[group]
	l.occupiedGroups[group] = true
	l.mutex.Unlock()
	if isOccupied {
		return Step{}, nil
	}
	step, err := admit()
	if err != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.occupiedGroups, group)
		return Step{}, err
	}
	step.group = group
	return step, nil
}

func (l *Limiter) openStepLocked(keyID string) Step {
	if l.windows == nil {
		l.windows = map[Resource]*window{}
		l.boundsByKey = map[string]*queueBound{}
	}
	bound := l.boundsByKey[keyID]
	if bound == nil {
		bound = &queueBound{}
		l.boundsByKey[keyID] = bound
	}
	bound.openCount++
	return Step{limiter: l, bound: bound}
}

// getWindowLocked returns nil for the zero Resource.
func (l *Limiter) getWindowLocked(resource Resource) *window {
	w := l.windows[resource]
	if (w == nil) && (resource != Resource{}) {
		w = newWindow()
		l.windows[resource] = w
	}
	return w
}

// acquireSlotLocked releases the mutex while it waits. After an error the window is nil.
func (l *Limiter) acquireSlotLocked(
	ctx context.Context, keyID string, resource Resource, arrivalTime time.Time,
) (*window, error) {
	w := l.getWindowLocked(resource)
	if w == nil {
		return nil, nil
	}
	now := time.Now()
	if w.hasFreeSlot() {
		w.stepCount++
		w.admissionTime = now
		return w, nil
	}
	l.detectOverloadLocked(keyID, w, now)
	err := l.waitForSlotLocked(ctx, w, keyID, arrivalTime)
	isQueueServed := (keyID == unboundedKeyID) && (time.Since(l.boundsByKey[keyID].answerTime) < l.Timeout)
	if errors.Is(err, context.DeadlineExceeded) && (ctx.Err() == nil) && isQueueServed {
		return l.acquireSlotLocked(ctx, keyID, resource, arrivalTime)
	}
	if err != nil {
		return nil, err
	}
	return w, nil
}

// detectOverloadLocked precedes each wait, for a slot in full. It refuses the key's backlog when shedding begins.
func (l *Limiter) detectOverloadLocked(keyID string, full *window, now time.Time) {
	if keyID == unboundedKeyID {
		return
	}
	queue := queueState{maxDelay: l.MaxQueueDelay, latency: full.latestLatency}
	for _, w := range l.windows {
		queue.delay = max(queue.delay, w.waiters.getDelay(keyID, now))
		if w.waiters.length > 0 {
			queue.latency = max(queue.latency, w.latestLatency)
		}
	}
	mustRefuseBacklog := l.boundsByKey[keyID].recordWaiter(now, queue)
	if !mustRefuseBacklog {
		return
	}
	// Without its backlog, the client is back to normal as soon as the overload ends.
	for _, w := range l.windows {
		if w.waiters.getDelay(keyID, now) >= overloadQueueDelay {
			w.waiters.removeWaitersSince(keyID, now.Add(-maxRefusalDelay), ErrOverloaded)
			w.admitOverdueWaiters(keyID)
		}
	}
}

// waitForSlotLocked releases the mutex while it waits. arrivalTime is the start of the operation's first wait.
func (l *Limiter) waitForSlotLocked(ctx context.Context, w *window, keyID string, arrivalTime time.Time) error {
	bound := l.boundsByKey[keyID]
	_, hasDeadline := ctx.Deadline()
	cancel := func() {}
	if (bound.phase == phaseShedding) && (time.Since(arrivalTime) < maxRefusalDelay) {
		ctx, cancel = context.WithDeadlineCause(ctx, arrivalTime.Add(overloadQueueDelay), ErrOverloaded)
	} else if !hasDeadline {
		ctx, cancel = context.WithTimeout(ctx, l.Timeout)
	}
	defer cancel()
	queued := w.waiters.addWaiter(keyID)
	queued.startTime = arrivalTime
	l.scheduleProbeLocked(w)
	bound.waitingCount++
	l.mutex.Unlock()
	err := w.waiters.waitForResult(ctx, &l.mutex, queued)
	l.mutex.Lock()
	bound.waitingCount--
	bound.waitEndTime = time.Now()
	if (err != nil) && errors.Is(context.Cause(ctx), ErrOverloaded) {
		bound.refusalTime = time.Now()
		return ErrOverloaded
	}
	return err
}

// scheduleProbeLocked keeps the steps that wait for a failed server or shard from blocking w for good.
func (l *Limiter) scheduleProbeLocked(w *window) {
	if w.isProbeScheduled || (w.waiters.length == 0) {
		return
	}
	w.isProbeScheduled = true
	time.AfterFunc(time.Until(w.getProbeTime()), func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		w.isProbeScheduled = false
		if (w.waiters.length > 0) && (time.Until(w.getProbeTime()) <= 0) {
			w.limit = float64(w.stepCount + 1)
			w.admitWaiters()
		}
		l.scheduleProbeLocked(w)
	})
}

// RecordAnswer ends a step that the servers answered, and that transferred byteCount bytes.
func (s Step) RecordAnswer(byteCount int) {
	if s.current == nil {
		s.ReleaseSlots()
		return
	}
	now := time.Now()
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.bound.answerTime = now
	s.current.recordAnswer(s.startTime, now, s.startStepCount, byteCount)
	if s.next != nil {
		s.next.growIfIdle(now)
	}
	s.releaseSlotsLocked()
}

// RecordAnswerIfFast ends a step whose answer a server may have delayed on purpose. It can only grow the window.
func (s Step) RecordAnswerIfFast() {
	if time.Since(s.startTime) <= targetDelay {
		s.RecordAnswer(0)
	} else {
		s.RecordProgress()
		s.ReleaseSlots()
	}
}

// RecordProgress notes that a server works on the step, so that the operations behind it keep waiting.
// It does not end the step, and may be called at any time.
func (s Step) RecordProgress() {
	if s.limiter == nil {
		return
	}
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.bound.answerTime = time.Now()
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
	if s.group != nil {
		delete(s.limiter.occupiedGroups, s.group)
	}
	if s.operation != nil {
		s.operation.stepCount--
	}
	if (s.operation == nil) || (s.operation.stepCount == 0) {
		s.bound.openCount--
	}
	if s.next != nil {
		s.next.reservedCount--
	}
	for _, w := range [...]*window{s.current, s.next} {
		if w != nil {
			w.stepCount--
			w.admitWaiters()
		}
	}
}
