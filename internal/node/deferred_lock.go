package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

const lockCheckInterval = time.Second

// deferredLockFS is for a directory that may be read-only at the start, or replaced later. It locks lockPath before it
// creates a file or opens one for writing, which is how each write of the agent begins.
type deferredLockFS struct {
	vfs.FS
	lockPath string
	// mutex serializes acquireLock. Close does not take it, because the device may hang.
	mutex    sync.Mutex
	lock     atomic.Pointer[fileLock]
	isClosed atomic.Bool
}

// fileLock is a held lock on the file with fileID.
type fileLock struct {
	io.Closer
	fileID filesystem.FileID
}

func (f *deferredLockFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.releaseReplacedLock()
	err := f.acquireLock()
	if err != nil {
		return nil, err
	}
	return f.FS.Create(name, category)
}

func (f *deferredLockFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	err := f.acquireLock()
	if err != nil {
		return nil, err
	}
	return f.FS.OpenReadWrite(name, category, options...)
}

func (f *deferredLockFS) acquireLock() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if (f.lock.Load() == nil) && !f.isClosed.Load() {
		lock, err := f.Lock(f.lockPath)
		if err != nil {
			return fmt.Errorf("lock %s: %w", f.lockPath, err)
		}
		info, err := f.Stat(f.lockPath)
		if err != nil {
			return errors.Join(err, lock.Close())
		}
		f.lock.Store(&fileLock{lock, filesystem.GetFileID(info)})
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
	return lock.Close()
}

// releaseReplacedLock releases the lock if lockPath names another file, as after a remount.
// It reports whether lockPath names a file.
func (f *deferredLockFS) releaseReplacedLock() (isPresent bool) {
	lock := f.lock.Load()
	info, err := f.Stat(f.lockPath)
	if (err != nil) || (lock == nil) || (lock.fileID == filesystem.GetFileID(info)) {
		return err == nil
	}
	isOwner := f.lock.CompareAndSwap(lock, nil)
	if isOwner {
		_ = lock.Close() // The previous file may be on a failed device.
	}
	return true
}

// followReplacements keeps the file that lockPath names locked, also while nothing is written, until ctx ends.
// It creates no file, since the directory's mount may be missing.
func (f *deferredLockFS) followReplacements(ctx context.Context) {
	for async.Sleep(ctx, lockCheckInterval) == nil {
		isPresent := f.releaseReplacedLock()
		if isPresent {
			_ = f.acquireLock() // The next Create reports a failure.
		}
	}
}
