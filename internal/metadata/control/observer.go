package control

import (
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxObservationGap is the longest interval between observations that is not taken for a pause of this process.
const maxObservationGap = 2 * planInterval

// observer holds the leader's heartbeats in memory.
type observer struct {
	mutex sync.Mutex
	// graceStart is when this leader was elected or resumed. Earlier silence counts only through inherited.
	graceStart   time.Time
	inherited    inheritedOutages
	term         uint64
	observedAt   time.Time
	nodes        map[protocol.NodeID]*nodeRecord
	diskUsableAt map[protocol.DiskID]time.Time
	// syncCounts holds the highest count of each metadata server's latest store, by node ID.
	syncCounts map[protocol.NodeID]*protocol.SyncCount
	history    history
	clocks     clockComparison
	load       loadTracker
	slowness   slownessTracker
}

type nodeRecord struct {
	heardAt time.Time
	// heartbeat is nil between a registration and the next heartbeat.
	heartbeat *protocol.HeartbeatRequest
	probes    probeState
}

func newObserver() *observer {
	return &observer{
		nodes:        map[protocol.NodeID]*nodeRecord{},
		diskUsableAt: map[protocol.DiskID]time.Time{},
		syncCounts:   map[protocol.NodeID]*protocol.SyncCount{},
		load:         newLoadTracker(time.Now()),
		slowness:     slownessTracker{records: map[protocol.NodeID]*slownessRecord{}},
	}
}

// recordHeartbeat retains a heartbeat of a node in view, and returns the sync counts for that node to witness.
func (o *observer) recordHeartbeat(view *clustermap.View, heartbeat *protocol.HeartbeatRequest) []*protocol.SyncCount {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := time.Now()
	previous := o.nodes[heartbeat.NodeId]
	probes := probeState{seriesStartTime: now}
	if previous != nil && previous.heartbeat != nil && now.Sub(previous.heardAt) < downTimeout {
		probes = previous.probes
		o.history.addProgress(previous.heartbeat, heartbeat)
		o.load.addProgress(previous.heartbeat, heartbeat, now.Sub(previous.heardAt))
	}
	o.nodes[heartbeat.NodeId] = &nodeRecord{heardAt: now, heartbeat: heartbeat, probes: probes}
	for _, report := range heartbeat.Disks {
		isUsable := !report.IsOffline && !probes.isUnreachable
		if isUsable && (view.Disk(report.DiskId).GetNodeId() == heartbeat.NodeId) {
			o.diskUsableAt[report.DiskId] = now
		}
	}
	count, known := heartbeat.SyncCount, o.syncCounts[heartbeat.NodeId]
	if count != nil && (count.StoreId != known.GetStoreId() || count.Count > known.GetCount()) {
		o.syncCounts[heartbeat.NodeId] = count
	}
	counts := make([]*protocol.SyncCount, 0, len(o.syncCounts))
	for _, count := range o.syncCounts {
		counts = append(counts, count)
	}
	return counts
}

// recordRegistration restarts the timers of a node and its disks, and forgets the previous process's heartbeat.
func (o *observer) recordRegistration(nodeID protocol.NodeID, diskIDs []protocol.DiskID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := time.Now()
	o.nodes[nodeID] = &nodeRecord{heardAt: now}
	for _, diskID := range diskIDs {
		o.diskUsableAt[diskID] = now
	}
}

// observe summarizes the heartbeats. A new term, or a gap of maxObservationGap since the previous call, starts a grace
// period.
func (o *observer) observe(view *clustermap.View, term uint64) *observation {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := time.Now()
	if term != o.term || now.Sub(o.observedAt) > maxObservationGap {
		o.graceStart = now
		o.inherited = readOutages(view)
		o.load = newLoadTracker(now)
	}
	o.term = term
	o.observedAt = now
	graceAge := now.Sub(o.graceStart)

	o.updateClocksLocked(view, now)
	observed := newObservation()
	observed.clockSkewsMs = o.clocks.skewsMs
	o.inherited = o.inherited.dropEnded(view)
	observed.inherited = o.inherited
	observed.checkpointAge = computeCheckpointAge(graceAge)
	for _, node := range view.Nodes() {
		state := nodeObservation{silence: graceAge}
		record := o.nodes[node.Id]
		if record != nil {
			age := now.Sub(record.heardAt)
			if record.probes.isUnreachable {
				age = now.Sub(record.probes.failureStartTime)
			}
			state.silence = min(age, graceAge)
			if age < reportLifetime {
				state.heartbeat = record.heartbeat
				state.isReachable = (node.Role != protocol.Role_ROLE_STORAGE) || record.probes.hasAnswered
			}
		}
		observed.nodes[node.Id] = state
	}
	for _, disk := range view.Disks() {
		observed.diskOutages[disk.Id] = min(now.Sub(o.diskUsableAt[disk.Id]), graceAge)
	}
	observed.indexReports(view)
	observed.load = o.load.observeLoad(view.Settings().GetShardCount(), now)
	observed.slowNodeIDs = o.slowness.observeSlowNodes(view.Nodes(), observed, now)
	return observed
}

// collectReports returns an observation with only the fresh heartbeats and their reports. It changes no timer.
func (o *observer) collectReports(view *clustermap.View) *observation {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	observed := newObservation()
	for nodeID, record := range o.nodes {
		if time.Since(record.heardAt) < reportLifetime {
			observed.nodes[nodeID] = nodeObservation{heartbeat: record.heartbeat}
		}
	}
	observed.indexReports(view)
	return observed
}

func newObservation() *observation {
	return &observation{nodes: map[protocol.NodeID]nodeObservation{}, diskOutages: map[protocol.DiskID]time.Duration{}}
}

// indexReports rebuilds the report indexes from the fresh heartbeats. Of two reports on a group, the higher term wins.
func (o *observation) indexReports(view *clustermap.View) {
	o.diskReports = map[protocol.DiskID]*protocol.DiskReport{}
	o.groupReports = map[protocol.GroupID]*protocol.GroupReport{}
	o.leaderNodeIDs = map[protocol.GroupID]protocol.NodeID{}
	o.groupCount = len(view.Groups())
	for nodeID, node := range o.nodes {
		for _, report := range node.heartbeat.GetDisks() {
			if view.Disk(report.DiskId).GetNodeId() == nodeID {
				o.diskReports[report.DiskId] = report
			}
		}
		for _, report := range node.heartbeat.GetGroups() {
			firstTerm := view.Group(report.GroupId).GetRecovery().GetFirstTerm()
			if report.Term >= max(firstTerm, o.groupReports[report.GroupId].GetTerm()) {
				o.groupReports[report.GroupId] = report
				o.leaderNodeIDs[report.GroupId] = nodeID
			}
		}
	}
}

// sampleHistory closes the present sampling interval if it has ended.
func (o *observer) sampleHistory(observed *observation, wallTime time.Time) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.history.sample(observed, wallTime)
}

// listSamples returns nil until the first sample after a pause or a loss of leadership, since readers take the last
// sample for the present.
func (o *observer) listSamples() []*protocol.ActivitySample {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if time.Since(o.history.sampledAt) > 2*sampleInterval {
		return nil
	}
	return o.history.samples
}
