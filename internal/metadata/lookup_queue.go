package metadata

import (
	"sync"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// maxQueuedLookups leaves room for every waiter to be woken at once.
	maxQueuedLookups = maxWaiters + 32<<10
	// maxLookupWorkers exceeds the processor count, so that reads that wait for the disk leave others running.
	maxLookupWorkers = 64
	// backlogPerWorker is the number of queued lookups per busy worker above which another one is woken.
	// Confirmations arrive in batches, and a wake-up costs about as much as a cached read.
	backlogPerWorker = 8
)

// lookupQueue passes confirmed lookups to the workers, waking as few of them as keep up.
type lookupQueue struct {
	mutex           sync.Mutex
	wakeUp          sync.Cond
	first, last     *lookup
	length          int
	idleWorkerCount int
	isClosed        bool
}

func (q *lookupQueue) push(l *lookup) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case q.isClosed:
		return newStoppingError()
	case q.length == maxQueuedLookups:
		return protocol.Errorf(protocol.Code_OVERLOADED, "%d lookups are queued", maxQueuedLookups)
	case q.first == nil:
		q.first = l
	default:
		q.last.next = l
	}
	q.last = l
	l.next = nil
	q.length++
	if q.idleWorkerCount > 0 && q.length > (maxLookupWorkers-q.idleWorkerCount)*backlogPerWorker {
		q.idleWorkerCount--
		q.wakeUp.Signal()
	}
	return nil
}

// pop waits for a lookup. It returns nil once the queue is closed and empty.
func (q *lookupQueue) pop() *lookup {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.first == nil {
		if q.isClosed {
			return nil
		}
		q.idleWorkerCount++
		q.wakeUp.Wait()
	}
	l := q.first
	q.first = l.next
	q.length--
	return l
}

func (q *lookupQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.wakeUp.Broadcast()
}
