package localfile

import (
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// Linux write-protects a page in every mapping when it starts its writeback. Unlike a file lease, which would detect
// the writers themselves, that needs no ownership, and neither fails nor suspends another process's open.

func getPageCleaner(file *os.File, inode inodeState) pageCleaner {
	return func(maxDirtyBytes int64) (isClean bool) {
		// Unlike Fd, Control is safe while the end of a context closes the file.
		raw, err := file.SyscallConn()
		if err == nil {
			_ = raw.Control(func(descriptor uintptr) { isClean = cleanPages(descriptor, inode, maxDirtyBytes) })
		}
		return isClean
	}
}

// cleanPages is a pageCleaner for descriptor.
func cleanPages(descriptor uintptr, inode inodeState, maxDirtyBytes int64) (isClean bool) {
	if inode.stampsEveryWriter {
		// A write(2) sets the timestamps at its start, and holds the inode's lock to its end. On ext4 and Btrfs, this
		// seek waits for that lock, and then fails without a change of the offset. On XFS, every read waits for it.
		_, _ = unix.Seek(int(descriptor), math.MaxInt64, unix.SEEK_DATA)
	}
	dirtyBytes := countDirtyBytes(descriptor)
	if (dirtyBytes == unknownDirtyBytes) && (maxDirtyBytes >= minLargeFileBytes/maxWritebackDivisor) {
		maxDirtyBytes = unknownDirtyBytes
	}
	if (dirtyBytes == 0) || (dirtyBytes > maxDirtyBytes) {
		return dirtyBytes == 0
	}
	if dirtyBytes != unknownDirtyBytes {
		// This form does not wait for the disk, but may skip pages.
		_ = unix.SyncFileRange(int(descriptor), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
		if countDirtyBytes(descriptor) == 0 {
			return true
		}
	}
	err := unix.SyncFileRange(int(descriptor), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	return (err == nil) && ((dirtyBytes == unknownDirtyBytes) || (countDirtyBytes(descriptor) == 0))
}

const unknownDirtyBytes = math.MaxInt64

// countDirtyBytes returns unknownDirtyBytes before Linux 6.5, and from 6.14 for a file that the process cannot write.
func countDirtyBytes(descriptor uintptr) int64 {
	var status unix.Cachestat_t
	err := unix.Cachestat(uint(descriptor), &unix.CachestatRange{}, &status, 0)
	if err != nil {
		return unknownDirtyBytes
	}
	return int64(status.Dirty) * int64(os.Getpagesize())
}
