package control

// This file keeps Settings.zone_epoch, and has the checks that protect the spread over zones.
// See docs/operations/zones.md.

import (
	"fmt"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// setZone ignores zone before Revision4, since a replica of v0.4.0 does not know the field. adoptZones sets it later.
func (d *draft) setZone(node *protocol.Node, zone string) {
	if (d.Settings.Revision < protocol.Revision4) || (node.Zone == zone) {
		return
	}
	node.Zone = zone
	if (node.Role == protocol.Role_ROLE_STORAGE) && (d.Settings.ZoneEpoch != 0) && d.holdsData(node.Id) {
		d.Settings.ZoneEpoch = d.Epoch
	}
}

// adoptZones labels the nodes that have registered before Revision4. A heartbeat whose map lacks the node's latest
// change may be that of an earlier process.
func (d *draft) adoptZones(observed *observation) {
	for _, node := range d.Nodes {
		heartbeat := observed.nodes[node.Id].heartbeat
		if node.LacksZone() && (heartbeat.GetMapEpoch() >= node.Epoch) {
			d.setZone(node, heartbeat.GetZone())
		}
	}
}

// updateZoneEpoch puts the zone rule in force while every storage server has a zone, and the disks in service allow
// it. Lost disks count, so the rule stays in force during the outage of a zone.
func (d *draft) updateZoneEpoch() {
	isInForce := (d.findUnzonedNode(protocol.Role_ROLE_STORAGE) == nil) && d.canSpreadOver(d.listDisksInService())
	switch {
	case !isInForce:
		d.Settings.ZoneEpoch = 0
	case d.Settings.ZoneEpoch == 0:
		d.Settings.ZoneEpoch = d.Epoch
	}
}

func (d *draft) findUnzonedNode(role protocol.Role) *protocol.Node {
	return d.findLiveNode(func(node *protocol.Node) bool { return (node.Role == role) && node.LacksZone() })
}

func (d *draft) listDisksInService() []*protocol.Disk {
	return slices.DeleteFunc(slices.Clone(d.Disks), func(disk *protocol.Disk) bool { return !isInService(disk.State) })
}

// listOwners returns the node of each of disks once.
func (d *draft) listOwners(disks []*protocol.Disk) (nodes []*protocol.Node) {
	isListed := make([]bool, len(d.Nodes)+1)
	for _, disk := range disks {
		if !isListed[disk.NodeId] {
			isListed[disk.NodeId] = true
			nodes = append(nodes, getRecord(d.Nodes, disk.NodeId))
		}
	}
	return nodes
}

func (d *draft) canSpreadOver(disks []*protocol.Disk) bool {
	settings := d.Settings
	return placement.CanSpreadOverZones(
		d.listOwners(disks), settings.MaxFragmentsPerRack, settings.DataFragmentCount, settings.ParityFragmentCount,
	)
}

// checkNewNodeZone refuses a new storage server that would end the zone rule. registered is nil for a new node.
func (d *draft) checkNewNodeZone(registered, listed *protocol.Node) error {
	isNewStorageServer := (registered == nil) && (listed.Role == protocol.Role_ROLE_STORAGE)
	if isNewStorageServer && listed.LacksZone() && (d.Settings.ZoneEpoch != 0) {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"new storage server %q has no zone, but every other one has; set its zone", listed.Name)
	}
	return nil
}

// checkZonesAfterDrain refuses a drain that would leave only the remaining disks, if stripes need the others to
// survive the loss of a zone.
func (d *draft) checkZonesAfterDrain(remaining []*protocol.Disk) error {
	if (d.Settings.ZoneEpoch != 0) && !d.canSpreadOver(remaining) {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"after the drain, %d+%d stripes would not fit with at most %d fragments in each zone, so the cluster "+
				"would not survive the loss of one; add a storage server first, or use --force",
			d.Settings.DataFragmentCount, d.Settings.ParityFragmentCount, d.Settings.ParityFragmentCount)
	}
	return nil
}

// checkReplicaZonesAfterDrain refuses the drain of an active metadata server without which one zone would have the
// majority of a group.
func (d *draft) checkReplicaZonesAfterDrain(drained *protocol.Node) error {
	canSpreadWithout := func(excluded *protocol.Node) bool {
		nodes := slices.DeleteFunc(slices.Clone(d.Nodes), func(node *protocol.Node) bool {
			return (node.Role != protocol.Role_ROLE_METADATA) || (node.State != stateActive) || (node == excluded)
		})
		minorityCount := (d.Settings.ReplicaCount - 1) / 2
		return placement.CanSpreadOverZones(nodes, 0, d.Settings.ReplicaCount-minorityCount, minorityCount)
	}
	if canSpreadWithout(nil) && !canSpreadWithout(drained) {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"without node %q, the loss of one zone would cost metadata groups their majority; "+
				"add a metadata server in zone %q first, or use --force", drained.Name, drained.Zone)
	}
	return nil
}

// checkRecodingZones refuses a coding whose stripes would be concentrated, unlike those of the cluster's coding.
func (d *draft) checkRecodingZones(dataCount, parityCount uint32) error {
	obstacle := d.describeZoneObstacle(dataCount, parityCount)
	if (d.Settings.ZoneEpoch != 0) && (obstacle != "") {
		return newRefusal("%s", obstacle)
	}
	return nil
}

// describeZoneObstacle returns "" if every stored stripe can be spread over the zones once it is re-coded.
func (d *draft) describeZoneObstacle(dataCount, parityCount uint32) string {
	nodes := d.listOwners(d.listDisksInService())
	maxDataCount := d.Settings.ComputeStoredBounds().ComputeMaxRecodedDataCount(dataCount)
	canSpread := func(parityCount uint32) bool {
		return placement.CanSpreadOverZones(nodes, d.Settings.MaxFragmentsPerRack, maxDataCount, parityCount)
	}
	if canSpread(parityCount) {
		return ""
	}
	advice := "choose fewer data fragments or add storage servers"
	for higherCount := parityCount + 1; maxDataCount+higherCount <= protocol.MaxStripeFragments; higherCount++ {
		if canSpread(higherCount) {
			advice = fmt.Sprintf("choose the coding %d+%d", maxDataCount, higherCount)
			break
		}
	}
	return fmt.Sprintf("large stripes would be re-coded as %d+%d, which does not fit with at most %d fragments in "+
		"each zone, so they would not survive the loss of one; %s", maxDataCount, parityCount, parityCount, advice)
}

// survivesLossOf reports whether disks are all in one zone, and every shard has reported no concentrated stripe.
func (d *draft) survivesLossOf(disks []*protocol.Disk, observed *observation) bool {
	zones := placement.CountCapacities(d.listOwners(disks), 0, (*protocol.Node).GetZone)
	if (d.Settings.ZoneEpoch == 0) || (len(zones) > 1) {
		return false
	}
	for shardID := range protocol.ShardID(d.Settings.ShardCount) {
		report := observed.groupReports[shardID].GetRepair()
		if (report.GetScannedZoneEpoch() != d.Settings.ZoneEpoch) || (report.ConcentratedStripeCount > 0) {
			return false
		}
	}
	return true
}
