package segment

import (
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// commitLoop queues a store's writes and runs one commit at a time, so the device receives one sequential stream.
// It delays nothing: the requests that arrive during a commit form the next one.
type commitLoop struct {
	store *Store
	wake  chan struct{}
	// idleCommitter holds the committer between commits. Whoever receives it owns it, and must send it back.
	idleCommitter chan *committer

	// mutex guards the fields below.
	mutex        sync.Mutex
	small, large lane
	wasLastSmall bool
	isClosed     bool
}

func newCommitLoop(store *Store) *commitLoop {
	l := &commitLoop{store: store, wake: make(chan struct{}, 1), idleCommitter: make(chan *committer, 1)}
	l.idleCommitter <- newCommitter(store)
	l.small.limitBytes = maxSmallQueueBytes
	l.large.limitBytes = maxLargeQueueBytes
	return l
}

func (l *commitLoop) updateCommitLimit() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.small.commitLimitBytes = maxCommitBytes
	if l.store.isHardDisk() {
		l.small.commitLimitBytes = maxHardDiskCommitBytes
	}
	l.large.commitLimitBytes = l.small.commitLimitBytes
}

// run returns once the store is closing or has failed, and every queued request has been answered.
func (l *commitLoop) run() {
	for l.waitForRequests() {
		l.commitQueued()
	}
	l.mutex.Lock()
	l.isClosed = true
	l.mutex.Unlock()
	l.commitQueued()
	l.runWithCommitter((*committer).finishSegment)
}

// waitForRequests returns false if the store is closing or has failed.
func (l *commitLoop) waitForRequests() bool {
	select {
	case <-l.wake:
		return true
	case <-l.store.isClosing:
	case <-l.store.Done():
	}
	return false
}

// commitQueued returns when both lanes are empty.
func (l *commitLoop) commitQueued() {
	for hasCommitted := true; hasCommitted; {
		l.runWithCommitter(func(c *committer) {
			c.requests, c.hasLargeBacklog = l.takeRequests(c.requests)
			hasCommitted = len(c.requests) > 0
			if hasCommitted {
				c.commitAndObserve()
			}
			c.requests = slices.Delete(c.requests, 0, len(c.requests))
		})
	}
}

// runWithCommitter waits for the running commit, and starts no other until action has returned.
func (l *commitLoop) runWithCommitter(action func(*committer)) {
	c := <-l.idleCommitter
	action(c)
	l.idleCommitter <- c
}

// takeRequests appends the requests of the next commit to taken. The lanes alternate.
func (l *commitLoop) takeRequests(taken []writeRequest) (_ []writeRequest, hasLargeBacklog bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isLargeDue := l.wasLastSmall && (l.large.queuedBytes > 0)
	l.wasLastSmall = (l.small.queuedBytes > 0) && !isLargeDue
	if l.wasLastSmall {
		return l.small.takeRequests(taken), false
	}
	taken = l.large.takeRequests(taken)
	return taken, l.large.queuedBytes > 0
}

// enqueueRequests queues requests together, so that they share a commit if they fit. It answers the refused ones.
func (l *commitLoop) enqueueRequests(requests ...writeRequest) {
	results := make([]error, len(requests))
	now := time.Now()
	l.mutex.Lock()
	for index, request := range requests {
		request.enqueueTime = now
		results[index] = l.addRequestLocked(request)
	}
	l.mutex.Unlock()
	async.Notify(l.wake)
	for index, err := range results {
		if err != nil {
			requests[index].done(err)
		}
	}
}

func (l *commitLoop) addRequestLocked(request writeRequest) error {
	if l.isClosed {
		return l.store.newOfflineError()
	}
	target := &l.small
	if request.isLarge() {
		target = &l.large
	}
	isAdded := target.addRequest(request)
	if !isAdded {
		return protocol.Errorf(protocol.Code_OVERLOADED,
			"disk %s has %d bytes of queued writes", l.store.options.Directory, target.queuedBytes)
	}
	return nil
}

// reserveSegment seals the open segment and returns a committer for a new one, which takes no queued write. Those go
// to a later segment, so they follow every other copy of their fragments (invariant 7).
// It runs on the maintainer, which must seal the reserved segment before a checkpoint begins (invariant 6).
func (l *commitLoop) reserveSegment() *committer {
	target := newCommitter(l.store)
	target.isRewriting = true
	l.runWithCommitter(func(c *committer) {
		c.sealSegment()
		target.position = l.store.index.openSegment()
	})
	return target
}
