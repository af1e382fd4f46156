package mirror

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"
)

// keyLocks keeps one process from transferring a key twice at a time. No safety property depends on it.
type keyLocks struct {
	mutex   sync.Mutex
	holders map[string]*keyHolder
	// lastSequence is the highest item.lockSequence.
	lastSequence uint64
}

// keyHolder is the lock of one key.
type keyHolder struct {
	item *item
	// released is created by the first waiter, and closed when the key is unlocked.
	released chan struct{}
}

// lockItems locks the keys that are free, and returns the other items as busy.
func (l *keyLocks) lockItems(items []*item) (locked, busy []*item) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.holders == nil {
		l.holders = map[string]*keyHolder{}
	}
	for _, it := range items {
		if l.holders[it.key] == nil {
			l.holders[it.key] = &keyHolder{item: it}
			l.lastSequence++
			it.lockSequence = l.lastSequence
			locked = append(locked, it)
		} else {
			busy = append(busy, it)
		}
	}
	return locked, busy
}

// unlockItems ignores an item that no longer holds its key.
func (l *keyLocks) unlockItems(items ...*item) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, it := range items {
		holder := l.holders[it.key]
		if (holder != nil) && (holder.item == it) {
			delete(l.holders, it.key)
			if holder.released != nil {
				close(holder.released)
			}
		}
	}
}

// waitForKey returns once the current holder of key, if any, has unlocked it, or ctx has ended.
func (l *keyLocks) waitForKey(ctx context.Context, key string) {
	l.mutex.Lock()
	holder := l.holders[key]
	if (holder != nil) && (holder.released == nil) {
		holder.released = make(chan struct{})
	}
	l.mutex.Unlock()
	if holder != nil {
		select {
		case <-holder.released:
		case <-ctx.Done():
		}
	}
}

// runLocked calls process for each item once, while its key is locked. process may unlock keys earlier.
// The calls are concurrent, so that no busy key delays a free one.
func (l *keyLocks) runLocked(ctx context.Context, items []*item, process func([]*item) error) error {
	var calls errgroup.Group
	for (len(items) > 0) && (ctx.Err() == nil) {
		locked, busy := l.lockItems(items)
		if len(locked) > 0 {
			calls.Go(func() error {
				defer l.unlockItems(locked...)
				return process(locked)
			})
		}
		for _, it := range busy {
			l.waitForKey(ctx, it.key)
		}
		items = busy
	}
	return cmp.Or(calls.Wait(), ctx.Err())
}
