//go:build unix

package localfile

import (
	"errors"
	"fmt"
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

// GetFileID returns the device and inode numbers, which identify a file on one host in every mount namespace.
func GetFileID(info fs.FileInfo) string {
	status := info.Sys().(*syscall.Stat_t)
	return fmt.Sprintf("%d:%d", status.Dev, status.Ino)
}

func isOwnedByUser(info fs.FileInfo) bool {
	return int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}
