package repair

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A disk is provisional while the disk whose path it took is still in the map. It may be only the directory below
// a missing mount, and an operator may remount many of those at once. So they get at most m fragments of a stripe.

func findProvisionalDisks(view *clustermap.View) diskSet {
	replacedPaths := map[protocol.NodeID][]string{}
	for _, disk := range view.Disks() {
		if disk.IsReplaced && disk.State != protocol.State_STATE_REMOVED {
			replacedPaths[disk.NodeId] = append(replacedPaths[disk.NodeId], disk.Path)
		}
	}
	provisionalDisks := diskSet{}
	for _, disk := range view.Disks() {
		if !disk.IsReplaced && slices.Contains(replacedPaths[disk.NodeId], disk.Path) {
			provisionalDisks[disk.Id] = true
		}
	}
	return provisionalDisks
}

// exceedsProvisionalLimit reports whether moving a fragment to targetID puts more than m on provisional disks.
func (t *topology) exceedsProvisionalLimit(
	diskIDs []protocol.DiskID, fragmentIndex int, targetID protocol.DiskID,
) bool {
	if !t.provisionalDisks[targetID] {
		return false
	}
	var otherCount uint32
	for index, diskID := range diskIDs {
		if index != fragmentIndex && t.provisionalDisks[diskID] {
			otherCount++
		}
	}
	return otherCount >= t.view.Settings().ParityFragmentCount
}

// pickRepairTarget exceeds the limit on provisional disks only if the fragment could otherwise not be rebuilt.
func (l *leader) pickRepairTarget(diskIDs []protocol.DiskID, fragmentIndex int) (diskID protocol.DiskID, isFound bool) {
	topology := l.topology.Load()
	diskID, isFound = l.pickTarget(diskIDs, fragmentIndex, func(targetID protocol.DiskID) bool {
		return topology.exceedsProvisionalLimit(diskIDs, fragmentIndex, targetID)
	})
	if isFound || len(topology.provisionalDisks) == 0 {
		return diskID, isFound
	}
	return l.pickTarget(diskIDs, fragmentIndex, nil)
}
