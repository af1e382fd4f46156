package control

import (
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// MaxMaintenanceDuration keeps a forgotten maintenance from suspending repair for good.
const MaxMaintenanceDuration = 7 * 24 * time.Hour

// setMaintenance starts, extends or ends the maintenance of the request's nodes. A lost node becomes active again,
// which stops its repair. A disk that had failed while its node was up stays lost.
func (d *draft) setMaintenance(request *protocol.SetMaintenanceRequest, now time.Time) error {
	err := d.checkMaintenance(request)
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
		for _, disk := range d.listDisks(nodeID) {
			if (disk.State == stateLost) && !disk.IsOffline {
				disk.State = stateActive
			}
		}
	}
	return nil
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

const maintenanceAdvice = "counting servers that are already down or in maintenance; " +
	"select fewer servers, wait for the others, or use --force"

// checkAvailabilityDuring refuses a maintenance, unless it is forced, if stopping its nodes could make objects
// unreadable. Nodes that are already down or in maintenance make nothing worse, so they cause no refusal.
func (d *draft) checkAvailabilityDuring(request *protocol.SetMaintenanceRequest, observed *observation) error {
	if request.IsForced || (request.DurationMs == 0) {
		return nil
	}
	// Each available node is in one of the two sets.
	isStopping := map[protocol.NodeID]bool{}
	isRemaining := map[protocol.NodeID]bool{}
	for _, node := range d.Nodes {
		if !node.IsDown && !node.IsInMaintenance() {
			isStopping[node.Id] = slices.Contains(request.NodeIds, node.Id)
			isRemaining[node.Id] = !isStopping[node.Id]
		}
	}
	lostGroupCount := 0
	hasStoppingNode := func(replica *protocol.Replica) bool { return isStopping[replica.NodeID()] }
	for _, group := range d.Groups {
		isAffected := slices.ContainsFunc(group.Replicas, hasStoppingNode)
		if isAffected && !hasMajorityOn(group, observed.groupReports[group.Id], isRemaining) {
			lostGroupCount++
		}
	}
	if lostGroupCount > 0 {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"%d of %d metadata groups would lose their majority, %s", lostGroupCount, len(d.Groups), maintenanceAdvice)
	}
	unavailableDisks := slices.DeleteFunc(d.listReferencedDisks(observed), func(disk *protocol.Disk) bool {
		return isRemaining[disk.NodeId] && !disk.IsOffline
	})
	isOnStoppingNode := func(disk *protocol.Disk) bool { return isStopping[disk.NodeId] }
	fragmentCount := d.countPlaceableFragments(unavailableDisks)
	if slices.ContainsFunc(unavailableDisks, isOnStoppingNode) && (fragmentCount > d.Settings.ParityFragmentCount) {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"objects could become unreadable: a stripe tolerates %d unavailable machines and could have %d, %s",
			d.Settings.ParityFragmentCount, fragmentCount, maintenanceAdvice)
	}
	return nil
}

// hasMajorityOn reports whether the remaining nodes hold a majority of the group, both of its caught-up voters and
// of the replicas that it has after an unfinished move. Without a report, every replica counts as caught up.
func hasMajorityOn(group *protocol.Group, report *protocol.GroupReport, isRemaining map[protocol.NodeID]bool) bool {
	var finalCount, remainingFinalCount, remainingVoterCount int
	for _, replica := range group.Replicas {
		if !replica.IsLeaving {
			finalCount++
		}
		if !isRemaining[replica.NodeID()] {
			continue
		}
		if !replica.IsLeaving {
			remainingFinalCount++
		}
		if (report == nil) || slices.Contains(report.HealthyVoterIds, replica.Id) {
			remainingVoterCount++
		}
	}
	return min(remainingFinalCount, remainingVoterCount) > finalCount/2
}

// expireMaintenance ends the maintenances that are due at now.
func (d *draft) expireMaintenance(now time.Time) {
	for _, node := range d.Nodes {
		if node.MaintenanceEndUnixMs <= now.UnixMilli() {
			node.MaintenanceEndUnixMs = 0
		}
	}
}
