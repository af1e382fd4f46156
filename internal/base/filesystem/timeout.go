package filesystem

import (
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// timeoutTick is the unit in which a timeout is counted, so that a pause of the whole process counts only once.
const timeoutTick = time.Second

// WithTimeouts returns a file system whose vfs.FS calls fail with os.ErrDeadlineExceeded instead of waiting for a
// hung device. Such a call continues in the background and may still take effect. Until it returns, further calls
// of its kind fail at once. Each call costs a goroutine and a copy of its data. Data files have no timeouts.
func WithTimeouts(inner FS, readTimeout, writeTimeout time.Duration) FS {
	return &timeoutFS{FS: inner, reads: &callTimer{timeout: readTimeout}, writes: &callTimer{timeout: writeTimeout}}
}

// callTimer limits one kind of call.
type callTimer struct {
	timeout time.Duration
	// overdueCount counts the calls that have timed out and not returned.
	overdueCount atomic.Int32
}

func (t *callTimer) newError(path string) error {
	return fmt.Errorf("the device of %s has not answered for %s: %w", path, t.timeout, os.ErrDeadlineExceeded)
}

// callWithTimeout closes the result of a call that succeeds after its timeout.
func callWithTimeout[Result any](timer *callTimer, path string, call func() (Result, error)) (Result, error) {
	var result, zero Result
	if timer.overdueCount.Load() > 0 {
		return zero, timer.newError(path)
	}
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	for range timer.timeout / timeoutTick {
		select {
		case err := <-done:
			return result, err
		case <-time.After(timeoutTick):
		}
	}
	timer.overdueCount.Add(1)
	go func() {
		defer timer.overdueCount.Add(-1)
		err := <-done
		closer, isCloser := any(result).(io.Closer)
		if (err == nil) && isCloser {
			_ = closer.Close()
		}
	}()
	return zero, timer.newError(path)
}

func (t *callTimer) runCall(path string, call func() error) error {
	_, err := callWithTimeout(t, path, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

type timeoutFS struct {
	FS
	reads, writes *callTimer
}

func (f *timeoutFS) openFile(timer *callTimer, name string, open func() (vfs.File, error)) (vfs.File, error) {
	file, err := callWithTimeout(timer, name, open)
	if err != nil {
		return nil, err
	}
	return &timeoutFile{File: file, fileSystem: f, name: name}, nil
}

func (f *timeoutFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(f.writes, name, func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *timeoutFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(f.reads, name, func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

func (f *timeoutFS) OpenDir(name string) (vfs.File, error) {
	return f.openFile(f.reads, name, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f *timeoutFS) Remove(name string) error {
	return f.writes.runCall(name, func() error { return f.FS.Remove(name) })
}

func (f *timeoutFS) RemoveAll(name string) error {
	return f.writes.runCall(name, func() error { return f.FS.RemoveAll(name) })
}

func (f *timeoutFS) Rename(oldName, newName string) error {
	return f.writes.runCall(oldName, func() error { return f.FS.Rename(oldName, newName) })
}

func (f *timeoutFS) MkdirAll(name string, mode os.FileMode) error {
	return f.writes.runCall(name, func() error { return f.FS.MkdirAll(name, mode) })
}

func (f *timeoutFS) Lock(name string) (io.Closer, error) {
	return callWithTimeout(f.writes, name, func() (io.Closer, error) { return f.FS.Lock(name) })
}

func (f *timeoutFS) List(name string) ([]string, error) {
	return callWithTimeout(f.reads, name, func() ([]string, error) { return f.FS.List(name) })
}

func (f *timeoutFS) Stat(name string) (vfs.FileInfo, error) {
	return callWithTimeout(f.reads, name, func() (vfs.FileInfo, error) { return f.FS.Stat(name) })
}

func (f *timeoutFS) GetDiskUsage(name string) (vfs.DiskUsage, error) {
	return callWithTimeout(f.reads, name, func() (vfs.DiskUsage, error) { return f.FS.GetDiskUsage(name) })
}

// timeoutFile passes private buffers to File, because a call that has timed out keeps using them.
type timeoutFile struct {
	vfs.File
	fileSystem *timeoutFS
	name       string
}

func (f *timeoutFile) readInto(data []byte, read func([]byte) (int, error)) (int, error) {
	private := make([]byte, len(data))
	count, err := callWithTimeout(f.fileSystem.reads, f.name, func() (int, error) { return read(private) })
	return copy(data, private[:count]), err
}

func (f *timeoutFile) Read(data []byte) (int, error) { return f.readInto(data, f.File.Read) }

func (f *timeoutFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.readInto(data, func(private []byte) (int, error) { return f.File.ReadAt(private, offset) })
}

func (f *timeoutFile) Write(data []byte) (int, error) {
	private := slices.Clone(data)
	return callWithTimeout(f.fileSystem.writes, f.name, func() (int, error) { return f.File.Write(private) })
}

func (f *timeoutFile) Sync() error     { return f.fileSystem.writes.runCall(f.name, f.File.Sync) }
func (f *timeoutFile) SyncData() error { return f.fileSystem.writes.runCall(f.name, f.File.SyncData) }

// Prefetch is only advice, and could block.
func (*timeoutFile) Prefetch(int64, int64) error { return nil }
