package filesystem

import (
	"crypto/rand"
	"os"

	"golang.org/x/sys/unix"
)

const (
	probeBytes = 4 * PageSize
	// statBlockBytes is the unit of st_blocks.
	statBlockBytes = 512
)

// CanFreePages punches one page of a temporary file, since statfs does not show the clusters of ext4's bigalloc.
func (osFS) CanFreePages(directory string) (bool, error) {
	var status unix.Statfs_t
	err := unix.Statfs(directory, &status)
	// btrfs keeps a whole extent while any part of it is referenced, although st_blocks decreases.
	if err != nil || uint32(status.Type) == unix.BTRFS_SUPER_MAGIC {
		return false, os.NewSyscallError("statfs", err)
	}
	temporary, err := os.CreateTemp(directory, "probe-")
	if err != nil {
		return false, err
	}
	defer temporary.Close()
	err = os.Remove(temporary.Name())
	if err != nil {
		return false, err
	}
	file := &osFile{File: temporary, descriptor: int(temporary.Fd())}
	freedBytes, err := file.measurePunch()
	return freedBytes == PageSize, err
}

// measurePunch fills an empty file, and returns the space that a hole in its first page frees.
func (f *osFile) measurePunch() (freedBytes int64, err error) {
	// A write that extended the file would make XFS preallocate.
	err = f.Truncate(probeBytes)
	if err != nil {
		return 0, err
	}
	incompressible := make([]byte, probeBytes)
	rand.Read(incompressible)
	_, err = f.WriteAt(incompressible, 0)
	if err != nil {
		return 0, err
	}
	filledBytes, err := f.syncAndMeasure()
	if err != nil {
		return 0, err
	}
	err = f.PunchHole(0, PageSize)
	if err != nil {
		return 0, err
	}
	remainingBytes, err := f.syncAndMeasure()
	return filledBytes - remainingBytes, err
}

func (f *osFile) syncAndMeasure() (allocatedBytes int64, err error) {
	err = f.SyncData()
	if err != nil {
		return 0, err
	}
	var status unix.Stat_t
	err = unix.Fstat(f.descriptor, &status)
	return status.Blocks * statBlockBytes, os.NewSyscallError("fstat", err)
}
