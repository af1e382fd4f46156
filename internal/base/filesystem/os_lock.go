package filesystem

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// Lock replaces vfs.Default's, which opens the file under a process-wide mutex, so that one frozen file system blocks
// the locks of all others. An open file description lock excludes that POSIX lock, and any other in this process.
func (osFS) Lock(name string) (io.Closer, error) {
	file, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	lock := osLock{file}
	err = lock.setLockType(unix.F_WRLCK)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return lock, nil
}

type osLock struct{ file *os.File }

func (l osLock) setLockType(lockType int16) error {
	return unix.FcntlFlock(l.file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: lockType})
}

// Close unlocks explicitly, because a forked child shares the file until its exec.
func (l osLock) Close() error { return errors.Join(l.setLockType(unix.F_UNLCK), l.file.Close()) }
