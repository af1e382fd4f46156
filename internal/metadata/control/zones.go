package control

// This file keeps Settings.zone_epoch. See docs/operations/zones.md.

import (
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
