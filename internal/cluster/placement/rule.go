// Package placement checks and chooses the disks of a stripe.
package placement

import (
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ValidateStripe checks that the disks are on distinct machines, with at most
// max_fragments_per_rack in a rack. An unknown disk is STALE_MAP, whatever else is wrong:
// other violations reach the log, and would queue a delete that no disk acknowledges.
func ValidateStripe(view *clustermap.View, diskIDs []protocol.DiskID) error {
	rackLimit := int(view.Settings().MaxFragmentsPerRack)
	nodes := make([]*protocol.Node, 0, protocol.MaxStripeFragments)
	for _, diskID := range diskIDs {
		node := view.NodeByDisk(diskID)
		if node == nil {
			return protocol.Errorf(
				protocol.Code_STALE_MAP, "disk %d is not in the cluster map at epoch %d", diskID, view.Epoch(),
			)
		}
		nodes = append(nodes, node)
	}
	for fragmentIndex, node := range nodes {
		diskID := diskIDs[fragmentIndex]
		rackCount := 1
		for index, other := range nodes[:fragmentIndex] {
			if other.GetMachineOrName() == node.GetMachineOrName() {
				return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
					"disks %d and %d of one stripe are both on machine %q",
					diskIDs[index], diskID, node.GetMachineOrName())
			}
			if other.Rack == node.Rack {
				rackCount++
			}
		}
		if rackLimit > 0 && rackCount > rackLimit {
			return protocol.Errorf(
				protocol.Code_INVALID_ARGUMENT, "stripe has %d fragments in rack %q, the limit is %d", rackCount,
				node.Rack, rackLimit,
			)
		}
	}
	return nil
}

// CheckReplaced returns ATTEMPT_EXPIRED if one of the disks has been replaced, so that a fragment staged on it is lost.
func CheckReplaced(view *clustermap.View, diskIDs []protocol.DiskID) error {
	for _, diskID := range diskIDs {
		if view.Disk(diskID).GetIsReplaced() {
			return protocol.Errorf(protocol.Code_ATTEMPT_EXPIRED, "disk %d was replaced after the staging", diskID)
		}
	}
	return nil
}

// mayBeHidden reports whether an operator may have to mount the disk that this one has displaced. A provisional disk
// that has returned is the operator's choice, and is exempt once no stripe needs the other one.
func mayBeHidden(view *clustermap.View, diskID protocol.DiskID) bool {
	disk := view.Disk(diskID)
	isFirstMount := !disk.GetHasReturned()
	return disk.GetIsReturned() || (isFirstMount && view.IsProvisional(diskID))
}

// IsRestrictedDisk reports whether a disk counts toward the limit of CheckReturned.
func IsRestrictedDisk(view *clustermap.View, diskID protocol.DiskID) bool {
	return mayBeHidden(view, diskID)
}

func countHideableDisks(view *clustermap.View, diskIDs []protocol.DiskID) (count uint32) {
	for _, diskID := range diskIDs {
		if mayBeHidden(view, diskID) {
			count++
		}
	}
	return count
}

// CountExcessHideableDisks returns by how many disks a stripe exceeds the limit of CheckReturned.
func CountExcessHideableDisks(view *clustermap.View, diskIDs []protocol.DiskID) int {
	return max(int(countHideableDisks(view, diskIDs))-int(view.Settings().GetMinStoredParityCount()), 0)
}

// ExceedsHideableLimit reports whether diskID may be hidden, although otherDiskIDs reach the limit of CheckReturned.
func ExceedsHideableLimit(view *clustermap.View, diskID protocol.DiskID, otherDiskIDs []protocol.DiskID) bool {
	limit := view.Settings().GetMinStoredParityCount()
	return mayBeHidden(view, diskID) && (countHideableDisks(view, otherDiskIDs) >= limit)
}

// HideableDiskAdvice tells an operator how to lift the limit of CheckReturned.
const HideableDiskAdvice = "mount the replaced disks that 'cpstore status' lists, " +
	"or give them up with 'cpstore drain disk'"

// CheckReturned returns ATTEMPT_EXPIRED if more than m of a new stripe's disks may be hidden; see mayBeHidden.
// An operator who mounts the disks that they displaced would make that stripe unreadable.
func CheckReturned(view *clustermap.View, diskIDs []protocol.DiskID) error {
	hideableCount := countHideableDisks(view, diskIDs)
	limit := view.Settings().GetMinStoredParityCount()
	if hideableCount > limit {
		return protocol.Errorf(protocol.Code_ATTEMPT_EXPIRED,
			"stripe has %d fragments on disks that have displaced newer ones or older ones, the limit is %d; %s",
			hideableCount, limit, HideableDiskAdvice)
	}
	return nil
}
