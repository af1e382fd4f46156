// Package filesystem is the boundary for all disk I/O. It extends Pebble's
// vfs.FS with the sparse, vectored files that the segment store needs, and has
// two implementations: the operating system's, and Memory for simulated faults.
package filesystem

import (
	"errors"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PageSize is the unit in which files are allocated, punched and made durable.
const PageSize = 4096

// FS is a file system that can also open data files.
type FS interface {
	vfs.FS
	// CreateDataFile creates an empty file. It fails if name exists.
	CreateDataFile(name string) (DataFile, error)
	// OpenDataFile opens an existing file for reading and writing. If it is write-protected, only the changes fail.
	OpenDataFile(name string) (DataFile, error)
	// OpenReadOnlyDataFile is OpenDataFile for reads and syncs only. It does not wait for a frozen file system.
	OpenReadOnlyDataFile(name string) (DataFile, error)
	// ReadUncachedAt fills data from the device, whatever the page cache holds. offset is a multiple of PageSize.
	ReadUncachedAt(name string, data []byte, offset int64) error
	// CanFreePages reports whether a hole of one page frees that page, in the file system of a directory.
	CanFreePages(directory string) (bool, error)
	// FindMountPoint returns where the file system of an absolute path is mounted. The path need not exist.
	FindMountPoint(path string) (string, error)
	// FindMountID identifies the mount that contains an absolute path. It follows no symbolic link, so it waits for no
	// device. An ID is not reused while a descriptor or a system call uses its mount, even after a lazy unmount.
	FindMountID(path string) (int, error)
	// DetectMedium returns the kind of device that holds an absolute path. The path need not exist.
	DetectMedium(path string) Medium
}

// DataFile is a sparse file with positional I/O. Its methods may be called
// concurrently, except for Close. No change is durable before SyncData returns.
type DataFile interface {
	io.ReaderAt
	io.Closer
	// ReadCachedAt fills data if that needs no wait for the device, and reports
	// whether it did. ReadAt reports the errors.
	ReadCachedAt(data []byte, offset int64) bool
	// WriteVectorAt writes the concatenation of buffers. It may modify the
	// elements of buffers, but not the bytes that they refer to.
	WriteVectorAt(buffers [][]byte, offset int64) error
	// SyncData makes the file's contents and size durable.
	SyncData() error
	// PunchHole zeroes a page-aligned range, and deallocates it if FS.CanFreePages. The size is unchanged.
	PunchHole(offset, length int64) error
	// Truncate sets the size.
	Truncate(size int64) error
	// GetSize returns the size, holes included.
	GetSize() (int64, error)
	// GetID returns the identity of the open file, without a system call.
	GetID() FileID
	// ListExtents returns the ranges between the holes, in order. It reads no data.
	ListExtents() ([]Extent, error)
}

// Extent is the bytes [Start, End) of a file.
type Extent struct{ Start, End int64 }

// CachedFile is a DataFile whose pages the kernel can pass to a socket without a copy.
type CachedFile interface {
	DataFile
	// Prefetch returns once a range is in the page cache, or with the error that reading it would give.
	Prefetch(offset, length int64) error
	// StartReadAhead queues the reads of a range that is not in the page cache, in order.
	StartReadAhead(offset, length int64)
	// WriteUncachedAt is WriteVectorAt, but bypasses the page cache if the file system allows that and each buffer
	// consists of whole pages of memory. It too requires SyncData.
	WriteUncachedAt(buffers [][]byte, offset int64) error
	// GetDescriptor returns the file descriptor, which is valid until Close.
	GetDescriptor() int
}

// IsFull reports whether err means that the file system or a quota has no space left.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsLocked reports whether FS.Lock returned err because the lock is held.
func IsLocked(err error) bool { return errors.Is(err, syscall.EAGAIN) }

// SyncDirectory makes the creations, renames and removals in a directory durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory creates path and its missing parents durably.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	parent := fileSystem.PathDir(path)
	_, err := fileSystem.Stat(parent)
	if err != nil && parent != path {
		err := CreateDirectory(fileSystem, parent)
		if err != nil {
			return err
		}
	}
	err = fileSystem.MkdirAll(path, 0o700)
	if err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}

// ReadFile returns the contents of a file.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// ReplaceFile durably sets the contents of path. A crash leaves the old or the
// new contents. Calls for one path must not overlap.
func ReplaceFile(fileSystem vfs.FS, path string, contents []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// vfs.File.Write may modify its argument.
	_, err = file.Write(append([]byte(nil), contents...))
	if err == nil {
		err = file.Sync()
	}
	err = errors.Join(err, file.Close())
	if err != nil {
		return err
	}
	err = fileSystem.Rename(temporaryPath, path)
	if err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(path))
}
