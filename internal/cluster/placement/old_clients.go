package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// CheckOldClientWrite steers a client from before v0.4.0, whose picker ignores the limit of CheckReturned. Of the
// disks that may be hidden, only those on m servers accept its fragments. The others return UNAVAILABLE, after which
// every release picks another disk.
func CheckOldClientWrite(view *clustermap.View, diskID protocol.DiskID) error {
	if !mayBeHidden(view, diskID) {
		return nil
	}
	limit := int(view.Settings().ParityFragmentCount)
	nodeIDs := listHideableServers(view)
	if (len(nodeIDs) <= limit) || slices.Contains(nodeIDs[:limit], view.Disk(diskID).NodeId) {
		return nil
	}
	return protocol.Errorf(protocol.Code_UNAVAILABLE,
		"disk %d has displaced another one, and at most %d fragments of a stripe may be on such disks; %s",
		diskID, limit, HideableDiskAdvice)
}

// listHideableServers returns the servers with a usable disk that may be hidden, in an order that depends only on the
// map. Those without another usable disk come first, since a refusal would exclude them from the stripe.
func listHideableServers(view *clustermap.View) []protocol.NodeID {
	hasHideableDisk := map[protocol.NodeID]bool{}
	otherDiskCounts := map[protocol.NodeID]int{}
	for _, disk := range view.Disks() {
		switch {
		case !isCandidate(view, disk, false) || isDiskFull(disk):
		case mayBeHidden(view, disk.Id):
			hasHideableDisk[disk.NodeId] = true
		default:
			otherDiskCounts[disk.NodeId]++
		}
	}
	return slices.SortedFunc(maps.Keys(hasHideableDisk), func(a, b protocol.NodeID) int {
		return cmp.Or(cmp.Compare(otherDiskCounts[a], otherDiskCounts[b]), cmp.Compare(a, b))
	})
}
