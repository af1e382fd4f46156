package clustermap

import "github.com/curlew-genomics/cpstore/internal/protocol"

// IsProvisional reports whether a disk has taken the path of a replaced disk that is still in the map. It may be only
// the directory below a missing mount, and an operator may remount many of those at once.
func (v *View) IsProvisional(diskID protocol.DiskID) bool { return v.provisionalDisks[diskID] }

// HasProvisionalDisks reports whether IsProvisional is true for any disk.
func (v *View) HasProvisionalDisks() bool { return len(v.provisionalDisks) > 0 }

func isReplacedButListed(disk *protocol.Disk) bool {
	return disk.IsReplaced && (disk.State != protocol.State_STATE_REMOVED)
}

func findProvisionalDisks(disks []*protocol.Disk) map[protocol.DiskID]bool {
	type location struct {
		nodeID protocol.NodeID
		path   string
	}
	replacedLocations := map[location]bool{}
	for _, disk := range disks {
		if isReplacedButListed(disk) {
			replacedLocations[location{disk.NodeId, disk.Path}] = true
		}
	}
	provisionalDisks := map[protocol.DiskID]bool{}
	for _, disk := range disks {
		if !disk.IsReplaced && replacedLocations[location{disk.NodeId, disk.Path}] {
			provisionalDisks[disk.Id] = true
		}
	}
	return provisionalDisks
}
