package control

import (
	"cmp"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// MaxMaintenanceDuration keeps a forgotten maintenance from suspending repair for good.
const MaxMaintenanceDuration = 7 * 24 * time.Hour

// setMaintenance starts, extends or ends the maintenance of the request's nodes. A lost node becomes active again,
// which stops its repair. A disk that had failed while its node was up stays lost.
func (d *draft) setMaintenance(request *protocol.SetMaintenanceRequest, now time.Time) error {
	err := cmp.Or(d.checkMaintenance(request), d.checkMaintenanceDuringChange(request))
	if err != nil {
		return err
	}
	for _, nodeID := range request.NodeIds {
		node := getRecord(d.Nodes, nodeID)
		if node.MaintenanceEpoch > request.KnownEpoch {
			continue
		}
		node.MaintenanceEpoch = d.Epoch
		node.MaintenanceEndUnixMs = 0
		if request.DurationMs == 0 {
			continue
		}
		node.MaintenanceEndUnixMs = now.UnixMilli() + int64(request.DurationMs)
		if node.State == stateLost {
			node.State = stateActive
		}
	}
	d.reactivateMaintainedDisks()
	return nil
}

// reactivateMaintainedDisks changes a bounded number of disks. The next plans change the others.
func (d *draft) reactivateMaintainedDisks() {
	isDue := func(disk *protocol.Disk) bool {
		return (disk.State == stateLost) && !disk.IsOffline && getRecord(d.Nodes, disk.NodeId).IsInMaintenance()
	}
	d.updateSelectedDisks(isDue, func(disk *protocol.Disk) { disk.State = stateActive })
}

func (d *draft) checkMaintenance(request *protocol.SetMaintenanceRequest) error {
	if request.DurationMs > uint64(MaxMaintenanceDuration.Milliseconds()) {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"a maintenance is limited to %s; start it again to extend it", MaxMaintenanceDuration)
	}
	for _, nodeID := range request.NodeIds {
		node := getRecord(d.Nodes, nodeID)
		if node == nil {
			return protocol.Errorf(protocol.Code_NOT_FOUND, "node %d does not exist", nodeID)
		}
		// A later change in the same direction may be this request's first try.
		isOpposite := node.IsInMaintenance() != (request.DurationMs > 0)
		if (node.MaintenanceEpoch > request.KnownEpoch) && isOpposite {
			return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"another request changed the maintenance of node %q meanwhile", node.Name)
		}
	}
	return nil
}

// expireMaintenance ends the maintenances that are due at now.
func (d *draft) expireMaintenance(now time.Time) {
	for _, node := range d.Nodes {
		if node.MaintenanceEndUnixMs <= now.UnixMilli() {
			node.MaintenanceEndUnixMs = 0
		}
	}
}
