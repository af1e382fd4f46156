package repair

import "github.com/curlew-genomics/cpstore/internal/protocol"

// Provisional disks get at most m fragments of a stripe; see clustermap.View.IsProvisional.

// exceedsProvisionalLimit reports whether moving a fragment to targetID puts more than m on provisional disks.
func (t *topology) exceedsProvisionalLimit(
	diskIDs []protocol.DiskID, fragmentIndex int, targetID protocol.DiskID,
) bool {
	if !t.view.IsProvisional(targetID) {
		return false
	}
	var otherCount uint32
	for index, diskID := range diskIDs {
		if index != fragmentIndex && t.view.IsProvisional(diskID) {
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
	if isFound || !topology.view.HasProvisionalDisks() {
		return diskID, isFound
	}
	return l.pickTarget(diskIDs, fragmentIndex, nil)
}
