package filesystem

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A descriptor outlives the removal, renaming or unmounting of its file, so a successful sync does not show that a
// restart would find the data. The checks in this file do. See journal/disk-identity.md.

var errTruncated = errors.New("it has been truncated")

// IsFileLost reports whether err means that a file or directory in use was removed, replaced or truncated.
func IsFileLost(err error) bool { return errors.Is(err, ErrReplaced) || errors.Is(err, errTruncated) }

// CheckFile requires that path names a file of at least minBytes, which has expectedID unless that is zero.
func CheckFile(fileSystem vfs.FS, path string, expectedID FileID, minBytes int64) error {
	info, err := fileSystem.Stat(path)
	if IsMissing(err) {
		return fmt.Errorf("file %s: %w", path, ErrReplaced)
	}
	if err != nil {
		return err
	}
	if (expectedID != FileID{}) && (GetFileID(info) != expectedID) {
		return fmt.Errorf("file %s: %w", path, ErrReplaced)
	}
	return CheckSize(path, info.Size(), minBytes)
}

// CheckSize returns an error that satisfies IsFileLost if sizeBytes is below minBytes.
func CheckSize(path string, sizeBytes, minBytes int64) error {
	if sizeBytes < minBytes {
		return fmt.Errorf("file %s has %d bytes, expected at least %d: %w", path, sizeBytes, minBytes, errTruncated)
	}
	return nil
}

// ReachableFile is a file whose syncs fail once it has been removed, renamed or replaced, or truncated below the end of
// a WriteAt. WriteAt must not overlap other calls.
type ReachableFile struct {
	vfs.File
	fileSystem vfs.FS
	path       string
	id         FileID
	sizeBytes  int64
}

// NewReachableFile takes ownership of file, which was opened at path.
func NewReachableFile(fileSystem vfs.FS, path string, file vfs.File) (*ReachableFile, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &ReachableFile{file, fileSystem, path, GetFileID(info), info.Size()}, nil
}

// GetSize returns the initial size or the highest end of a WriteAt, without a system call.
func (f *ReachableFile) GetSize() int64 { return f.sizeBytes }

// CheckPath returns nil if the path still names the file, with at least GetSize bytes.
func (f *ReachableFile) CheckPath() error { return CheckFile(f.fileSystem, f.path, f.id, f.sizeBytes) }

// WriteAt implements vfs.File.
func (f *ReachableFile) WriteAt(data []byte, offset int64) (int, error) {
	end := offset + int64(len(data))
	if end < f.sizeBytes {
		return f.File.WriteAt(data, offset)
	}
	// This write would restore the size of a truncated file.
	err := f.CheckPath()
	if err != nil {
		return 0, err
	}
	count, err := f.File.WriteAt(data, offset)
	if err == nil {
		f.sizeBytes = end
	}
	return count, err
}

// Sync implements vfs.File.
func (f *ReachableFile) Sync() error { return f.checkAfterSync(f.File.Sync()) }

// SyncData implements vfs.File.
func (f *ReachableFile) SyncData() error { return f.checkAfterSync(f.File.SyncData()) }

func (f *ReachableFile) checkAfterSync(syncErr error) error {
	if syncErr != nil {
		return syncErr
	}
	return f.CheckPath()
}

// ReachableFS is a file system whose Create returns a ReachableFile.
type ReachableFS struct{ vfs.FS }

// Create implements vfs.FS.
func (r ReachableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := r.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	reachable, err := NewReachableFile(r.FS, name, file)
	if err != nil {
		return nil, err
	}
	return reachable, nil
}
