package control

import (
	"maps"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// minClockCount is the least number of clocks whose median no single one controls.
	minClockCount = 3
	// maxPairSkewMs is the most by which the clocks of a cluster of two machines may differ and still set its time.
	maxPairSkewMs = 60_000
)

// clockComparison is the result of comparing the nodes' wall clocks. Its zero value means that there is none.
type clockComparison struct {
	comparedAt time.Time
	// clusterUnixMs is the median of the machines' clocks at comparedAt, or 0 if two machines disagree.
	clusterUnixMs int64
	// skewsMs holds how far each node's clock is ahead of the median, by node ID.
	skewsMs map[protocol.NodeID]int64
}

// compareClocks gives each machine with a fresh heartbeat one vote. It needs minClockCount votes,
// or those of all machines.
func compareClocks(view *clustermap.View, records map[protocol.NodeID]*nodeRecord, now time.Time) clockComparison {
	machines := map[string]bool{}
	votes := map[string]int64{}
	readings := map[protocol.NodeID]int64{}
	for _, node := range view.Nodes() {
		if node.State == stateRemoved {
			continue
		}
		machines[node.Machine] = true
		record := records[node.Id]
		if (record == nil) || (record.heartbeat.GetClockUnixMs() == 0) {
			continue
		}
		age := now.Sub(record.heardAt)
		if age < reportLifetime {
			readings[node.Id] = record.heartbeat.ClockUnixMs + age.Milliseconds()
			votes[node.Machine] = readings[node.Id]
		}
	}
	if (len(votes) == 0) || (len(votes) < min(minClockCount, len(machines))) {
		return clockComparison{}
	}
	sortedVotes := slices.Sorted(maps.Values(votes))
	// Of two middle values the lower one wins, because a clock that is behind expires nothing.
	medianUnixMs := sortedVotes[(len(votes)-1)/2]
	comparison := clockComparison{comparedAt: now, skewsMs: map[protocol.NodeID]int64{}}
	if (len(votes) >= minClockCount) || (slices.Max(sortedVotes)-medianUnixMs <= maxPairSkewMs) {
		comparison.clusterUnixMs = medianUnixMs
	}
	for nodeID, unixMs := range readings {
		comparison.skewsMs[nodeID] = unixMs - medianUnixMs
	}
	return comparison
}

// updateClocksLocked compares no clocks at the start of a grace period, when only some heartbeats have
// arrived, and those may have been queued while this process was paused.
func (o *observer) updateClocksLocked(view *clustermap.View, now time.Time) {
	o.clocks = clockComparison{}
	if now.Sub(o.graceStart) >= reportLifetime {
		o.clocks = compareClocks(view, o.nodes, now)
	}
}

// getClusterUnixMs returns the cluster's present time, or 0 if it is unknown.
func (o *observer) getClusterUnixMs() int64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	age := time.Since(o.clocks.comparedAt)
	if (age > maxObservationGap) || (o.clocks.clusterUnixMs == 0) {
		return 0
	}
	return o.clocks.clusterUnixMs + age.Milliseconds()
}
