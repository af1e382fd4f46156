package filesystem

import (
	"github.com/cockroachdb/pebble/v2/vfs"
)

// RetryWhileFull returns a file system that repeats an operation which fails for lack of space, for as long as
// waitForSpace returns true. To its users, a full disk then looks like a slow one.
// A failed sync is never repeated, since the kernel may have dropped its pages.
func RetryWhileFull(fileSystem vfs.FS, waitForSpace func() bool) vfs.FS {
	return &retryingFS{FS: fileSystem, waitForSpace: waitForSpace}
}

type retryingFS struct {
	vfs.FS
	waitForSpace func() bool
}

func (r *retryingFS) runOperation(operation func() error) error {
	for {
		err := operation()
		if !IsFull(err) {
			return err
		}
		mayRetry := r.waitForSpace()
		if !mayRetry {
			return err
		}
	}
}

func (r *retryingFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := r.runOperation(func() (err error) {
		file, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return &retryingFile{File: file, fileSystem: r}, nil
}

func (r *retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return r.openFile(func() (vfs.File, error) { return r.FS.Create(name, category) })
}

func (r *retryingFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	return r.openFile(func() (vfs.File, error) { return r.FS.OpenReadWrite(name, category, options...) })
}

func (r *retryingFS) Rename(oldName, newName string) error {
	return r.runOperation(func() error { return r.FS.Rename(oldName, newName) })
}

func (r *retryingFS) Unwrap() vfs.FS { return r.FS }

type retryingFile struct {
	vfs.File
	fileSystem *retryingFS
}

func (f *retryingFile) Write(data []byte) (writtenCount int, err error) {
	err = f.fileSystem.runOperation(func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return err
	})
	return writtenCount, err
}

func (f *retryingFile) WriteAt(data []byte, offset int64) (writtenCount int, err error) {
	err = f.fileSystem.runOperation(func() (err error) {
		writtenCount, err = f.File.WriteAt(data, offset)
		return err
	})
	return writtenCount, err
}
