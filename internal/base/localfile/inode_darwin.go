package localfile

import (
	"io/fs"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

func readInode(file *os.File, info fs.FileInfo) inodeState {
	status := info.Sys().(*syscall.Stat_t)
	var fileSystem unix.Statfs_t
	raw, err := file.SyscallConn()
	if err == nil {
		// The type stays empty after an error.
		_ = raw.Control(func(descriptor uintptr) { _ = unix.Fstatfs(int(descriptor), &fileSystem) })
	}
	fileSystemType := unix.ByteSliceToString(fileSystem.Fstypename[:])
	return inodeState{
		number: status.Ino, changedUnixNs: status.Ctimespec.Nano(),
		hasChangeTime: slices.Contains([]string{"apfs", "hfs", "nfs"}, fileSystemType),
		isCoherent:    fileSystem.Flags&unix.MNT_LOCAL != 0,
	}
}
