package control

import (
	"maps"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A leader records in the map how long it has observed each outage, so that its successor continues the count towards
// repair_delay. The records are durations: no wall clock is involved, and time without a leader does not count.

// maxCheckpointInterval is the most of an outage that a change of leader can forget.
const maxCheckpointInterval = 8 * downTimeout

// inheritedOutages holds the outages that the map had at the start of a grace period. It is immutable.
type inheritedOutages struct {
	nodes map[protocol.NodeID]time.Duration
	disks map[protocol.DiskID]time.Duration
}

func readOutages(view *clustermap.View) inheritedOutages {
	outages := inheritedOutages{nodes: map[protocol.NodeID]time.Duration{}, disks: map[protocol.DiskID]time.Duration{}}
	for _, node := range view.Nodes() {
		outages.nodes[node.Id] = time.Duration(node.OutageMs) * time.Millisecond
	}
	for _, disk := range view.Disks() {
		outages.disks[disk.Id] = time.Duration(disk.OutageMs) * time.Millisecond
	}
	return outages
}

// dropEnded returns the outages that view still records.
func (o inheritedOutages) dropEnded(view *clustermap.View) inheritedOutages {
	kept := inheritedOutages{nodes: maps.Clone(o.nodes), disks: maps.Clone(o.disks)}
	maps.DeleteFunc(kept.nodes, func(nodeID protocol.NodeID, _ time.Duration) bool {
		return view.Node(nodeID).GetOutageMs() == 0
	})
	maps.DeleteFunc(kept.disks, func(diskID protocol.DiskID, _ time.Duration) bool {
		return view.Disk(diskID).GetOutageMs() == 0
	})
	return kept
}

// computeCheckpointAge returns the time since the latest checkpoint, the instant as of which all outages are recorded
// in one epoch. The intervals double from downTimeout, so that a short term records at least half of its duration.
func computeCheckpointAge(graceAge time.Duration) time.Duration {
	interval := downTimeout
	for 2*interval <= min(graceAge, maxCheckpointInterval) {
		interval *= 2
	}
	return graceAge % interval
}

// recordOutages clears the outages that have ended. It extends those of active nodes and disks if shouldExtend is set.
func (d *draft) recordOutages(observed *observation, shouldExtend bool, budgetBytes *int) {
	extendOutage := func(recordedMs uint64, inherited, measured time.Duration) uint64 {
		measured -= observed.checkpointAge
		if !shouldExtend || (measured < downTimeout) {
			return recordedMs
		}
		return max(recordedMs, min(uint64((inherited+measured).Milliseconds()), d.Settings.RepairDelayMs))
	}
	for _, node := range d.Nodes {
		state := observed.nodes[node.Id]
		if state.isReachable {
			node.OutageMs = 0
		} else if node.State == stateActive {
			node.OutageMs = extendOutage(node.OutageMs, observed.inherited.nodes[node.Id], state.silence)
		}
	}
	d.updateDisksWithin(budgetBytes, func(disk *protocol.Disk) {
		report := observed.diskReports[disk.Id]
		if observed.nodes[disk.NodeId].isReachable && (report != nil) && !report.IsOffline {
			disk.OutageMs = 0
		} else if disk.State == stateActive {
			inherited := observed.inherited.disks[disk.Id]
			disk.OutageMs = extendOutage(disk.OutageMs, inherited, observed.diskOutages[disk.Id])
		}
	})
}
