package admission

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// waiterQueue admits the waiters of one key in FIFO order, and the keys round-robin.
// The zero value is empty. A mutex of its owner guards it.
type waiterQueue struct {
	// rotation lists the values of queuesByKey. The front is served next.
	rotation list.List
	// queuesByKey has no empty queue.
	queuesByKey map[string]*keyQueue
	length      int
}

type keyQueue struct {
	keyID           string
	waiters         list.List
	rotationElement *list.Element
}

type waiter struct {
	startTime time.Time
	queue     *keyQueue
	element   *list.Element
	// result receives one value when the waiter leaves the queue. nil means that it has a slot.
	result chan error
	// start is set only in a ProcessorQueue.
	start func()
	// workBytes is set only in JobClass.queued.
	workBytes int64
}

func (q *waiterQueue) addWaiter(keyID string) *waiter {
	queue := q.queuesByKey[keyID]
	if queue == nil {
		if q.queuesByKey == nil {
			q.queuesByKey = map[string]*keyQueue{}
		}
		queue = &keyQueue{keyID: keyID}
		queue.rotationElement = q.rotation.PushBack(queue)
		q.queuesByKey[keyID] = queue
	}
	added := &waiter{startTime: time.Now(), queue: queue, result: make(chan error, 1)}
	added.element = queue.waiters.PushBack(added)
	q.length++
	return added
}

// addResumingWaiter adds a waiter that is the first of its key, and makes that key the last.
func (q *waiterQueue) addResumingWaiter(keyID string) *waiter {
	added := q.addWaiter(keyID)
	added.queue.waiters.MoveToFront(added.element)
	q.rotation.MoveToBack(added.queue.rotationElement)
	return added
}

func (q *waiterQueue) removeWaiter(removed *waiter, result error) {
	queue := removed.queue
	queue.waiters.Remove(removed.element)
	q.length--
	if queue.waiters.Len() == 0 {
		q.rotation.Remove(queue.rotationElement)
		delete(q.queuesByKey, queue.keyID)
	}
	removed.result <- result
}

// getNextWaiter requires that the queue is not empty, as do skipNextKey and admitNextWaiter.
func (q *waiterQueue) getNextWaiter() *waiter {
	return q.rotation.Front().Value.(*keyQueue).waiters.Front().Value.(*waiter)
}

func (q *waiterQueue) skipNextKey() { q.rotation.MoveToBack(q.rotation.Front()) }

func (q *waiterQueue) admitNextWaiter() *waiter {
	admitted := q.getNextWaiter()
	q.skipNextKey()
	q.removeWaiter(admitted, nil)
	return admitted
}

// getOldestWaiter returns the first waiter of a key, or nil, and the number of its waiters.
func (q *waiterQueue) getOldestWaiter(keyID string) (oldest *waiter, keyLength int) {
	queue := q.queuesByKey[keyID]
	if queue == nil {
		return nil, 0
	}
	return queue.waiters.Front().Value.(*waiter), queue.waiters.Len()
}

// getDelay returns how long the first waiter of a key has waited, or 0.
func (q *waiterQueue) getDelay(keyID string, now time.Time) time.Duration {
	oldest, _ := q.getOldestWaiter(keyID)
	if oldest == nil {
		return 0
	}
	return now.Sub(oldest.startTime)
}

// removeWaitersSince removes the waiters of a key that were added after startTime.
func (q *waiterQueue) removeWaitersSince(keyID string, startTime time.Time, result error) {
	for q.queuesByKey[keyID] != nil {
		newest := q.queuesByKey[keyID].waiters.Back().Value.(*waiter)
		if !newest.startTime.After(startTime) {
			return
		}
		q.removeWaiter(newest, result)
	}
}

// waitForResult returns the result of queued, or the error of ctx. The caller must not hold mutex, which guards q.
func (q *waiterQueue) waitForResult(ctx context.Context, mutex *sync.Mutex, queued *waiter) error {
	select {
	case err := <-queued.result:
		return err
	case <-ctx.Done():
		return q.cancelWaiter(mutex, queued, ctx.Err())
	}
}

// cancelWaiter returns cause, unless queued already has a result. The caller must not hold mutex, which guards q.
func (q *waiterQueue) cancelWaiter(mutex *sync.Mutex, queued *waiter, cause error) error {
	mutex.Lock()
	defer mutex.Unlock()
	if len(queued.result) == 0 {
		q.removeWaiter(queued, cause)
	}
	return <-queued.result
}
