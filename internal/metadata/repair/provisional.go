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
	return otherCount >= t.view.Settings().GetMinStoredParityCount()
}

// pickRepairTarget returns a disk that has not refused a fragment. It exceeds the limit on provisional disks only if
// the fragment could otherwise not be rebuilt. The last choice is a disk that has refused one: it may have space again.
// None lacks reserve.
func (l *leader) pickRepairTarget(
	diskIDs []protocol.DiskID, fragmentIndex int, reserve float32,
) (diskID protocol.DiskID, isFound bool) {
	topology := l.topology.Load()
	exceedsLimit := func(targetID protocol.DiskID) bool {
		return topology.exceedsProvisionalLimit(diskIDs, fragmentIndex, targetID)
	}
	exceedsLimitOrHasRefused := func(targetID protocol.DiskID) bool {
		return exceedsLimit(targetID) || l.refusals.hasRefused(targetID)
	}
	exclusions := []func(protocol.DiskID) bool{l.refusals.hasRefused, nil}
	if topology.view.HasProvisionalDisks() {
		exclusions = []func(protocol.DiskID) bool{exceedsLimitOrHasRefused, l.refusals.hasRefused, exceedsLimit, nil}
	}
	for _, isExcluded := range exclusions {
		diskID, isFound = l.pickTarget(diskIDs, fragmentIndex, func(targetID protocol.DiskID) bool {
			return topology.lacksReserve(targetID, reserve) || ((isExcluded != nil) && isExcluded(targetID))
		})
		if isFound {
			break
		}
	}
	return diskID, isFound
}
