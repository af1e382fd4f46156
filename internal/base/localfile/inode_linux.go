package localfile

import (
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// These magic numbers of statfs(2) belong to file systems outside the kernel's tree.
const (
	zfsMagic    = 0x2fc12fc1
	lustreMagic = 0x0bd00bd0
	gpfsMagic   = 0x47504653
)

func getChangeUnixNs(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Ctim.Nano() }

func readInode(file *os.File, info fs.FileInfo) inodeState {
	var fileSystemType uint32
	raw, err := file.SyscallConn()
	if err == nil {
		_ = raw.Control(func(descriptor uintptr) { fileSystemType = getFileSystemType(descriptor) })
	}
	inode := describeFileSystem(fileSystemType)
	inode.number, inode.changedUnixNs = GetInodeNumber(info), getChangeUnixNs(info)
	return inode
}

// describeFileSystem returns the attributes that all inodes of a file system share.
func describeFileSystem(fileSystemType uint32) (inode inodeState) {
	switch fileSystemType {
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.HUGETLBFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		// A file system in memory has no writeback, so a store to a page that is mapped updates no timestamp. A mapping
		// on overlayfs holds only the upper layer's file, which a lease does not cover, and which may be in memory.
		inode.hidesMappedWrites = true
		inode.hasChangeTime = true
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC:
		inode.stampsEveryWriter = true
		inode.hasChangeTime = true
	case unix.F2FS_SUPER_MAGIC, zfsMagic, unix.NFS_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, lustreMagic, gpfsMagic:
		inode.hasChangeTime = true
	}
	return inode
}
