package placement

// A stripe is concentrated if one zone has more of its fragments than it has parity fragments. Unlike the limits of
// ValidateStripe, that refuses no commit: the shard records the stripe, and spreads it later.
// See docs/operations/zones.md.

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Capacities holds, for each failure domain of one level, how many fragments of a stripe ValidateStripe allows in it.
type Capacities map[string]int

// CountCapacities returns the capacities of the domains of nodes, which may repeat a machine. rackLimit is
// max_fragments_per_rack.
func CountCapacities(nodes []*protocol.Node, rackLimit uint32, getDomain func(*protocol.Node) string) Capacities {
	capacities := Capacities{}
	isCounted := map[string]bool{}
	rackCounts := map[string]uint32{}
	for _, node := range nodes {
		if !isCounted[node.GetMachineOrName()] && ((rackLimit == 0) || (rackCounts[node.Rack] < rackLimit)) {
			isCounted[node.GetMachineOrName()] = true
			rackCounts[node.Rack]++
			capacities[getDomain(node)]++
		}
	}
	return capacities
}

// SumWithin returns how many fragments fit with at most domainLimit in each domain.
func (c Capacities) SumWithin(domainLimit int) (fragmentCount int) {
	for _, capacity := range c {
		fragmentCount += min(capacity, domainLimit)
	}
	return fragmentCount
}

// CanSpread reports whether a stripe fits with at most parityCount fragments in each domain.
func (c Capacities) CanSpread(dataCount, parityCount uint32) bool {
	return c.SumWithin(int(parityCount)) >= int(dataCount+parityCount)
}

// CanSpreadOverZones reports whether each of nodes has a zone, and a stripe fits on them without being concentrated.
func CanSpreadOverZones(nodes []*protocol.Node, rackLimit, dataCount, parityCount uint32) bool {
	if slices.ContainsFunc(nodes, (*protocol.Node).LacksZone) {
		return false
	}
	return CountCapacities(nodes, rackLimit, (*protocol.Node).GetZone).CanSpread(dataCount, parityCount)
}

// CountInZone returns how many of diskIDs are in zone.
func CountInZone(view *clustermap.View, diskIDs []protocol.DiskID, zone string) (diskCount int) {
	for _, diskID := range diskIDs {
		if view.NodeByDisk(diskID).GetZone() == zone {
			diskCount++
		}
	}
	return diskCount
}

// IsConcentrated reports whether the loss of one zone makes stripe unreadable. It is false if stripe is nil, and while
// Settings.zone_epoch is 0.
func IsConcentrated(view *clustermap.View, stripe *protocol.Stripe) bool {
	if view.Settings().GetZoneEpoch() == 0 {
		return false
	}
	parityCount := len(stripe.GetDiskIds()) - int(stripe.GetDataFragmentCount())
	return slices.ContainsFunc(stripe.GetDiskIds(), func(diskID protocol.DiskID) bool {
		return CountInZone(view, stripe.DiskIds, view.NodeByDisk(diskID).GetZone()) > parityCount
	})
}

// countZoneCapacities returns nil if a candidate lacks a zone.
func (p *Picker) countZoneCapacities() Capacities {
	var nodes []*protocol.Node
	for _, candidate := range p.candidates {
		if candidate.node.LacksZone() {
			return nil
		}
		if (len(nodes) == 0) || (nodes[len(nodes)-1] != candidate.node) {
			nodes = append(nodes, candidate.node)
		}
	}
	return CountCapacities(nodes, p.view.Settings().GetMaxFragmentsPerRack(), (*protocol.Node).GetZone)
}

// HasZones reports whether the picker spreads stripes over zones.
func (p *Picker) HasZones() bool { return len(p.zoneCapacities) > 0 }

// CanSpread reports whether the usable zones hold fragmentCount fragments with at most parityCount in each.
func (p *Picker) CanSpread(fragmentCount, parityCount int) bool {
	return p.zoneCapacities.SumWithin(parityCount) >= fragmentCount
}

// AvoidZones returns a picker that uses no disk in zones. Call it after PreferClass.
func (p *Picker) AvoidZones(zones []string) *Picker {
	if (p == nil) || (len(zones) == 0) {
		return p
	}
	restricted := *p
	restricted.avoidedZones = zones
	restricted.spillPicker = p.spillPicker.AvoidZones(zones)
	restricted.zoneCapacities = Capacities{}
	for zone, capacity := range p.zoneCapacities {
		if !slices.Contains(zones, zone) {
			restricted.zoneCapacities[zone] = capacity
		}
	}
	if p.HasZones() && !restricted.HasZones() {
		restricted.candidates = nil
	}
	return &restricted
}

// GetZoneLimit returns the number of fragments beyond which the picker avoids a zone. That is m, or the lowest higher
// number with which the usable zones hold fragmentCount.
func (p *Picker) GetZoneLimit(fragmentCount int) int {
	if !p.HasZones() {
		return fragmentCount
	}
	limit := int(p.view.Settings().ParityFragmentCount)
	for (limit < fragmentCount) && (p.zoneCapacities.SumWithin(limit) < fragmentCount) {
		limit++
	}
	return limit
}

// KeepsZoneSpread reports whether one fragment of a stripe on diskIDs can move to targetID without sharing its zone
// with more fragments than now.
func (p *Picker) KeepsZoneSpread(diskIDs []protocol.DiskID, fragmentIndex int, targetID protocol.DiskID) bool {
	sourceZone := p.view.NodeByDisk(diskIDs[fragmentIndex]).GetZone()
	targetZone := p.view.NodeByDisk(targetID).GetZone()
	return (sourceZone == targetZone) ||
		(CountInZone(p.view, diskIDs, targetZone) < CountInZone(p.view, diskIDs, sourceZone))
}

// countZoneNeighbors returns how many of usedNodes share node's zone.
func countZoneNeighbors(usedNodes []*protocol.Node, node *protocol.Node) (nodeCount int) {
	for _, used := range usedNodes {
		if used.Zone == node.Zone {
			nodeCount++
		}
	}
	return nodeCount
}
