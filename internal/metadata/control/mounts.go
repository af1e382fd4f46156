package control

import (
	"cmp"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// What a node stores below a missing mount is hidden once the mount returns, possibly on many nodes at once.
// The node's own state may be on that mount, so the map records the mount points. See journal/disk-replacement.md.

// isMetadataMountMissing accepts the registered store on any file system, since it has passed its rollback check.
func isMetadataMountMissing(registered, listed *protocol.Node) bool {
	return registered.GetStoreId() != listed.StoreId &&
		clustermap.IsMountMissing(registered.GetMountPoint(), listed.MountPoint)
}

// excludeUnmountedStores returns a copy of request in which each disk without its mount has no store. node may be nil.
func (d *draft) excludeUnmountedStores(
	node *protocol.Node, request *protocol.RegisterNodeRequest,
) *protocol.RegisterNodeRequest {
	request = request.CloneVT()
	for _, disk := range d.listDisks(node.GetId()) {
		listed := findPath(request.Disks, disk.Path)
		if clustermap.IsMountMissing(disk.MountPoint, listed.GetMountPoint()) {
			listed.StoreId = 0
		}
	}
	return request
}

func findPath(disks []*protocol.Disk, path string) *protocol.Disk {
	return findRecord(disks, func(disk *protocol.Disk) bool { return disk.Path == path })
}

// recordMountPoints follows updateDisks, and takes the result of excludeUnmountedStores.
func (d *draft) recordMountPoints(node *protocol.Node, request *protocol.RegisterNodeRequest) {
	node.MountPoint = cmp.Or(request.Node.MountPoint, node.MountPoint)
	node.IsUnmounted = false
	for _, disk := range d.listDisks(node.Id) {
		listed := findPath(request.Disks, disk.Path)
		switch listed.GetStoreId() {
		case 0:
		case disk.StoreId:
			disk.MountPoint = cmp.Or(listed.MountPoint, disk.MountPoint)
		default:
			disk.MountPoint = ""
		}
		disk.IsUnmounted = clustermap.IsMountMissing(disk.MountPoint, listed.GetMountPoint())
	}
}

// forgetMount lets the node's next registration use the directories below a mount point that is reported missing.
func (d *draft) forgetMount(request *protocol.ForgetMountRequest) error {
	node := d.findNode(request.NodeName)
	if node == nil {
		return protocol.Errorf(protocol.Code_NOT_FOUND, "node %.80q does not exist", request.NodeName)
	}
	if node.IsUnmounted && node.MountPoint == request.MountPoint {
		node.MountPoint = ""
		node.IsUnmounted = false
	}
	for _, disk := range d.listDisks(node.Id) {
		if disk.IsUnmounted && disk.MountPoint == request.MountPoint {
			disk.MountPoint = ""
			disk.IsUnmounted = false
		}
	}
	return nil
}
