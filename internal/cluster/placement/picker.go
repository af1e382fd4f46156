package placement

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// A disk's weight is its free space relative to the mean, within these bounds.
	// The upper one keeps a new disk in a full cluster from receiving every write.
	minWeight, maxWeight = 1.0 / 64, 2.0
	// The random draws for one fragment precede a scan of all disks. They number an eighth of the disks, within these
	// bounds. The racks below their share have at least 1/(k+m) of the weight, so maxDrawCount draws miss them only if
	// they are excluded. The scan then runs only if no draw has found a valid disk with space within the
	// zone limit.
	minDrawCount, maxDrawCount = 24, 256
	// Each of these exceeds the sum of the lower penalties.
	fullZonePenalty = protocol.MaxStripeFragments + 1
	fullDiskPenalty = 2 * fullZonePenalty
	// skipsPerSteal exceeds 1, since a server's steal time falls with its load.
	skipsPerSteal, maxSkippedShare = 1.25, 0.75
)

// Picker chooses disks at random, in proportion to their free space. It is
// immutable and safe for concurrent use.
type Picker struct {
	view       *clustermap.View
	candidates []candidate
	// cumulativeWeights[i] is the sum of the weights of candidates[:i+1].
	cumulativeWeights []float64
	// classPickers is nil unless the picker is tiered. Each of those has this one as its spillPicker.
	classPickers map[protocol.DiskClass]func() *Picker
	spillPicker  *Picker
	// getCandidatesByNode builds its index at the first call.
	getCandidatesByNode func() map[protocol.NodeID][]candidate
	// zoneCapacities covers all classes, without avoidedZones. It is empty unless every candidate has a zone.
	zoneCapacities Capacities
	avoidedZones   []string
	// subset may be nil.
	subset *Subset
}

type candidate struct {
	diskID protocol.DiskID
	node   *protocol.Node
	weight float64
	// rackShare is the rack's fraction of the weight of all classes.
	rackShare float64
	// isFull means that the map shows no space for a large fragment.
	isFull bool
}

// NewPicker indexes the active disks that are online on a server that is up.
func NewPicker(view *clustermap.View) *Picker { return newPicker(view, false) }

// NewFallbackPicker also includes offline disks and servers marked down. Those
// marks are out of date while the control group is unavailable.
func NewFallbackPicker(view *clustermap.View) *Picker { return newPicker(view, true) }

func isCandidate(view *clustermap.View, disk *protocol.Disk, includeDown bool) bool {
	node := view.Node(disk.NodeId)
	isActive := node != nil && node.State == protocol.State_STATE_ACTIVE && disk.State == protocol.State_STATE_ACTIVE
	return isActive && (includeDown || (!node.IsDown && !disk.IsOffline))
}

func isDiskFull(disk *protocol.Disk) bool {
	return disk.FreeBytes < min(protocol.MaxFragmentBytes, disk.CapacityBytes/spillFreeSpaceRatio)
}

func newEmptyPicker(view *clustermap.View) *Picker {
	picker := &Picker{view: view}
	picker.getCandidatesByNode = sync.OnceValue(picker.groupCandidatesByNode)
	return picker
}

func newPicker(view *clustermap.View, includeDown bool) *Picker {
	var candidates []candidate
	for _, disk := range view.Disks() {
		if isCandidate(view, disk, includeDown) {
			node := view.Node(disk.NodeId)
			candidates = append(candidates, candidate{diskID: disk.Id, node: node, isFull: isDiskFull(disk)})
		}
	}
	picker := newEmptyPicker(view)
	picker.addCandidates(candidates, 1)
	rackShares := map[string]float64{}
	for _, candidate := range picker.candidates {
		rackShares[candidate.node.Rack] += candidate.weight
	}
	for index, candidate := range picker.candidates {
		picker.candidates[index].rackShare = rackShares[candidate.node.Rack]
	}
	picker.zoneCapacities = picker.countZoneCapacities()
	picker.addClassPickers()
	return picker
}

// addCandidates divides totalWeight among candidates by their free space. It modifies candidates.
func (p *Picker) addCandidates(candidates []candidate, totalWeight float64) {
	var totalFreeBytes, unscaledWeight, cumulativeWeight float64
	for _, candidate := range candidates {
		totalFreeBytes += float64(p.view.Disk(candidate.diskID).FreeBytes)
	}
	meanFreeBytes := max(totalFreeBytes, 1) / float64(len(candidates))
	for index := range candidates {
		weight := 1.0
		disk := p.view.Disk(candidates[index].diskID)
		if disk.CapacityBytes > 0 {
			weight = min(max(float64(disk.FreeBytes)/meanFreeBytes, minWeight), maxWeight)
		}
		// CheckReturned limits the fragments of a stripe on such disks.
		if disk.IsReturned {
			weight = minWeight
		}
		candidates[index].weight = weight
		unscaledWeight += weight
	}
	if len(p.candidates) > 0 {
		cumulativeWeight = p.cumulativeWeights[len(p.candidates)-1]
	}
	for _, candidate := range candidates {
		candidate.weight *= totalWeight / unscaledWeight
		cumulativeWeight += candidate.weight
		p.candidates = append(p.candidates, candidate)
		p.cumulativeWeights = append(p.cumulativeWeights, cumulativeWeight)
	}
}

// Pick returns count disks that obey the placement rule together with
// keptDiskIDs, or UNAVAILABLE. isExcluded may be nil. Where possible a zone stays within GetZoneLimit, a rack
// receives no more than its share of the fragments, rounded up, and the stripe passes CheckReturned.
func (p *Picker) Pick(
	count int, keptDiskIDs []protocol.DiskID, isExcluded func(diskID protocol.DiskID) bool,
) ([]protocol.DiskID, error) {
	limit := p.view.Settings().GetMinStoredParityCount()
	diskIDs, err := p.pickDisks(count, keptDiskIDs, isExcluded, limit)
	if (err == nil) && (countHideableDisks(p.view, keptDiskIDs)+countHideableDisks(p.view, diskIDs) > limit) {
		// The first hideable disks may be on servers that have other disks too.
		return p.pickDisks(count, keptDiskIDs, isExcluded, 0)
	}
	return diskIDs, err
}

// pickDisks exceeds hideableLimit disks that may be hidden only if no other disk is valid.
func (p *Picker) pickDisks(
	count int, keptDiskIDs []protocol.DiskID, isExcluded func(diskID protocol.DiskID) bool, hideableLimit uint32,
) ([]protocol.DiskID, error) {
	usedNodes := p.appendNodes(make([]*protocol.Node, 0, protocol.MaxStripeFragments), keptDiskIDs)
	diskIDs := make([]protocol.DiskID, 0, count)
	hideableCount := countHideableDisks(p.view, keptDiskIDs)
	for range count {
		chosen := p.pickCandidate(usedNodes, count+len(keptDiskIDs), isExcluded)
		if (chosen != nil) && mayBeHidden(p.view, chosen.diskID) {
			hideableCount++
			if hideableCount > hideableLimit {
				chosen = cmp.Or(p.pickCandidate(usedNodes, count+len(keptDiskIDs), func(diskID protocol.DiskID) bool {
					return mayBeHidden(p.view, diskID) || ((isExcluded != nil) && isExcluded(diskID))
				}), chosen)
			}
		}
		if chosen == nil {
			return nil, protocol.Errorf(protocol.Code_UNAVAILABLE,
				"too few storage servers: %d fragments need distinct failure domains, and %d are usable",
				count+len(keptDiskIDs), len(usedNodes))
		}
		usedNodes = append(usedNodes, chosen.node)
		diskIDs = append(diskIDs, chosen.diskID)
	}
	return diskIDs, nil
}

// PickSubstitute returns a disk that can replace diskID in a stripe with otherDiskIDs, in a rack and a zone that hold
// no more of those than the ones of diskID, and within the limit of CheckReturned.
// It returns diskID, which must be in the map, if there is none.
func (p *Picker) PickSubstitute(
	diskID protocol.DiskID, otherDiskIDs []protocol.DiskID, isExcluded func(diskID protocol.DiskID) bool,
) protocol.DiskID {
	otherNodes := p.appendNodes(nil, otherDiskIDs)
	maxRackCount, _ := countNeighbors(otherNodes, p.view.NodeByDisk(diskID))
	maxZoneCount := countZoneNeighbors(otherNodes, p.view.NodeByDisk(diskID))
	chosen := p.pickCandidate(otherNodes, len(otherDiskIDs)+1, func(candidateID protocol.DiskID) bool {
		node := p.view.NodeByDisk(candidateID)
		rackCount, _ := countNeighbors(otherNodes, node)
		return (rackCount > maxRackCount) || (countZoneNeighbors(otherNodes, node) > maxZoneCount) ||
			isExcluded(candidateID) || ExceedsHideableLimit(p.view, candidateID, otherDiskIDs)
	})
	if chosen == nil {
		return diskID
	}
	return chosen.diskID
}

// KeepsSpread reports whether one fragment of a stripe on diskIDs can move to targetID without sharing its machine,
// rack or zone with more fragments than now. Both of its disks must be in the map.
func (p *Picker) KeepsSpread(diskIDs []protocol.DiskID, fragmentIndex int, targetID protocol.DiskID) bool {
	source := p.view.NodeByDisk(diskIDs[fragmentIndex])
	target := p.view.NodeByDisk(targetID)
	if source == target {
		return true
	}
	otherNodes := p.appendNodes(nil, slices.Concat(diskIDs[:fragmentIndex], diskIDs[fragmentIndex+1:]))
	sourceRackCount, _ := countNeighbors(otherNodes, source)
	targetRackCount, isMachineUsed := countNeighbors(otherNodes, target)
	return !isMachineUsed && (targetRackCount <= sourceRackCount) && p.KeepsZoneSpread(diskIDs, fragmentIndex, targetID)
}

// appendNodes appends the server of each disk that is in the map.
func (p *Picker) appendNodes(nodes []*protocol.Node, diskIDs []protocol.DiskID) []*protocol.Node {
	for _, diskID := range diskIDs {
		node := p.view.NodeByDisk(diskID)
		if node != nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// pickCandidate spills over to another class if that alone is valid, or spreads the stripe better.
func (p *Picker) pickCandidate(
	usedNodes []*protocol.Node, fragmentCount int, isExcluded func(diskID protocol.DiskID) bool,
) *candidate {
	chosen, penalty := p.drawCandidate(usedNodes, fragmentCount, isExcluded)
	if penalty == 0 || p.spillPicker == nil {
		return chosen
	}
	spilled, spillPenalty := p.spillPicker.drawCandidate(usedNodes, fragmentCount, isExcluded)
	if spillPenalty < penalty {
		return spilled
	}
	return chosen
}

// drawCandidate returns a valid candidate, or nil with the highest penalty. The penalty is 0 if its rack is below
// its share of the fragments, and otherwise the number of fragments that the rack has. A zone at its limit adds
// fullZonePenalty, and a full disk fullDiskPenalty, since the spread is only a preference.
func (p *Picker) drawCandidate(
	usedNodes []*protocol.Node, fragmentCount int, isExcluded func(diskID protocol.DiskID) bool,
) (chosen *candidate, penalty int) {
	if len(p.candidates) == 0 {
		return nil, math.MaxInt
	}
	rackLimit := int(p.view.Settings().MaxFragmentsPerRack)
	zoneLimit := p.GetZoneLimit(fragmentCount)
	var fallback *candidate
	index := 0
	fallbackPenalty := math.MaxInt
	drawCount := min(max(len(p.candidates)/8, minDrawCount), maxDrawCount)
	random := rand.NewPCG(p.subset.getSeed(len(usedNodes)), 0)
	for tryIndex := range drawCount + len(p.candidates) {
		if (tryIndex == maxDrawCount) && (drawCount == maxDrawCount) && (fallbackPenalty < fullZonePenalty) {
			break
		}
		isSkipped := false
		if tryIndex < drawCount {
			index, isSkipped = p.drawIndex(random.Uint64())
		} else {
			index = (index + 1) % len(p.candidates)
		}
		candidate := &p.candidates[index]
		rackCount, isMachineUsed := countNeighbors(usedNodes, candidate.node)
		if isSkipped || isMachineUsed || (rackLimit > 0 && rackCount >= rackLimit) ||
			slices.Contains(p.avoidedZones, candidate.node.Zone) {
			continue
		}
		penalty = rackCount
		// The tolerance keeps a rounding error from raising an integral share.
		isBelowShare := float64(rackCount) < candidate.rackShare*float64(fragmentCount)-1e-9
		if isBelowShare && !candidate.isFull {
			penalty = 0
		}
		if p.HasZones() && (countZoneNeighbors(usedNodes, candidate.node) >= zoneLimit) {
			penalty += fullZonePenalty
		}
		if candidate.isFull {
			penalty += fullDiskPenalty
		}
		if (penalty >= fallbackPenalty) || ((isExcluded != nil) && isExcluded(candidate.diskID)) {
			continue
		}
		if penalty == 0 {
			return candidate, 0
		}
		fallback = candidate
		fallbackPenalty = penalty
	}
	return fallback, fallbackPenalty
}

// drawIndex selects a candidate by its weight. It skips a server with steal time in proportion to that, since a run
// waits for its slowest server. A lower weight would instead change the disks of every Subset.
func (p *Picker) drawIndex(randomBits uint64) (index int, isSkipped bool) {
	const skipBitCount = 11
	fraction := float64(randomBits>>skipBitCount) / (1 << (64 - skipBitCount))
	index, _ = slices.BinarySearch(p.cumulativeWeights, fraction*p.cumulativeWeights[len(p.candidates)-1])
	skippedShare := min(skipsPerSteal*float64(p.candidates[index].node.StealPercent)/100, maxSkippedShare)
	return index, float64(randomBits%(1<<skipBitCount)) < skippedShare*(1<<skipBitCount)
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
