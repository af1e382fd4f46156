package mirror

import (
	"context"
	"sync"
)

// keyLocks keeps one process from transferring a key twice at a time. No safety property depends on it.
type keyLocks struct {
	mutex sync.Mutex
	// released has a channel for each locked key, which is closed when the key is unlocked.
	released map[string]chan struct{}
}

// lockItems locks the keys that are free, and returns the other items as busy.
func (l *keyLocks) lockItems(items []*item) (locked, busy []*item, unlock func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.released == nil {
		l.released = map[string]chan struct{}{}
	}
	released := make(chan struct{})
	for _, it := range items {
		if l.released[it.key] == nil {
			l.released[it.key] = released
			locked = append(locked, it)
		} else {
			busy = append(busy, it)
		}
	}
	return locked, busy, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, it := range locked {
			delete(l.released, it.key)
		}
		close(released)
	}
}

// waitForKey returns once the current holder of key, if any, has unlocked it, or ctx has ended.
func (l *keyLocks) waitForKey(ctx context.Context, key string) {
	l.mutex.Lock()
	released := l.released[key]
	l.mutex.Unlock()
	if released != nil {
		select {
		case <-released:
		case <-ctx.Done():
		}
	}
}

// runLocked calls process for each item once, while its key is locked. It holds no lock while it waits for one.
func (l *keyLocks) runLocked(ctx context.Context, items []*item, process func([]*item) error) error {
	for (len(items) > 0) && (ctx.Err() == nil) {
		locked, busy, unlock := l.lockItems(items)
		var err error
		if len(locked) > 0 {
			err = process(locked)
		}
		unlock()
		if err != nil {
			return err
		}
		for _, it := range busy {
			l.waitForKey(ctx, it.key)
		}
		items = busy
	}
	return ctx.Err()
}
