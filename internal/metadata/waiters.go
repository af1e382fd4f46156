package metadata

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxWaiters bounds the parked lookups of a server.
const maxWaiters = 100_000

type objectName struct {
	bucketID protocol.BucketID
	key      string
}

// waiter is a parked lookup. Whoever removes it from its waiterSet resumes it.
type waiter struct {
	lookup         *lookup
	timer          *time.Timer
	stopCloseWatch func() bool
}

// waiterSet holds one shard's parked lookups.
type waiterSet struct {
	// changeCount grows before each wake-up. A lookup reads it before the database, so it misses no change.
	changeCount atomic.Uint64
	// serverWaiterCount is shared by the server's sets.
	serverWaiterCount *atomic.Int64

	mutex   sync.Mutex
	waiters map[objectName]map[*waiter]struct{}
}

// park holds l until its key or the shard's leader changes, its connection closes, or timeout passes.
// It returns false, and leaves l with the caller, if the shard has changed since changeCount was read.
func (set *waiterSet) park(l *lookup, changeCount uint64, timeout time.Duration) (isParked bool, err error) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.changeCount.Load() != changeCount {
		return false, nil
	}
	err = l.call.BeginLongPoll()
	if err != nil {
		return false, err
	}
	if set.serverWaiterCount.Add(1) > maxWaiters {
		set.serverWaiterCount.Add(-1)
		return false, protocol.Errorf(protocol.Code_OVERLOADED, "%d lookups are waiting", maxWaiters)
	}
	name := objectName{l.request.BucketId, l.request.Key}
	w := &waiter{lookup: l}
	if set.waiters[name] == nil {
		set.waiters[name] = map[*waiter]struct{}{}
	}
	set.waiters[name][w] = struct{}{}
	// A reply without a change states that the key is still as it was, which needs a new confirmation.
	expire := func() {
		if set.remove(name, w) {
			l.confirmLeadership()
		}
	}
	w.timer = time.AfterFunc(timeout, expire)
	w.stopCloseWatch = context.AfterFunc(l.call.Context(), expire)
	return true, nil
}

func (set *waiterSet) remove(name objectName, w *waiter) (wasParked bool) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	_, wasParked = set.waiters[name][w]
	if wasParked {
		set.removeLocked(name, w)
	}
	return wasParked
}

func (set *waiterSet) removeLocked(name objectName, w *waiter) {
	w.timer.Stop()
	w.stopCloseWatch()
	set.serverWaiterCount.Add(-1)
	delete(set.waiters[name], w)
	if len(set.waiters[name]) == 0 {
		delete(set.waiters, name)
	}
}

// wakeKeys resumes the lookups of changed keys. They need no new confirmation: they were confirmed
// before they were parked, and the applied state has only advanced since.
func (set *waiterSet) wakeKeys(keys []shard.ChangedKey) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.changeCount.Add(1)
	for _, key := range keys {
		set.wakeLocked(objectName{key.BucketID, key.Key})
	}
}

// wakeAll resumes every lookup after a change of leadership, which fails them. A leader installs
// no snapshot, so a snapshot's changes never need to wake a lookup.
func (set *waiterSet) wakeAll() {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.changeCount.Add(1)
	for name := range set.waiters {
		set.wakeLocked(name)
	}
}

func (set *waiterSet) wakeLocked(name objectName) {
	for w := range set.waiters[name] {
		set.removeLocked(name, w)
		w.lookup.enqueue()
	}
}
