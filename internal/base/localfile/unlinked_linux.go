package localfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// createUnlinkedFile creates a file that appears at path only after linkFile.
// It fails on a file system that cannot create or link such a file, as on NFS, and if /proc is not mounted.
func createUnlinkedFile(path string, mode fs.FileMode) (*os.File, error) {
	file, err := openUnlinkedFile(path, mode)
	if (err != nil) || describeFileSystem(getFileSystemType(file.Fd())).isLocal {
		return file, err
	}
	// A FUSE daemon may implement O_TMPFILE without link, so this empty file tests that before any content is written.
	linkErr := linkFile(file)
	closeErr := file.Close()
	if linkErr != nil {
		return nil, linkErr
	}
	err = errors.Join(closeErr, os.Remove(path))
	if err != nil {
		return nil, err
	}
	return openUnlinkedFile(path, mode)
}

func openUnlinkedFile(path string, mode fs.FileMode) (*os.File, error) {
	descriptor, err := unix.Open(filepath.Dir(path), unix.O_WRONLY|unix.O_TMPFILE|unix.O_CLOEXEC, uint32(mode))
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), path)
	_, err = os.Stat(getDescriptorPath(file))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// linkFile gives a result of createUnlinkedFile its name.
func linkFile(file *os.File) error {
	err := unix.Linkat(unix.AT_FDCWD, getDescriptorPath(file), unix.AT_FDCWD, file.Name(), unix.AT_SYMLINK_FOLLOW)
	if err != nil {
		return &fs.PathError{Op: "link", Path: file.Name(), Err: err}
	}
	return nil
}

func getDescriptorPath(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }
