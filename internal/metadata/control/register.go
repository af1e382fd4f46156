package control

import (
	"cmp"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const lostMetadataAdvice = "the metadata servers have lost their state; restore their directories, " +
	"run 'cpstore recover' with a backup, or empty this node's directory to give up its data"

func validateRegistration(request *protocol.RegisterNodeRequest) error {
	node := request.GetNode()
	hasLongMountPoint := func(disk *protocol.Disk) bool { return len(disk.GetMountPoint()) > maxPathBytes }
	switch {
	case node.GetName() == "" || node.Address == "" || request.StartId == 0:
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "a registration requires name, address and start_id")
	case max(len(node.Name), len(node.Address), len(node.Machine), len(node.Rack), len(node.Zone)) > maxLabelBytes:
		return protocol.Errorf(
			protocol.Code_INVALID_ARGUMENT,
			"name, address, machine, rack and zone of node %.80q are limited to %d bytes each",
			node.Name, maxLabelBytes,
		)
	case len(node.PublicUrl) > maxPathBytes:
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"public_url of node %q exceeds %d bytes", node.Name, maxPathBytes)
	case node.Role < protocol.Role_ROLE_STORAGE || node.Role > protocol.Role_ROLE_GATEWAY:
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "node %q has the invalid role %d", node.Name, node.Role)
	case node.Role == protocol.Role_ROLE_METADATA && node.StoreId == 0:
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "metadata server %q has no store_id", node.Name)
	case node.Role != protocol.Role_ROLE_STORAGE && len(request.Disks) > 0:
		return protocol.Errorf(
			protocol.Code_INVALID_ARGUMENT, "node %q lists disks but is not a storage server", node.Name,
		)
	case len(node.MountPoint) > maxPathBytes || slices.ContainsFunc(request.Disks, hasLongMountPoint):
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"a mount point of node %q exceeds %d bytes", node.Name, maxPathBytes)
	case len(request.Disks) > MaxDisksPerNode:
		return protocol.Errorf(
			protocol.Code_INVALID_ARGUMENT, "node %q lists %d disks, the limit is %d", node.Name, len(request.Disks),
			MaxDisksPerNode,
		)
	}
	for index, disk := range request.Disks {
		if disk.Path == "" || len(disk.Path) > maxPathBytes {
			return protocol.Errorf(
				protocol.Code_INVALID_ARGUMENT, "disk path %.80q must have 1 to %d bytes", disk.Path, maxPathBytes,
			)
		}
		for _, other := range request.Disks[:index] {
			if other.Path == disk.Path || (disk.StoreId != 0 && other.StoreId == disk.StoreId) {
				return protocol.Errorf(
					protocol.Code_INVALID_ARGUMENT, "disks %q and %q of node %q have the same path or store_id",
					other.Path, disk.Path, node.Name,
				)
			}
		}
	}
	return nil
}

// registerNode adds or updates a node and its disks. The caller sets the response's epoch.
func (d *draft) registerNode(request *protocol.RegisterNodeRequest) (*protocol.RegisterNodeResponse, error) {
	err := validateRegistration(request)
	if err != nil {
		return nil, err
	}
	// A restore dissolves an empty cluster one server at a time. Each must retry until the restored cluster answers.
	isForeign := (request.GenesisId != nil) && (request.GetGenesisId() != d.GenesisId)
	if isForeign && (request.Node.Role == protocol.Role_ROLE_METADATA) {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "node %q has a map with genesis ID %d, expected %d",
			request.Node.Name, request.GetGenesisId(), d.GenesisId)
	}
	node := d.findNode(request.Node.Name)
	if node == nil && request.PreviousStartId != 0 && !d.mayLackRegistrations() {
		return nil, protocol.Errorf(
			protocol.Code_PRECONDITION_FAILED,
			"node %q has registered before, but the cluster map does not list it: %s", request.Node.Name,
			lostMetadataAdvice,
		)
	}
	request = d.excludeUnmountedStores(node, request)
	if node.GetStartId() != request.StartId {
		if node.GetStartId() != request.PreviousStartId {
			return &protocol.RegisterNodeResponse{StartId: node.GetStartId()}, nil
		}
		err := d.checkRegistration(node, request)
		if err != nil {
			return nil, err
		}
		if isMetadataMountMissing(node, request.Node) {
			node.IsUnmounted = true
			return &protocol.RegisterNodeResponse{MissingMountPoint: node.MountPoint}, nil
		}
		node = d.updateNode(node, request)
		d.updateDisks(node, request.Disks)
		d.recordMountPoints(node, request)
		d.updateZoneEpoch()
	}
	response := &protocol.RegisterNodeResponse{NodeId: node.Id, StartId: node.StartId}
	disks := d.listDisks(node.Id)
	for _, listed := range request.Disks {
		response.DiskIds = append(response.DiskIds, findStore(disks, listed.StoreId).GetId())
	}
	return response, nil
}

func findStore(disks []*protocol.Disk, storeID uint64) *protocol.Disk {
	return findRecord(disks, func(disk *protocol.Disk) bool { return storeID != 0 && disk.StoreId == storeID })
}

// listStores returns the disks that have the store of one of listedDisks.
func (d *draft) listStores(listedDisks []*protocol.Disk) (disks []*protocol.Disk) {
	isListed := map[uint64]bool{}
	for _, listed := range listedDisks {
		isListed[listed.StoreId] = true
	}
	for _, disk := range d.Disks {
		if isListed[disk.StoreId] {
			disks = append(disks, disk)
		}
	}
	return disks
}

// checkRegistration compares a request with the map. node is nil for a new name.
func (d *draft) checkRegistration(node *protocol.Node, request *protocol.RegisterNodeRequest) error {
	listed := request.Node
	err := cmp.Or(d.checkRevision(listed), d.checkLabels(node, listed), d.checkStorageAddress(node, listed),
		d.checkNewNodeZone(node, listed))
	if err != nil {
		return err
	}
	newDiskCount := 0
	knownDisks := d.listStores(request.Disks)
	for _, listedDisk := range request.Disks {
		disk := findStore(knownDisks, listedDisk.StoreId)
		if disk != nil && disk.NodeId != node.GetId() {
			return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"disk %q of node %q belongs to node %q; empty it or move it back",
				listedDisk.Path, listed.Name, getRecord(d.Nodes, disk.NodeId).Name)
		}
		// Only a registered disk receives fragments. These shards would declare all of them dead.
		if disk == nil && listedDisk.StoredBytes > 0 && !d.mayLackRegistrations() {
			return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"disk %q of node %q holds %d bytes of fragments, but the cluster map does not list it: %s",
				listedDisk.Path, listed.Name, listedDisk.StoredBytes, lostMetadataAdvice)
		}
		if disk == nil && listedDisk.StoreId != 0 {
			newDiskCount++
		}
	}
	if newDiskCount > 0 {
		err := d.checkTopologyCapacity(0, newDiskCount, request.SizeVT())
		if err != nil {
			return err
		}
	}
	if listed.StoreId != 0 {
		other := findRecord(d.Nodes, func(other *protocol.Node) bool {
			return other != node && other.StoreId == listed.StoreId
		})
		if other != nil {
			return protocol.Errorf(
				protocol.Code_PRECONDITION_FAILED, "the data directory of node %q belongs to node %q", listed.Name,
				other.Name,
			)
		}
	}
	switch {
	case node == nil:
		return cmp.Or(d.checkTopologyCapacity(1, 0, listed.SizeVT()), d.checkNodeCapacity(nil, listed))
	case node.State == stateRemoved:
		return protocol.Errorf(
			protocol.Code_PRECONDITION_FAILED,
			"node %q was removed from the cluster; to add the machine again, empty its directories and give it "+
				"a new name", node.Name,
		)
	case node.Role != listed.Role:
		return protocol.Errorf(
			protocol.Code_PRECONDITION_FAILED, "node %q is registered with role %s, not %s", node.Name, node.Role,
			listed.Role,
		)
	}
	return d.checkNodeCapacity(node, listed)
}

func (d *draft) updateNode(node *protocol.Node, request *protocol.RegisterNodeRequest) *protocol.Node {
	listed := request.Node
	if node == nil {
		node = &protocol.Node{Id: protocol.NodeID(len(d.Nodes) + 1), Name: listed.Name, Role: listed.Role}
		d.Nodes = append(d.Nodes, node)
	}
	node.Address = listed.Address
	node.PublicUrl = listed.PublicUrl
	d.setLabels(node, listed)
	node.StoreId = listed.StoreId
	node.StartId = request.StartId
	node.IsDown = false
	node.Revision = listed.Revision
	node.IsRetired = false
	if node.State == stateLost {
		node.State = stateActive
	}
	return node
}

// markAbsentDisks takes those of a node's disks offline that listedDisks lacks, and reports whether it replaced one.
//
// An absent disk may return, so it counts as replaced only if another store has its path, or if the node has a lost
// disk again and no longer lists the path. That is a reverted edit of the disks setting, which acts as a remount does.
func markAbsentDisks(disks, listedDisks []*protocol.Disk) (hasReplacedDisk bool) {
	listsLostDisk := slices.ContainsFunc(listedDisks, func(listed *protocol.Disk) bool {
		disk := findStore(disks, listed.StoreId)
		return (disk.GetState() == stateLost) || disk.NeedsNewID()
	})
	for _, disk := range disks {
		if (disk.State == stateRemoved) || (findStore(listedDisks, disk.StoreId) != nil) {
			continue
		}
		disk.IsOffline = true
		atPath := findRecord(listedDisks, func(listed *protocol.Disk) bool { return listed.Path == disk.Path })
		isReplaced := (atPath.GetStoreId() != 0) || ((atPath == nil) && listsLostDisk)
		if isInService(disk.State) && isReplaced {
			disk.State = stateLost
			disk.IsReplaced = true
			hasReplacedDisk = true
		}
	}
	return hasReplacedDisk
}

func (d *draft) updateDisks(node *protocol.Node, listedDisks []*protocol.Disk) {
	disks := d.listDisks(node.Id)
	hasReplacedDisk := markAbsentDisks(disks, listedDisks)
	for _, listed := range listedDisks {
		if listed.StoreId == 0 {
			continue
		}
		disk := findStore(disks, listed.StoreId)
		isReturned := disk.GetIsReplaced() || (hasReplacedDisk && (disk.GetState() == stateLost))
		if disk.NeedsNewID() {
			disk.StoreId = 0
			disk = nil
		}
		if disk == nil {
			disk = &protocol.Disk{
				Id: protocol.DiskID(len(d.Disks) + 1), NodeId: node.Id, StoreId: listed.StoreId, State: node.State,
			}
			d.Disks = append(d.Disks, disk)
		}
		if isReturned {
			disk.IsReturned = true
			disk.HasReturned = true
		}
		disk.Path = listed.Path
		disk.IsOffline = listed.IsOffline
		disk.CapacityBytes = listed.CapacityBytes
		disk.FreeBytes = listed.FreeBytes
		disk.StoredBytes = listed.StoredBytes
		isStillOpen := (listed.OpenCount != 0) && (listed.OpenCount == disk.OpenCount)
		if !isStillOpen {
			disk.OpenCount++
			disk.OpenedUnixMs = listed.OpenedUnixMs
		}
		disk.Class = listed.Class
		if disk.State == stateLost && !disk.IsOffline {
			disk.State = stateActive
			disk.IsReplaced = false
		}
	}
}
