//go:build unix

package localfile

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// lockDirectory returns a file that holds an exclusive lock on the directory until it is closed.
func lockDirectory(path string) (*os.File, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = errLocked
	}
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// GetInodeNumber returns a number that is the same on all hosts that mount a file system.
func GetInodeNumber(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func isOwnedByUser(info fs.FileInfo) bool {
	return int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}

// OpenSource opens a regular file for reading. It does not block if a FIFO has just replaced the file.
func OpenSource(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		// Another process, such as Samba, holds a write lease. A blocking open waits for its release.
		return os.Open(path)
	}
	return file, err
}
