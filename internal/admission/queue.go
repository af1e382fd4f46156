package admission

import (
	"context"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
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

	mutex       sync.Mutex
	activeCount int
	waiters     waiterQueue
}

// RunRequest waits for a slot and runs action. Without running it, it returns OVERLOADED,
// or the error of ctx or of caller.CheckDeadline.
func (q *Queue) RunRequest(ctx context.Context, caller Caller, action func() error) error {
	queued, err := q.reserveSlot(caller.KeyID())
	if queued != nil {
		err = q.waiters.waitForResult(ctx, &q.mutex, queued)
	}
	if err != nil {
		return err
	}
	defer q.releaseSlot()
	if queued != nil {
		err = caller.CheckDeadline()
	}
	if err != nil {
		return err
	}
	return action()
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

func (q *Queue) releaseSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiters.length > 0 {
		q.waiters.admitNextWaiter()
	} else {
		q.activeCount--
	}
}
