package filesystem

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrReplaced means that a path no longer names the file or directory that was opened through it.
var ErrReplaced = errors.New("it has been unmounted, removed or replaced")

// FileID identifies a file or directory. It is unique while the file is open, and may be reused afterwards.
type FileID struct {
	device, inodeNumber uint64
	memoryInode         *inode
}

// GetFileID returns the ID in a result of FS.Stat. It is zero for a file system without IDs.
func GetFileID(info fs.FileInfo) FileID {
	status, isOSFile := info.Sys().(*syscall.Stat_t)
	if isOSFile {
		return FileID{device: status.Dev, inodeNumber: status.Ino}
	}
	memoryInode, _ := info.Sys().(*inode)
	return FileID{memoryInode: memoryInode}
}

// PinnedFS is a file system for the contents of one directory. Once the directory's path names another one,
// it refuses to open, create, rename or remove a file, with ErrReplaced.
//
// The check precedes the call, so one call per goroutine can still reach a directory that replaces the pinned one.
// A caller that acknowledges data must therefore check the file's identity after its sync.
type PinnedFS struct {
	FS
	path string
	id   FileID
	// directory stays open so that id is not reused.
	directory io.Closer
}

// PinDirectory pins the directory that path names now. The caller must close the result.
func PinDirectory(fileSystem FS, path string) (*PinnedFS, error) {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return nil, err
	}
	info, err := directory.Stat()
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return &PinnedFS{FS: fileSystem, path: path, id: GetFileID(info), directory: directory}, nil
}

// Close releases the directory, so that its file system can be unmounted.
func (p *PinnedFS) Close() error { return p.directory.Close() }

// CheckPath returns nil if the path still names the pinned directory.
func (p *PinnedFS) CheckPath() error {
	info, err := p.Stat(p.path)
	if IsMissing(err) || ((err == nil) && (GetFileID(info) != p.id)) {
		return fmt.Errorf("directory %s: %w", p.path, ErrReplaced)
	}
	return err
}

// IsMissing reports whether err means that a path, or a directory in it, does not exist.
func IsMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

func openPinned[File any](p *PinnedFS, open func() (File, error)) (file File, err error) {
	err = p.CheckPath()
	if err != nil {
		return file, err
	}
	return open()
}

func (p *PinnedFS) runChange(change func() error) error {
	err := p.CheckPath()
	if err != nil {
		return err
	}
	return change()
}

// Create implements FS.
func (p *PinnedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return openPinned(p, func() (vfs.File, error) { return p.FS.Create(name, category) })
}

// Open implements FS.
func (p *PinnedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return openPinned(p, func() (vfs.File, error) { return p.FS.Open(name, options...) })
}

// CreateDataFile implements FS.
func (p *PinnedFS) CreateDataFile(name string) (DataFile, error) {
	return openPinned(p, func() (DataFile, error) { return p.FS.CreateDataFile(name) })
}

// OpenDataFile implements FS.
func (p *PinnedFS) OpenDataFile(name string) (DataFile, error) {
	return openPinned(p, func() (DataFile, error) { return p.FS.OpenDataFile(name) })
}

// OpenReadOnlyDataFile implements FS.
func (p *PinnedFS) OpenReadOnlyDataFile(name string) (DataFile, error) {
	return openPinned(p, func() (DataFile, error) { return p.FS.OpenReadOnlyDataFile(name) })
}

// Remove implements FS.
func (p *PinnedFS) Remove(name string) error {
	return p.runChange(func() error { return p.FS.Remove(name) })
}

// RemoveAll implements FS.
func (p *PinnedFS) RemoveAll(name string) error {
	return p.runChange(func() error { return p.FS.RemoveAll(name) })
}

// Rename implements FS.
func (p *PinnedFS) Rename(oldName, newName string) error {
	return p.runChange(func() error { return p.FS.Rename(oldName, newName) })
}

// MkdirAll implements FS.
func (p *PinnedFS) MkdirAll(name string, mode os.FileMode) error {
	return p.runChange(func() error { return p.FS.MkdirAll(name, mode) })
}
