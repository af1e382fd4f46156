package admission

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// timeSlice is how long a request keeps its slot, if it calls Slot.YieldIfDue.
	timeSlice = 500 * time.Microsecond
	// slicePause follows each time slice in a contended queue. Unlike runtime.Gosched, a sleep also frees the core
	// for the network poller, the garbage collector and other processes.
	slicePause = time.Millisecond
)

// Caller describes the sender of a request. *rpc.Call implements it.
type Caller interface {
	KeyID() string
	// CheckDeadline returns an error if the caller no longer waits for the answer.
	CheckDeadline() error
}

// Queue bounds how many requests of one kind run on a server. Waiting requests are served round-robin by access key.
// The exported fields must not change after the first use.
type Queue struct {
	// Description names the requests in a refusal.
	Description    string
	MaxActiveCount int
	// A request is refused if MaxQueuedCount requests wait and its key has at least an equal part of them,
	// or if a request of its key has waited for more than MaxDelay.
	MaxQueuedCount int
	MaxDelay       time.Duration
	// HasOtherLoad, if set, reports whether requests of other kinds need the processors. It must not block.
	HasOtherLoad func() bool

	mutex       sync.Mutex
	activeCount int
	waiters     waiterQueue
}

// Slot is the permission of one request to run.
type Slot struct {
	queue  *Queue
	caller Caller
	isHeld bool
	// arrivalTime is that of the request, and startTime that of its present time slice.
	arrivalTime, startTime time.Time
}

// RunRequest waits for a slot and runs action. Without running it, it returns OVERLOADED,
// or the error of ctx or of caller.CheckDeadline.
func (q *Queue) RunRequest(ctx context.Context, caller Caller, action func(*Slot) error) error {
	queued, err := q.reserveSlot(caller.KeyID())
	if err != nil {
		return err
	}
	now := time.Now()
	slot := &Slot{queue: q, caller: caller, isHeld: queued == nil, arrivalTime: now, startTime: now}
	defer slot.releaseIfHeld()
	if queued != nil {
		err = slot.waitForTurn(ctx, queued)
	}
	if err != nil {
		return err
	}
	return action(slot)
}

// reserveSlot returns no waiter if a slot was free.
func (q *Queue) reserveSlot(keyID string) (*waiter, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.activeCount < q.MaxActiveCount {
		q.activeCount++
		return nil, nil
	}
	oldest, keyLength := q.waiters.getOldestWaiter(keyID)
	if oldest == nil {
		return q.waiters.addWaiter(keyID), nil
	}
	delay := time.Since(oldest.startTime)
	isFull := min(q.waiters.length, keyLength*len(q.waiters.queuesByKey)) >= q.MaxQueuedCount
	if isFull || (delay > q.MaxDelay) {
		return nil, protocol.Errorf(protocol.Code_OVERLOADED,
			"%d %s of this access key are queued, the oldest for %s; the limits are %d for all keys and %s",
			keyLength, q.Description, delay.Round(time.Millisecond), q.MaxQueuedCount, q.MaxDelay)
	}
	return q.waiters.addWaiter(keyID), nil
}

func (s *Slot) waitForTurn(ctx context.Context, queued *waiter) error {
	err := s.queue.waiters.waitForResult(ctx, &s.queue.mutex, queued)
	if err != nil {
		return err
	}
	s.isHeld = true
	s.startTime = time.Now()
	return s.caller.CheckDeadline()
}

func (s *Slot) releaseIfHeld() {
	if !s.isHeld {
		return
	}
	q := s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiters.length > 0 {
		q.waiters.admitNextWaiter()
	} else {
		q.activeCount--
	}
}

// YieldIfDue lets other goroutines, and the requests of other keys, run once timeSlice has passed.
// A long request calls it often. After an error, which is one of RunRequest, the request must end.
func (s *Slot) YieldIfDue(ctx context.Context) error {
	if time.Since(s.startTime) < timeSlice {
		return nil
	}
	q := s.queue
	if q.isContended() {
		time.Sleep(slicePause)
	} else {
		runtime.Gosched()
	}
	q.mutex.Lock()
	// The request stays ahead of its key's others, so each key has at most MaxActiveCount unfinished requests.
	queued := q.waiters.addResumingWaiter(s.caller.KeyID())
	queued.startTime = s.arrivalTime
	q.waiters.admitNextWaiter()
	q.mutex.Unlock()
	s.isHeld = false
	return s.waitForTurn(ctx, queued)
}

// isContended reports whether the queue would keep its slots busy while other requests need the processors.
func (q *Queue) isContended() bool {
	q.mutex.Lock()
	hasWaiters := q.waiters.length > 0
	q.mutex.Unlock()
	return hasWaiters && (q.HasOtherLoad != nil) && q.HasOtherLoad()
}
