package localfile

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// These magic numbers of statfs(2) belong to file systems outside the kernel's tree.
const (
	zfsMagic    = 0x2fc12fc1
	lustreMagic = 0x0bd00bd0
	gpfsMagic   = 0x47504653
)

// ntfs3Magic is missing from package unix.
const ntfs3Magic = 0x7366746e

func getChangeUnixNs(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Ctim.Nano() }

func readInode(file *os.File, info fs.FileInfo) inodeState {
	var fileSystemType uint32
	raw, err := file.SyscallConn()
	if err == nil {
		_ = raw.Control(func(descriptor uintptr) { fileSystemType = getFileSystemType(descriptor) })
	}
	inode := describeFileSystem(fileSystemType)
	inode.number, inode.changedUnixNs = GetInodeNumber(info), getChangeUnixNs(info)
	status := info.Sys().(*syscall.Stat_t)
	inode.device, inode.isOwned = status.Dev, hasOwnerRights(status.Uid)
	return inode
}

var getUserID = sync.OnceValue(os.Geteuid)

func hasOwnerRights(ownerID uint32) bool { return (getUserID() == 0) || (getUserID() == int(ownerID)) }

// readBirthUnixNs returns 0 if the file system reports no lasting birth time. overlayfs changes it at a copy-up.
func readBirthUnixNs(path string) int64 {
	var fileSystem unix.Statfs_t
	var status unix.Statx_t
	err := errors.Join(unix.Statfs(path, &fileSystem), unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status))
	if (err != nil) || (status.Mask&unix.STATX_BTIME == 0) || (fileSystem.Type == unix.OVERLAYFS_SUPER_MAGIC) {
		return 0
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
}

// describeFileSystem returns the attributes that all inodes of a file system share.
func describeFileSystem(fileSystemType uint32) (inode inodeState) {
	switch fileSystemType {
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.HUGETLBFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		// A file system in memory has no writeback, so a store to a page that is mapped updates no timestamp. A mapping
		// on overlayfs holds only the upper layer's file, which may be in memory.
		inode = inodeState{hidesMappedWrites: true, hasChangeTime: true, isLocal: true}
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC:
		inode = inodeState{stampsEveryWriter: true, hasChangeTime: true, isLocal: true}
	case unix.F2FS_SUPER_MAGIC, zfsMagic:
		inode = inodeState{hasChangeTime: true, isLocal: true}
	case unix.CEPH_SUPER_MAGIC, lustreMagic, gpfsMagic:
		inode = inodeState{hasChangeTime: true, isCoherent: true}
	case unix.NFS_SUPER_MAGIC:
		// Only the options of the mount show whether it is coherent.
		inode = inodeState{hasChangeTime: true}
	case unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, ntfs3Magic, unix.ISOFS_SUPER_MAGIC, unix.UDF_SUPER_MAGIC,
		unix.SQUASHFS_MAGIC, unix.EROFS_SUPER_MAGIC_V1, unix.BCACHEFS_SUPER_MAGIC:
		inode = inodeState{isLocal: true}
	}
	inode.isCoherent = inode.isCoherent || inode.isLocal
	return inode
}
