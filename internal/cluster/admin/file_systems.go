package admin

import (
	"net"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// FileSystemSet lets a sum of capacities count a file system once, however many disks are on it.
type FileSystemSet map[fileSystemKey]bool

// fileSystemKey has a diskID only if the mount point is unknown.
type fileSystemKey struct {
	host, mountPoint string
	capacityBytes    uint64
	diskID           protocol.DiskID
}

// AddDisk reports whether disk is the first on its file system.
func (s FileSystemSet) AddDisk(disk DiskStatus) bool {
	isFirst := !s[disk.fileSystem]
	s[disk.fileSystem] = true
	return isFirst
}

func newFileSystemKey(node *protocol.Node, disk *protocol.Disk) fileSystemKey {
	host, _, err := net.SplitHostPort(node.GetAddress())
	if (err != nil) || (disk.MountPoint == "") {
		return fileSystemKey{diskID: disk.Id}
	}
	return fileSystemKey{host: host, mountPoint: disk.MountPoint, capacityBytes: disk.CapacityBytes}
}
