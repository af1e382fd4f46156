package clustermap

import "github.com/curlew-genomics/cpstore/internal/protocol"

// FindUnreadableDisks returns the set of the unreachable and the replaced disks.
func (v *View) FindUnreadableDisks() map[protocol.DiskID]bool {
	disks := map[protocol.DiskID]bool{}
	for _, disk := range v.Disks() {
		if disk.IsReplaced || v.IsDiskUnreachable(disk) {
			disks[disk.Id] = true
		}
	}
	return disks
}

// IsDiskGone reports whether a disk of the map is replaced or removed. includesLost adds one that has been silent for
// repair_delay, which may return with its fragments.
func (v *View) IsDiskGone(diskID protocol.DiskID, includesLost bool) bool {
	disk := v.Disk(diskID)
	state := v.GetDiskState(disk)
	return disk.IsReplaced || (state == protocol.State_STATE_REMOVED) ||
		(includesLost && (state == protocol.State_STATE_LOST))
}

// MayHaveLostDiskSince reports whether a disk is unreadable that may have been readable at some time since earlier.
func (v *View) MayHaveLostDiskSince(earlier *View) bool {
	if v.Epoch() == earlier.Epoch() {
		return false
	}
	for diskID := range v.FindUnreadableDisks() {
		disk := earlier.Disk(diskID)
		if (disk == nil) || (earlier.GetDiskState(disk) != protocol.State_STATE_REMOVED) {
			return true
		}
	}
	return false
}
