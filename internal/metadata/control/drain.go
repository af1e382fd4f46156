package control

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (d *draft) drainNode(name string) error {
	node := d.findNode(name)
	if node == nil {
		return protocol.Errorf(protocol.Code_NOT_FOUND, "node %.80q does not exist", name)
	}
	if !isInService(node.State) {
		return nil
	}
	var err error
	switch node.Role {
	case protocol.Role_ROLE_STORAGE:
		err = d.checkStripeCapacity(func(disk *protocol.Disk) bool { return disk.NodeId == node.Id })
	case protocol.Role_ROLE_METADATA:
		err = d.checkReplicaCapacity(node)
	}
	if err != nil {
		return err
	}
	node.State = stateDraining
	for _, disk := range d.listDisks(node.Id) {
		if isInService(disk.State) {
			disk.State = stateDraining
		}
	}
	return nil
}

func (d *draft) drainDisk(diskID uint32) error {
	disk := getRecord(d.Disks, diskID)
	if disk == nil {
		return protocol.Errorf(protocol.Code_NOT_FOUND, "disk %d does not exist", diskID)
	}
	if !isInService(disk.State) {
		return nil
	}
	if err := d.checkStripeCapacity(func(other *protocol.Disk) bool { return other == disk }); err != nil {
		return err
	}
	disk.State = stateDraining
	disk.IsReplaced = false
	return nil
}

// checkStripeCapacity checks that a stripe can still be placed without the disks that match isDrained.
func (d *draft) checkStripeCapacity(isDrained func(*protocol.Disk) bool) error {
	isCounted := map[string]bool{}
	rackCounts := map[string]uint32{}
	var machineCount uint32
	for _, disk := range d.Disks {
		node := getRecord(d.Nodes, disk.NodeId)
		isRackFull := d.Settings.MaxFragmentsPerRack > 0 && rackCounts[node.Rack] == d.Settings.MaxFragmentsPerRack
		if disk.State == stateActive && !isDrained(disk) && !isCounted[node.Machine] && !isRackFull {
			isCounted[node.Machine] = true
			rackCounts[node.Rack]++
			machineCount++
		}
	}
	if k, m := d.Settings.DataFragmentCount, d.Settings.ParityFragmentCount; machineCount < k+m {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"the drain would leave %d usable storage machines (max_fragments_per_rack is %d), but %d+%d coding requires %d; add a storage server first",
			machineCount, d.Settings.MaxFragmentsPerRack, k, m, k+m)
	}
	return nil
}

func (d *draft) checkReplicaCapacity(drained *protocol.Node) error {
	machines := map[string]bool{}
	for _, node := range d.Nodes {
		if node.Role == protocol.Role_ROLE_METADATA && node.State == stateActive && node != drained {
			machines[node.Machine] = true
		}
	}
	if len(machines) < int(d.Settings.ReplicaCount) {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"the drain would leave %d metadata machines, but replica_count is %d; add a metadata server first", len(machines), d.Settings.ReplicaCount)
	}
	return nil
}

// finishDrains removes the draining disks that every shard has reported drained, and the draining nodes that hold nothing.
func (d *draft) finishDrains(reports map[uint32]*protocol.GroupReport) {
	drainedShardCounts := map[uint32]uint32{}
	for shardID := range d.Settings.ShardCount {
		for _, diskID := range slices.Compact(slices.Sorted(slices.Values(reports[shardID].GetRepair().GetDrainedDiskIds()))) {
			drainedShardCounts[diskID]++
		}
	}
	for _, disk := range d.Disks {
		if disk.State == stateDraining && drainedShardCounts[disk.Id] == d.Settings.ShardCount {
			disk.State = stateRemoved
		}
	}
	for _, node := range d.Nodes {
		if node.State == stateDraining && !d.holdsData(node.Id) {
			node.State = stateRemoved
		}
	}
}
