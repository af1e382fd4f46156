package segment

import (
	"context"
	"io"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

const spaceRetryDelay = time.Second

// retryWhileFull repeats a change that has returned err, until it has space, ctx ends or isClosing is closed.
func retryWhileFull(ctx context.Context, isClosing <-chan struct{}, err error, change func() error) error {
	for filesystem.IsFull(err) {
		select {
		case <-time.After(spaceRetryDelay):
			err = change()
		case <-isClosing:
			return err
		case <-ctx.Done():
			return err
		}
	}
	return err
}

// runChange runs one of Pebble's changes to the file system. A failed manifest write ends all writing, and Pebble
// repeats a failed flush without a delay. So a change to an open database waits for space, and after any other
// failure for close.
func (d *database) runChange(change func() error) error {
	if d.writeCtx.Err() == nil {
		err := change()
		if filesystem.IsFull(err) && d.isOpen.Load() {
			d.spaceWaiterCount.Add(1)
			async.Notify(d.spaceWaits)
			err = retryWhileFull(d.writeCtx, d.isClosing, err, change)
			d.spaceWaiterCount.Add(-1)
		}
		if err == nil {
			return nil
		}
		d.reportWriteError(err)
	}
	if d.isOpen.Load() {
		<-d.isClosing
	}
	return context.Cause(d.writeCtx)
}

// guardedFS routes Pebble's changes through database.runChange.
type guardedFS struct {
	vfs.FS
	database *database
}

// Lock creates no file, so that a read-only device can be opened. The lock of the location covers the database.
func (guardedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// MkdirAll has nothing to do, because the directory of a database exists before it is opened.
func (guardedFS) MkdirAll(string, os.FileMode) error { return nil }

func (f guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	err := f.database.runChange(func() (err error) {
		file, err = f.FS.Create(name, category)
		return err
	})
	return f.guardFile(file, err)
}

func (f guardedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	err := f.Remove(oldName)
	if err != nil {
		return nil, err
	}
	return f.Create(newName, category)
}

func (f guardedFS) OpenDir(name string) (vfs.File, error) { return f.guardFile(f.FS.OpenDir(name)) }

func (f guardedFS) guardFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return guardedFile{file, f.database}, nil
}

func (f guardedFS) Rename(oldName, newName string) error {
	return f.database.runChange(func() error { return f.FS.Rename(oldName, newName) })
}

func (f guardedFS) Remove(name string) error {
	err := context.Cause(f.database.writeCtx)
	if err != nil {
		return err
	}
	return f.FS.Remove(name)
}

type guardedFile struct {
	vfs.File
	database *database
}

func (f guardedFile) Write(data []byte) (int, error) {
	total := 0
	err := f.database.runChange(func() error {
		count, err := f.File.Write(data[total:])
		total += count
		return err
	})
	return total, err
}

// Pebble panics when some syncs fail. So a failure goes to the database instead,
// which stops every later change and makes waitForFlush fail.
func (f guardedFile) Sync() error     { return f.reportSync(f.File.Sync()) }
func (f guardedFile) SyncData() error { return f.reportSync(f.File.SyncData()) }

func (f guardedFile) reportSync(err error) error {
	if err != nil {
		f.database.reportWriteError(err)
	}
	return nil
}

func (guardedFile) SyncTo(int64) (bool, error)     { return false, nil }
func (guardedFile) Preallocate(int64, int64) error { return nil }
