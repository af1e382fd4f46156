package mount

import (
	"maps"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/mount/namespace"
)

// The kernel sends one LOOKUP at a time for a name that it has not cached. The other threads sleep uninterruptibly,
// and then repeat a failed one in turn. So a slow LOOKUP is deferred: it gets ESTALE, after which the kernel walks
// the path once more. The parent's attributes have been invalidated, so its permission check sends a GETATTR first.
// That request excludes no other, and waits for the lookup. journal/bugs/mount-waits-in-an-outage.md has the argument.

const (
	// deferralDelay bounds the uninterruptible wait of the other threads.
	deferralDelay = time.Second
	// pathWalkTimeout bounds the time that one path walk spends outside of this file system's requests.
	pathWalkTimeout = 10 * time.Second
)

// deferredLookup is one whose result a thread receives with its next GETATTR of a directory.
type deferredLookup struct {
	*pendingCall[namespace.Entry]
	name string
}

type deferralTable struct {
	mutex sync.Mutex
	// lookups is keyed by the node ID of the directory, and then by the thread ID.
	lookups map[uint64]map[uint32]*deferredLookup
	// retryDeadlines holds the threads that may be repeating a walk, which the kernel does only once.
	retryDeadlines map[uint32]time.Time
	prunedAt       time.Time
}

func newDeferralTable() *deferralTable {
	return &deferralTable{lookups: map[uint64]map[uint32]*deferredLookup{}, retryDeadlines: map[uint32]time.Time{}}
}

// getRetryTimeout returns how much longer the thread counts as repeating a walk, or 0.
func (t *deferralTable) getRetryTimeout(threadID uint32) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return max(time.Until(t.retryDeadlines[threadID]), 0)
}

// setRetryTimeout accepts 0 for a walk that has ended.
func (t *deferralTable) setRetryTimeout(threadID uint32, timeout time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.retryDeadlines[threadID] = now.Add(timeout)
	if now.Sub(t.prunedAt) >= pathWalkTimeout {
		t.prunedAt = now
		maps.DeleteFunc(t.retryDeadlines, func(_ uint32, deadline time.Time) bool { return deadline.Before(now) })
	}
}

// addLookup keeps lookup until removeLookup, or for pathWalkTimeout after its end.
func (t *deferralTable) addLookup(nodeID uint64, threadID uint32, lookup *deferredLookup) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.lookups[nodeID] == nil {
		t.lookups[nodeID] = map[uint32]*deferredLookup{}
	}
	t.lookups[nodeID][threadID] = lookup
	go func() {
		<-lookup.done
		time.AfterFunc(pathWalkTimeout, func() { t.removeLookup(nodeID, threadID, lookup) })
	}()
}

func (t *deferralTable) removeLookup(nodeID uint64, threadID uint32, lookup *deferredLookup) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.lookups[nodeID][threadID] == lookup {
		delete(t.lookups[nodeID], threadID)
	}
	if len(t.lookups[nodeID]) == 0 {
		delete(t.lookups, nodeID)
	}
}

// findLookup returns nil if the thread has none in the directory.
func (t *deferralTable) findLookup(nodeID uint64, threadID uint32) *deferredLookup {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lookups[nodeID][threadID]
}

// hasLookups reports whether the kernel must not cache the attributes of the directory.
func (t *deferralTable) hasLookups(nodeID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.lookups[nodeID]) > 0
}

// selectDelay returns 0 for a name that is known to be slow, so that the delays of its threads do not add up.
func (t *deferralTable) selectDelay(nodeID uint64, name string) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, lookup := range t.lookups[nodeID] {
		select {
		case <-lookup.done:
		default:
			if lookup.name == name {
				return 0
			}
		}
	}
	return deferralDelay
}
