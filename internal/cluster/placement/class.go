package placement

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Short names of the disk classes.
const (
	Flash    = protocol.DiskClass_DISK_CLASS_FLASH
	HardDisk = protocol.DiskClass_DISK_CLASS_HDD
)

const (
	// maxFlashFragmentBytes is the largest fragment that belongs on flash. A hard disk transfers that in a fifth of
	// the time of one seek. The tags of four chunks come on top.
	maxFlashFragmentBytes = 4 * (protocol.ChunkBytes + protocol.ChunkTagBytes)
	// A disk with less than 1/spillFreeSpaceRatio of its capacity free is not preferred for its class.
	// On flash, the rest is left to the indexes of the hard disks.
	spillFreeSpaceRatio = 20
)

// ChooseClass returns the class on which a new fragment belongs.
func ChooseClass(fragmentBytes int) protocol.DiskClass {
	if fragmentBytes <= maxFlashFragmentBytes {
		return Flash
	}
	return HardDisk
}

// IsTiered reports whether the picker has both flash and hard disks.
func (p *Picker) IsTiered() bool { return p.classPickers != nil }

// PreferClass returns a picker that uses the disks of class, or of an unknown class, where space and failure domains
// allow, and any other disk otherwise. It returns p unless p is tiered and class is known.
func (p *Picker) PreferClass(class protocol.DiskClass) *Picker {
	getPicker := p.classPickers[class]
	if getPicker == nil {
		return p
	}
	return getPicker()
}

// HasRoomInClass reports whether disk, which may be nil, has class and is not nearly full.
func HasRoomInClass(disk *protocol.Disk, class protocol.DiskClass) bool {
	return disk.GetClass() == class && disk.GetFreeBytes() >= disk.GetCapacityBytes()/spillFreeSpaceRatio
}

// PickOnNode returns one of a node's disks that has room in class, or 0.
func (p *Picker) PickOnNode(nodeID protocol.NodeID, class protocol.DiskClass) (diskID protocol.DiskID) {
	var totalWeight float64
	for _, candidate := range p.getCandidatesByNode()[nodeID] {
		if !HasRoomInClass(p.view.Disk(candidate.diskID), class) {
			continue
		}
		totalWeight += candidate.weight
		if rand.Float64()*totalWeight < candidate.weight {
			diskID = candidate.diskID
		}
	}
	return diskID
}

func (p *Picker) groupCandidatesByNode() map[protocol.NodeID][]candidate {
	groups := map[protocol.NodeID][]candidate{}
	for _, candidate := range p.candidates {
		groups[candidate.node.Id] = append(groups[candidate.node.Id], candidate)
	}
	return groups
}

// addClassPickers builds each picker at its first use, since every process does this for every epoch of the map.
func (p *Picker) addClassPickers() {
	hasClass := func(class protocol.DiskClass) bool {
		return slices.ContainsFunc(p.candidates, func(c candidate) bool { return p.view.Disk(c.diskID).Class == class })
	}
	if !hasClass(Flash) || !hasClass(HardDisk) {
		return
	}
	p.classPickers = map[protocol.DiskClass]func() *Picker{}
	for _, class := range []protocol.DiskClass{Flash, HardDisk} {
		p.classPickers[class] = sync.OnceValue(func() *Picker { return p.newClassPicker(class) })
	}
}

// newClassPicker gives the servers that have room in class at most maxWeight times their even share of the fragments,
// so that a few of them do not attract all load. The rest goes to the disks of the other servers.
func (p *Picker) newClassPicker(class protocol.DiskClass) *Picker {
	var preferred []candidate
	nodeIDs := map[protocol.NodeID]bool{}
	preferredNodeIDs := map[protocol.NodeID]bool{}
	for _, candidate := range p.candidates {
		disk := p.view.Disk(candidate.diskID)
		nodeIDs[disk.NodeId] = true
		if HasRoomInClass(disk, class) || HasRoomInClass(disk, protocol.DiskClass_DISK_CLASS_UNKNOWN) {
			preferred = append(preferred, candidate)
			preferredNodeIDs[disk.NodeId] = true
		}
	}
	others := slices.DeleteFunc(slices.Clone(p.candidates), func(c candidate) bool {
		return preferredNodeIDs[c.node.Id]
	})
	preferredShare := min(maxWeight*float64(len(preferredNodeIDs))/float64(len(nodeIDs)), 1)
	picker := newEmptyPicker(p.view)
	picker.spillPicker = p
	picker.zoneCapacities = p.zoneCapacities
	picker.addCandidates(preferred, preferredShare)
	if preferredShare < 1 {
		picker.addCandidates(others, 1-preferredShare)
	}
	return picker
}
