package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// deferredLockFS is for a directory that may be read-only at the start, or replaced later. It locks lockPath before it
// creates a file, which is how each write of the agent begins.
type deferredLockFS struct {
	vfs.FS
	lockPath string
	// mutex serializes acquireLock. Close does not take it, because the device may hang.
	mutex    sync.Mutex
	lock     atomic.Pointer[io.Closer]
	isClosed atomic.Bool
}

func (f *deferredLockFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	err := f.acquireLock()
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", f.lockPath, err)
	}
	return f.FS.Create(name, category)
}

func (f *deferredLockFS) acquireLock() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if (f.lock.Load() == nil) && !f.isClosed.Load() {
		lock, err := f.Lock(f.lockPath)
		if err != nil {
			return err
		}
		f.lock.Store(&lock)
	}
	if f.isClosed.Load() {
		return errors.Join(fs.ErrClosed, f.Close())
	}
	return nil
}

// Close releases the lock, if it is held.
func (f *deferredLockFS) Close() error {
	f.isClosed.Store(true)
	return f.releaseLock()
}

// renewLock locks the file that lockPath names now. It fails if the directory is absent.
func (f *deferredLockFS) renewLock() error {
	_ = f.releaseLock() // The previous file may be on a failed device.
	return f.acquireLock()
}

func (f *deferredLockFS) releaseLock() error {
	lock := f.lock.Swap(nil)
	if lock == nil {
		return nil
	}
	return (*lock).Close()
}
