package repair

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// unauditedDisks finds the reopened disks that have had no first audit by one leader. A shard reports every second, so
// the cost follows the disks that have changed or are unaudited, and not all disks.
type unauditedDisks struct {
	// epoch is that of the latest map whose changes are in candidateIDs.
	epoch uint64
	// candidateIDs includes every unaudited disk of that map. It is sorted.
	candidateIDs []protocol.DiskID
}

// listDisks returns up to limit unaudited disks that are reachable. Successive topologies must not go back, and only a
// change of its record may make a disk unaudited again.
func (u *unauditedDisks) listDisks(
	t *topology, limit int, isUnaudited func(*protocol.Disk) bool,
) (diskIDs []protocol.DiskID) {
	if t.view.MayBeRecoveredSince(u.epoch) {
		u.epoch = 0
	}
	if t.view.Epoch() != u.epoch {
		for _, disk := range t.listReopenedDisks() {
			if (u.epoch != 0) && (disk.Epoch <= u.epoch) {
				break
			}
			u.candidateIDs = append(u.candidateIDs, disk.Id)
		}
		slices.Sort(u.candidateIDs)
		u.candidateIDs = slices.Compact(u.candidateIDs)
		u.epoch = t.view.Epoch()
	}
	u.candidateIDs = slices.DeleteFunc(u.candidateIDs, func(diskID protocol.DiskID) bool {
		if (len(diskIDs) == limit) || t.isAbsent(diskID) {
			return false
		}
		disk := t.view.Disk(diskID)
		if (disk == nil) || !isUnaudited(disk) {
			return true
		}
		diskIDs = append(diskIDs, diskID)
		return false
	})
	return diskIDs
}

// isAbsent reports whether the map itself says that a disk's fragments are unavailable for now.
func (t *topology) isAbsent(diskID protocol.DiskID) bool {
	health := t.health[diskID]
	return health.isUnreachable && !health.isRemoved()
}

// listUnauditedDisksLocked returns up to limit of the reachable disks that this term has yet to audit.
func (l *leader) listUnauditedDisksLocked(t *topology, stats *shard.Stats, limit int) []protocol.DiskID {
	return l.unauditedDisks.listDisks(t, limit, func(disk *protocol.Disk) bool {
		return t.needsAudit(disk, stats.DiskAudits[disk.Id]) && (l.auditedOpenCounts[disk.Id] != disk.OpenCount)
	})
}
