package control

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/survival"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// downTimeout is the silence after which a node is marked down.
	downTimeout = 4 * time.Second
	// reportLifetime is how long a heartbeat counts as evidence of a node's state.
	reportLifetime = 2500 * time.Millisecond
)

// observation is what the leader knows from heartbeats at one instant. Its durations start no earlier
// than the leader's grace period, so silence before an election or during a pause is not counted.
type observation struct {
	nodes map[protocol.NodeID]nodeObservation
	// clusterTime is zero if unknown.
	clusterTime time.Time
	// diskOutages holds the time since each disk was last reported usable.
	diskOutages map[protocol.DiskID]time.Duration
	// See outages.go for these.
	inherited     inheritedOutages
	checkpointAge time.Duration
	// diskReports and groupReports hold the reports of fresh heartbeats only.
	diskReports  map[protocol.DiskID]*protocol.DiskReport
	groupReports map[protocol.GroupID]*protocol.GroupReport
	// leaderNodeIDs holds the sender of each group report.
	leaderNodeIDs map[protocol.GroupID]protocol.NodeID
	// clockSkewsMs omits the nodes whose clock is unknown.
	clockSkewsMs map[protocol.NodeID]int64
	// isSpaceUpdateDue admits the space updates that are not urgent, so that they share an epoch.
	isSpaceUpdateDue bool
	load             loadObservation
	slowNodeIDs      map[protocol.NodeID]bool
	// groupCount is the size of groupReports when every group has a leader.
	groupCount int
	// bucketSizes is set only for a change that may start a re-coding.
	bucketSizes bucketSizes
}

type nodeObservation struct {
	silence time.Duration
	// heartbeat is nil unless one arrived within reportLifetime.
	heartbeat *protocol.HeartbeatRequest
	// isReachable means that there is a heartbeat and, for a storage server, that its latest probe was answered.
	isReachable bool
	// hasMissedPoll means that the server has not answered pollCluster. Only a status uses it.
	hasMissedPoll bool
}

// plan makes the automatic changes that an observation calls for. It reads neither buckets nor keys.
func (d *draft) plan(observed *observation) {
	lostTimeout := max(d.Settings.RepairDelay(), downTimeout)
	isSuspended := d.isMostStorageSilent(observed)
	if isSuspended {
		lostTimeout = math.MaxInt64
	}
	d.expireMaintenance(observed.clusterTime)
	d.reactivateMaintainedDisks()
	getLostTimeout := func(nodeID protocol.NodeID, inheritedOutage time.Duration) time.Duration {
		if getRecord(d.Nodes, nodeID).IsInMaintenance() {
			return math.MaxInt64
		}
		return max(lostTimeout-inheritedOutage, downTimeout)
	}
	var candidates []*protocol.Node
	for _, node := range d.Nodes {
		updateNodeLiveness(node, observed.nodes[node.Id], getLostTimeout(node.Id, observed.inherited.nodes[node.Id]))
		heartbeat := observed.nodes[node.Id].heartbeat
		if heartbeat != nil {
			node.Revision = heartbeat.Revision
			node.MountPoint = cmp.Or(node.MountPoint, heartbeat.MountPoint)
		}
		if node.Role == protocol.Role_ROLE_METADATA && node.State == stateActive && !node.IsDown &&
			observed.nodes[node.Id].heartbeat != nil {
			candidates = append(candidates, node)
		}
	}
	budgetBytes := maxPlannedDiskBytes
	d.updateDisksWithin(&budgetBytes, func(disk *protocol.Disk) {
		updateDisk(disk, observed, getLostTimeout(disk.NodeId, observed.inherited.disks[disk.Id]))
	})
	d.recordOutages(observed, !isSuspended, &budgetBytes)
	if observed.isSpaceUpdateDue {
		d.updateOldestSpaces(observed)
	}
	d.recordStealTimes(observed)
	d.markSlowNodes(observed.slowNodeIDs, len(candidates))
	candidates = slices.DeleteFunc(candidates, func(node *protocol.Node) bool {
		return observed.nodes[node.Id].heartbeat.MetadataSpace.IsFull()
	})
	newBalancer(d, candidates).balance(observed.groupReports, observed.load)
	d.releaseReturnedDisks(observed, lostTimeout)
	d.drainReplacedDisks(observed, lostTimeout)
	d.finishDrains(observed.groupReports)
	d.finishRelabeling(observed.groupReports)
	d.advanceRedundancyChange(observed)
	d.raiseRevision()
	d.adoptZones(observed)
	d.updateZoneEpoch()
	d.planWitnesses(observed)
}

// isMostStorageSilent reports whether over half of the active storage servers, and more than m, have no fresh
// heartbeat. The likely cause is a partition of this leader, and marking them lost would stop every write.
func (d *draft) isMostStorageSilent(observed *observation) bool {
	var activeCount, silentCount uint32
	for _, node := range d.Nodes {
		if node.Role == protocol.Role_ROLE_STORAGE && node.State == stateActive {
			activeCount++
			if observed.nodes[node.Id].heartbeat == nil {
				silentCount++
			}
		}
	}
	return silentCount > max(activeCount/2, d.Settings.ParityFragmentCount)
}

// updateNodeLiveness needs a heartbeat to mark a node up: a grace period is not evidence that it returned.
func updateNodeLiveness(node *protocol.Node, observed nodeObservation, lostTimeout time.Duration) {
	hangDuration := time.Duration(observed.heartbeat.GetDiskHangMs()) * time.Millisecond
	if hangDuration >= survival.DiskHangTimeout {
		observed = nodeObservation{silence: hangDuration}
	}
	switch {
	case node.State == stateRemoved:
	case observed.heartbeat != nil:
		node.IsDown = false
		if node.State == stateLost {
			node.State = stateActive
		}
	case observed.silence >= downTimeout:
		node.IsDown = true
		if node.State == stateActive && observed.silence >= lostTimeout {
			node.State = stateLost
		}
	}
}

func updateDisk(disk *protocol.Disk, observed *observation, lostTimeout time.Duration) {
	report := observed.diskReports[disk.Id]
	outage := observed.diskOutages[disk.Id]
	if report != nil && !report.IsOffline {
		disk.IsOffline = false
		disk.Class = report.Class
		if disk.State == stateLost {
			disk.State = stateActive
			disk.IsReplaced = false
		}
		if isSpaceUpdateNeeded(disk, report, false) {
			copySpace(disk, report)
		}
		return
	}
	if report != nil || (observed.nodes[disk.NodeId].heartbeat != nil && outage >= downTimeout) {
		disk.IsOffline = true
	}
	if disk.State == stateActive && outage >= lostTimeout {
		disk.State = stateLost
	}
}

// isSpaceUpdateNeeded bounds the relative error of the map's figures. Below 10% of the capacity,
// free_bytes is corrected without waiting for isDue, because writers choose disks by it.
func isSpaceUpdateNeeded(disk *protocol.Disk, report *protocol.DiskReport, isDue bool) bool {
	const minChangeBytes = 256 << 10
	differs := func(recorded, reported, divisor uint64) bool {
		smaller := min(recorded, reported)
		return max(recorded, reported)-smaller > max(smaller/divisor, minChangeBytes)
	}
	isNearFull := min(disk.FreeBytes, report.FreeBytes) < report.CapacityBytes/10
	if isNearFull && differs(disk.FreeBytes, report.FreeBytes, 8) {
		return true
	}
	return isDue &&
		(differs(disk.FreeBytes, report.FreeBytes, 16) || differs(disk.StoredBytes, report.StoredBytes, 50) ||
			differs(disk.CapacityBytes, report.CapacityBytes, 50))
}
