package filesystem

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// SyncAndEvict makes later reads of a file return what a power loss would leave of it. Recovery calls it before
// it reads a file that an earlier process was writing.
//
// A sync alone is not enough. When a writeback fails, Linux marks the pages clean, keeps their new contents and
// reports the error once, so the next sync succeeds although the device lacks them.
func SyncAndEvict(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	err = file.SyncData()
	if err == nil {
		err = evictCleanPages(file)
	}
	return errors.Join(err, file.Close())
}

func evictCleanPages(file vfs.File) error {
	monitored, isMonitored := file.(*monitoredFile)
	if isMonitored {
		file = monitored.File
	}
	simulated, isSimulated := file.(interface{ EvictCleanPages() })
	if isSimulated {
		simulated.EvictCleanPages()
	}
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}
