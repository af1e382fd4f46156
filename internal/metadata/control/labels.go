package control

import (
	"math"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// checkLabels refuses a new spelling of another node's name, machine, rack or zone, unless the node shares that label
// and renames it. registered is nil for a new node.
func (d *draft) checkLabels(registered, listed *protocol.Node) error {
	getters := map[string]func(*protocol.Node) string{
		"name":    (*protocol.Node).GetName,
		"machine": (*protocol.Node).GetMachineOrName,
		"rack":    (*protocol.Node).GetRack,
		"zone":    (*protocol.Node).GetZone,
	}
	for kind, getLabel := range getters {
		label := getLabel(listed)
		if (label == "") || d.isLabelInUse(getLabel, label) || d.isNewSpelling(getLabel, registered, listed) {
			continue
		}
		similar := d.findLiveNode(func(other *protocol.Node) bool {
			return other != registered && protocol.FoldLabel(label) == protocol.FoldLabel(getLabel(other))
		})
		if similar != nil {
			return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"node %q has %s %q and node %q has %s %q, which differ only in case, spacing or separators",
				similar.Name, kind, getLabel(similar), listed.Name, kind, label)
		}
	}
	return nil
}

func (d *draft) isLabelInUse(getLabel func(*protocol.Node) string, label string) bool {
	return d.findLiveNode(func(node *protocol.Node) bool { return getLabel(node) == label }) != nil
}

// isNewSpelling reports whether listed has an unused spelling of the label of registered, which may be nil.
func (d *draft) isNewSpelling(getLabel func(*protocol.Node) string, registered, listed *protocol.Node) bool {
	oldLabel := getLabel(registered)
	isSimilar := (oldLabel != "") && (protocol.FoldLabel(oldLabel) == protocol.FoldLabel(getLabel(listed)))
	return isSimilar && !d.isLabelInUse(getLabel, getLabel(listed))
}

// renameFailureDomains gives a new spelling to every node of the machine, rack or zone, which thus stays one domain.
func (d *draft) renameFailureDomains(node, listed *protocol.Node) {
	oldMachine := node.Machine
	oldRack := node.Rack
	oldZone := node.Zone
	renamesZone := d.isNewSpelling((*protocol.Node).GetZone, node, listed)
	renamesMachine := (oldMachine != "") && d.isNewSpelling((*protocol.Node).GetMachineOrName, node, listed)
	renamesRack := d.isNewSpelling((*protocol.Node).GetRack, node, listed)
	for _, other := range d.Nodes {
		if renamesMachine && (other.Machine == oldMachine) {
			other.Machine = listed.GetMachineOrName()
		}
		if renamesRack && (other.Rack == oldRack) {
			other.Rack = listed.Rack
		}
		if renamesZone && (other.Zone == oldZone) {
			other.Zone = listed.Zone
		}
	}
}

// checkStorageAddress refuses to give a storage server the address of a node that is up. The server retries.
func (d *draft) checkStorageAddress(registered, listed *protocol.Node) error {
	if listed.Role != protocol.Role_ROLE_STORAGE || listed.Address == registered.GetAddress() {
		return nil
	}
	owner := d.findLiveNode(func(other *protocol.Node) bool { return other.Address == listed.Address && !other.IsDown })
	if owner != nil {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"node %q has the address %s of node %q, which is up", listed.Name, listed.Address, owner.Name)
	}
	return nil
}

// findLiveNode returns the first node that matches and is not removed, or nil.
func (d *draft) findLiveNode(match func(*protocol.Node) bool) *protocol.Node {
	return findRecord(d.Nodes, func(node *protocol.Node) bool { return node.State != stateRemoved && match(node) })
}

// needsStripeScan reports whether listed changes the failure domains of a storage server with disks. node may be nil.
// Replicas need no scan: the balancer compares them with the labels at every step.
func (d *draft) needsStripeScan(node, listed *protocol.Node) bool {
	hasChanged := node.GetMachine() != listed.GetMachineOrName() || node.GetRack() != listed.Rack
	return hasChanged && node.GetRole() == protocol.Role_ROLE_STORAGE && d.holdsData(node.Id)
}

func (d *draft) setLabels(node, listed *protocol.Node) {
	d.renameFailureDomains(node, listed)
	if d.needsStripeScan(node, listed) {
		node.RelabelEpoch = d.Epoch
		node.IsRelabeling = true
	}
	node.Machine = listed.GetMachineOrName()
	node.Rack = listed.Rack
	d.setZone(node, listed.Zone)
}

func (d *draft) finishRelabeling(reports map[protocol.ShardID]*protocol.GroupReport) {
	placementEpoch := uint64(math.MaxUint64)
	for shardID := range protocol.ShardID(d.Settings.ShardCount) {
		placementEpoch = min(placementEpoch, reports[shardID].GetRepair().GetPlacementEpoch())
	}
	for _, node := range d.Nodes {
		node.IsRelabeling = node.IsRelabeling && placementEpoch < node.RelabelEpoch
	}
}
