package clustermap

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// GetDiskState returns the later of the states of disk and its node.
func (v *View) GetDiskState(disk *protocol.Disk) protocol.State {
	return max(disk.State, v.Node(disk.NodeId).GetState())
}

// IsDiskUnreachable reports whether the map says that the fragments on disk cannot be read now.
func (v *View) IsDiskUnreachable(disk *protocol.Disk) bool {
	state := v.GetDiskState(disk)
	isGone := state == protocol.State_STATE_LOST || state == protocol.State_STATE_REMOVED
	return isGone || disk.IsOffline || v.Node(disk.NodeId).GetIsDown()
}

// HashUnreachableDisks returns a nonzero hash of the set of unreachable disks, without the removed ones.
func (v *View) HashUnreachableDisks() uint64 {
	var diskIDs []byte
	for _, disk := range v.Disks() {
		if disk.State != protocol.State_STATE_REMOVED && v.IsDiskUnreachable(disk) {
			diskIDs = binary.BigEndian.AppendUint32(diskIDs, uint32(disk.Id))
		}
	}
	return max(xxh3.Hash(diskIDs), 1)
}
