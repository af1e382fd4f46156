package placement

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// A disk's weight is its free space relative to the mean, within these bounds.
	// The upper one keeps a new disk in a full cluster from receiving every write.
	minWeight, maxWeight = 1.0 / 64, 2.0
	// maxDrawCount bounds the random draws for one fragment, before a scan of all disks.
	maxDrawCount = 24
)

// Picker chooses disks at random, in proportion to their free space. It is
// immutable and safe for concurrent use.
type Picker struct {
	view       *clustermap.View
	candidates []candidate
	// cumulativeWeights[i] is the sum of the weights of candidates[:i+1].
	cumulativeWeights []float64
}

type candidate struct {
	diskID uint32
	node   *protocol.Node
	// rackShare is the rack's fraction of the total weight.
	rackShare float64
}

// NewPicker indexes the active disks that are online on a server that is up.
func NewPicker(view *clustermap.View) *Picker { return newPicker(view, false) }

// NewFallbackPicker also includes offline disks and servers marked down. Those
// marks are out of date while the control group is unavailable.
func NewFallbackPicker(view *clustermap.View) *Picker { return newPicker(view, true) }

func newPicker(view *clustermap.View, includeDown bool) *Picker {
	picker := &Picker{view: view}
	var totalFreeBytes, totalWeight float64
	for _, disk := range view.Disks() {
		node := view.Node(disk.NodeId)
		isActive := node != nil && node.State == protocol.State_STATE_ACTIVE && disk.State == protocol.State_STATE_ACTIVE
		if isActive && (includeDown || !node.IsDown && !disk.IsOffline) {
			picker.candidates = append(picker.candidates, candidate{diskID: disk.Id, node: node})
			totalFreeBytes += float64(disk.FreeBytes)
		}
	}
	meanFreeBytes := max(totalFreeBytes, 1) / float64(len(picker.candidates))
	rackWeights := map[string]float64{}
	for _, candidate := range picker.candidates {
		weight := 1.0
		if disk := view.Disk(candidate.diskID); disk.CapacityBytes > 0 {
			weight = min(max(float64(disk.FreeBytes)/meanFreeBytes, minWeight), maxWeight)
		}
		totalWeight += weight
		rackWeights[candidate.node.Rack] += weight
		picker.cumulativeWeights = append(picker.cumulativeWeights, totalWeight)
	}
	for index, candidate := range picker.candidates {
		picker.candidates[index].rackShare = rackWeights[candidate.node.Rack] / totalWeight
	}
	return picker
}

// Pick returns count disks that obey the placement rule together with
// keptDiskIDs, or UNAVAILABLE. isExcluded may be nil. Where possible a rack
// receives no more than its share of the fragments, rounded up.
func (p *Picker) Pick(count int, keptDiskIDs []uint32, isExcluded func(diskID uint32) bool) ([]uint32, error) {
	usedNodes := p.appendNodes(make([]*protocol.Node, 0, protocol.MaxStripeFragments), keptDiskIDs)
	diskIDs := make([]uint32, 0, count)
	for range count {
		chosen := p.pickCandidate(usedNodes, count+len(keptDiskIDs), isExcluded)
		if chosen == nil {
			return nil, protocol.Errorf(protocol.Code_UNAVAILABLE,
				"too few storage servers: %d fragments need distinct failure domains, and %d are usable", count+len(keptDiskIDs), len(usedNodes))
		}
		usedNodes = append(usedNodes, chosen.node)
		diskIDs = append(diskIDs, chosen.diskID)
	}
	return diskIDs, nil
}

// PickSubstitute returns a disk that can replace diskID in a stripe with otherDiskIDs, in a rack that holds no more
// of those than the rack of diskID. It returns diskID, which must be in the map, if there is none.
func (p *Picker) PickSubstitute(diskID uint32, otherDiskIDs []uint32, isExcluded func(diskID uint32) bool) uint32 {
	otherNodes := p.appendNodes(nil, otherDiskIDs)
	maxRackCount, _ := countNeighbors(otherNodes, p.view.NodeByDisk(diskID))
	chosen := p.pickCandidate(otherNodes, len(otherDiskIDs)+1, func(candidateID uint32) bool {
		rackCount, _ := countNeighbors(otherNodes, p.view.NodeByDisk(candidateID))
		return rackCount > maxRackCount || isExcluded(candidateID)
	})
	if chosen == nil {
		return diskID
	}
	return chosen.diskID
}

// appendNodes appends the server of each disk that is in the map.
func (p *Picker) appendNodes(nodes []*protocol.Node, diskIDs []uint32) []*protocol.Node {
	for _, diskID := range diskIDs {
		if node := p.view.NodeByDisk(diskID); node != nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (p *Picker) pickCandidate(usedNodes []*protocol.Node, fragmentCount int, isExcluded func(diskID uint32) bool) *candidate {
	if len(p.candidates) == 0 {
		return nil
	}
	totalWeight := p.cumulativeWeights[len(p.candidates)-1]
	rackLimit := int(p.view.Settings().MaxFragmentsPerRack)
	var fallback *candidate
	index, fallbackRackCount := 0, math.MaxInt
	for tryIndex := range maxDrawCount + len(p.candidates) {
		if tryIndex < maxDrawCount {
			index, _ = slices.BinarySearch(p.cumulativeWeights, rand.Float64()*totalWeight)
		} else {
			index = (index + 1) % len(p.candidates)
		}
		candidate := &p.candidates[index]
		rackCount, isMachineUsed := countNeighbors(usedNodes, candidate.node)
		if isMachineUsed || rackLimit > 0 && rackCount >= rackLimit || isExcluded != nil && isExcluded(candidate.diskID) {
			continue
		}
		// The tolerance keeps a rounding error from raising an integral share.
		if float64(rackCount) < candidate.rackShare*float64(fragmentCount)-1e-9 {
			return candidate
		}
		if rackCount < fallbackRackCount {
			fallback, fallbackRackCount = candidate, rackCount
		}
	}
	return fallback
}

// countNeighbors returns how many of usedNodes share node's rack, and whether one shares its machine.
func countNeighbors(usedNodes []*protocol.Node, node *protocol.Node) (rackCount int, isMachineUsed bool) {
	machine := node.GetMachineOrName()
	for _, used := range usedNodes {
		if used.GetMachineOrName() == machine {
			return 0, true
		}
		if used.Rack == node.Rack {
			rackCount++
		}
	}
	return rackCount, false
}
