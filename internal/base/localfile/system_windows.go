package localfile

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/windows"
)

// lockDirectory returns a handle with write access to the directory, which denies that access to other handles.
func lockDirectory(path string) (*os.File, error) {
	encodedPath, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return nil, err
	}
	const shareMode = windows.FILE_SHARE_READ | windows.FILE_SHARE_DELETE
	handle, err := windows.CreateFile(
		encodedPath, windows.FILE_WRITE_DATA, shareMode, nil,
		windows.OPEN_EXISTING, windows.FILE_FLAG_BACKUP_SEMANTICS, 0)
	if errors.Is(err, windows.ERROR_SHARING_VIOLATION) {
		return nil, errLocked
	}
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(handle), path), nil
}

// GetInodeNumber returns 0, since fs.FileInfo exposes no file index on Windows.
func GetInodeNumber(fs.FileInfo) uint64 { return 0 }

// isOwnedByUser leaves the decision to the ACL, which lockDirectory is subject to.
func isOwnedByUser(fs.FileInfo) bool { return true }

// OpenSource opens a regular file for reading. Unlike os.Open, it lets other processes rename and delete the file.
func OpenSource(path string) (*os.File, error) {
	encodedPath, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	const shareMode = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
	handle, err := windows.CreateFile(
		encodedPath, windows.GENERIC_READ, shareMode, nil, windows.OPEN_EXISTING, windows.FILE_ATTRIBUTE_NORMAL, 0)
	if errors.Is(err, windows.ERROR_PATH_NOT_FOUND) && (len(path) >= windows.MAX_PATH) {
		// os.Open adds the prefix that a long path needs before Windows 10.
		return os.Open(path)
	}
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(handle), path), nil
}
