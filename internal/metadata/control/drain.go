package control

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (d *draft) drainNode(request *protocol.DrainNodeRequest, observed *observation) error {
	node := d.findNode(request.Name)
	if node == nil {
		return protocol.Errorf(protocol.Code_NOT_FOUND, "node %.80q does not exist", request.Name)
	}
	if !isInService(node.State) {
		d.confirmNodeDrainState(node, request.KnownEpoch)
		return nil
	}
	err := checkDrainEpoch(node.DrainEpoch, request.KnownEpoch)
	if err != nil {
		return err
	}
	disks := d.listDisks(node.Id)
	err = d.checkDrain(node, disks, observed, request.IsForced)
	if err != nil {
		return err
	}
	for _, disk := range disks {
		if isInService(disk.State) {
			d.setDrainState(disk, stateDraining)
		}
	}
	node.State = stateDraining
	node.DrainEpoch = d.Epoch
	return nil
}

func (d *draft) drainDisk(request *protocol.DrainDiskRequest, observed *observation) error {
	disk := getRecord(d.Disks, request.DiskId)
	if disk == nil {
		return protocol.Errorf(protocol.Code_NOT_FOUND, "disk %d does not exist", request.DiskId)
	}
	if !isInService(disk.State) {
		d.confirmDiskDrainState(disk, request.KnownEpoch)
		return nil
	}
	err := checkDrainEpoch(disk.DrainEpoch, request.KnownEpoch)
	if err != nil {
		return err
	}
	err = d.checkDrain(nil, []*protocol.Disk{disk}, observed, request.IsForced)
	if err != nil {
		return err
	}
	d.setDrainState(disk, stateDraining)
	disk.IsReplaced = false
	return nil
}

// cancelDrain returns a draining disk or node to service. The planner marks it lost again if it is silent.
func (d *draft) cancelDrain(request *protocol.CancelDrainRequest) error {
	if request.DiskId == 0 {
		return d.cancelNodeDrain(request)
	}
	disk := getRecord(d.Disks, request.DiskId)
	if disk == nil {
		return protocol.Errorf(protocol.Code_NOT_FOUND, "disk %d does not exist", request.DiskId)
	}
	node := getRecord(d.Nodes, disk.NodeId)
	switch {
	case isInService(disk.State):
		d.confirmDiskDrainState(disk, request.KnownEpoch)
		return nil
	case disk.IsReplaced:
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"disk %d has been replaced; to use it again, mount it", disk.Id)
	case disk.State == stateRemoved:
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"the drain of disk %d has finished; to add the disk again, empty its directory", disk.Id)
	case node.State == stateDraining:
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"disk %d is draining with its node %q; cancel the drain of the node", disk.Id, node.Name)
	}
	err := checkDrainEpoch(disk.DrainEpoch, request.KnownEpoch)
	if err == nil {
		d.setDrainState(disk, stateActive)
	}
	return err
}

// cancelNodeDrain leaves the disks draining that were so before their node.
func (d *draft) cancelNodeDrain(request *protocol.CancelDrainRequest) error {
	node := d.findNode(request.NodeName)
	switch {
	case node == nil:
		return protocol.Errorf(protocol.Code_NOT_FOUND, "node %.80q does not exist", request.NodeName)
	case isInService(node.State):
		d.confirmNodeDrainState(node, request.KnownEpoch)
		return nil
	case node.State == stateRemoved:
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "the drain of node %q has finished; "+
			"to add the machine again, empty its directories and give it a new name", node.Name)
	}
	err := checkDrainEpoch(node.DrainEpoch, request.KnownEpoch)
	if err != nil {
		return err
	}
	for _, disk := range d.listDisks(node.Id) {
		if (disk.State == stateDraining) && !hasOwnDrain(disk, node) {
			d.setDrainState(disk, stateActive)
		}
	}
	node.State = stateActive
	node.DrainEpoch = d.Epoch
	return nil
}

// hasOwnDrain reports whether the drain of disk is independent of that of its draining node.
func hasOwnDrain(disk *protocol.Disk, node *protocol.Node) bool {
	return disk.IsReplaced || ((disk.DrainEpoch != 0) && (disk.DrainEpoch < node.DrainEpoch))
}

// needsDrainConfirmation reports whether a request that is older than one with knownEpoch could still change state.
func needsDrainConfirmation(state protocol.State, drainEpoch, knownEpoch uint64) bool {
	return (state != stateRemoved) && (knownEpoch != 0) && (drainEpoch <= knownEpoch)
}

// confirmNodeDrainState handles a request for the state that node has, so that a delayed earlier one is refused.
func (d *draft) confirmNodeDrainState(node *protocol.Node, knownEpoch uint64) {
	if !needsDrainConfirmation(node.State, node.DrainEpoch, knownEpoch) {
		return
	}
	for _, disk := range d.listDisks(node.Id) {
		// This preserves the result of hasOwnDrain.
		if (node.State == stateDraining) && (disk.State == stateDraining) && !hasOwnDrain(disk, node) {
			disk.DrainEpoch = d.Epoch
		}
	}
	node.DrainEpoch = d.Epoch
}

// confirmDiskDrainState is confirmNodeDrainState for a disk. It skips a disk of a draining node,
// whose drain cannot be cancelled separately and whose DrainEpoch determines hasOwnDrain.
func (d *draft) confirmDiskDrainState(disk *protocol.Disk, knownEpoch uint64) {
	isNodeDraining := getRecord(d.Nodes, disk.NodeId).State == stateDraining
	if !isNodeDraining && needsDrainConfirmation(disk.State, disk.DrainEpoch, knownEpoch) {
		disk.DrainEpoch = d.Epoch
	}
}

// setDrainState starts or cancels the drain of a disk.
func (d *draft) setDrainState(disk *protocol.Disk, state protocol.State) {
	disk.State = state
	disk.DrainEpoch = d.Epoch
}

// checkDrainEpoch keeps a delayed request from undoing a later one. It accepts a knownEpoch of 0.
func checkDrainEpoch(drainEpoch, knownEpoch uint64) error {
	if (knownEpoch != 0) && (drainEpoch > knownEpoch) {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"another request started or cancelled this drain meanwhile")
	}
	return nil
}

// finishDrains removes the draining disks that every shard has reported drained, and the draining nodes that hold
// nothing.
func (d *draft) finishDrains(reports map[protocol.ShardID]*protocol.GroupReport) {
	drainedShardCounts := map[protocol.DiskID]uint32{}
	for shardID := range protocol.ShardID(d.Settings.ShardCount) {
		report := reports[shardID].GetRepair()
		for _, diskID := range slices.Compact(slices.Sorted(slices.Values(report.GetDrainedDiskIds()))) {
			// An older count belongs to a cancelled drain, after which the disk may have received fragments.
			if report.CountEpoch >= getRecord(d.Disks, diskID).GetDrainEpoch() {
				drainedShardCounts[diskID]++
			}
		}
	}
	isDrained := func(disk *protocol.Disk) bool {
		return (disk.State == stateDraining) && (drainedShardCounts[disk.Id] == d.Settings.ShardCount)
	}
	if !clustermap.ActivityDrainCompletion.IsSuspendedAnywhere(d.Groups) {
		d.updateSelectedDisks(isDrained, func(disk *protocol.Disk) { disk.State = stateRemoved })
	}
	for _, node := range d.Nodes {
		if node.State == stateDraining && !d.holdsData(node.Id) && !d.getWitnessGroup().HasMember(node.Id) {
			node.State = stateRemoved
		}
	}
}
