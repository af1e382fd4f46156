package control

import (
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// A server is delayed while its replication delay exceeds both minSlowDelay and slowDelayFactor times the median.
	minSlowDelay    = 20 * time.Millisecond
	slowDelayFactor = 4
	// A server is slow once it was delayed in slowScore more of the recent observations than it was not.
	slowScore = 4
	// It stays slow until it has not been delayed for its recovery period. Its own load may have been the cause, so the
	// period doubles if it becomes slow again within maxRecoveryPeriod.
	minRecoveryPeriod = 30 * time.Second
	maxRecoveryPeriod = 32 * time.Minute
	// A delay that ends within loadDelayDuration of the mark was probably caused by the server's leaderships, and
	// would return with them. Its recovery period is at least loadRecoveryPeriod. A new control leader assumes
	// the same for a mark without a delay, since marks often move the control group too.
	loadDelayDuration  = 15 * time.Second
	loadRecoveryPeriod = 4 * time.Minute
	// That minimum is only an assumption. So it no longer applies to one mark once another server has been slow for
	// maxUnmarkedCount observations without getting one.
	maxUnmarkedCount = 3
	// At most one server, or one in serversPerSlowServer, is marked slow, since the others take its load.
	serversPerSlowServer = 4
)

// slownessRecord is the control leader's memory of one metadata server.
type slownessRecord struct {
	score          int
	recoveryPeriod time.Duration
	// delayedAt is when the score was last above 1 or unknown, and markedAt when the map last had Node.is_slow.
	delayedAt, markedAt time.Time
	isMarked            bool
	// markStartTime is when the map's present or last mark was first observed.
	markStartTime time.Time
	// unmarkedCount counts the latest consecutive observations in which the server was slow, but not marked.
	unmarkedCount int
}

// slownessTracker finds the metadata servers that are persistently slower than the others.
type slownessTracker struct {
	records   map[protocol.NodeID]*slownessRecord
	updatedAt time.Time
	// slowNodeIDs is replaced, never modified.
	slowNodeIDs map[protocol.NodeID]bool
}

func getReplicationDelay(observed nodeObservation) time.Duration {
	return time.Duration(observed.heartbeat.GetReplicationDelayUs()) * time.Microsecond
}

// observeSlowNodes returns the set of nodes that should be marked slow. It takes one sample per planInterval.
func (t *slownessTracker) observeSlowNodes(
	nodes []*protocol.Node, observed *observation, now time.Time,
) map[protocol.NodeID]bool {
	if now.Sub(t.updatedAt) < planInterval/2 {
		return t.slowNodeIDs
	}
	hasMissedSamples := now.Sub(t.updatedAt) > maxObservationGap
	t.updatedAt = now
	t.slowNodeIDs = map[protocol.NodeID]bool{}
	maxDelay := max(minSlowDelay, slowDelayFactor*computeMedianDelay(observed))
	for _, node := range nodes {
		if node.Role != protocol.Role_ROLE_METADATA {
			continue
		}
		if t.records[node.Id] == nil {
			t.records[node.Id] = &slownessRecord{delayedAt: now}
		}
		if hasMissedSamples {
			t.records[node.Id].delayedAt = now
		}
		isDelayed := getReplicationDelay(observed.nodes[node.Id]) > maxDelay
		t.slowNodeIDs[node.Id] = t.records[node.Id].addSample(node.IsSlow, isDelayed, now)
	}
	t.releaseAssumedMark(nodes, now)
	return t.slowNodeIDs
}

// releaseAssumedMark ends one mark that only loadRecoveryPeriod keeps, if a slow server waits for it.
func (t *slownessTracker) releaseAssumedMark(nodes []*protocol.Node, now time.Time) {
	waitingIndex := slices.IndexFunc(nodes, func(node *protocol.Node) bool {
		return t.slowNodeIDs[node.Id] && (t.records[node.Id].unmarkedCount >= maxUnmarkedCount)
	})
	if waitingIndex < 0 {
		return
	}
	for _, node := range nodes {
		record := t.records[node.Id]
		if t.slowNodeIDs[node.Id] && node.IsSlow && (now.Sub(record.delayedAt) >= record.recoveryPeriod) {
			t.slowNodeIDs[node.Id] = false
			return
		}
	}
}

func computeMedianDelay(observed *observation) time.Duration {
	var delays []time.Duration
	for _, node := range observed.nodes {
		if getReplicationDelay(node) > 0 {
			delays = append(delays, getReplicationDelay(node))
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

func (r *slownessRecord) addSample(isMarked, isDelayed bool, now time.Time) (isSlow bool) {
	if isMarked && !r.isMarked {
		r.markStartTime = now
		r.recoveryPeriod = min(2*r.recoveryPeriod, maxRecoveryPeriod)
		if now.Sub(r.markedAt) > maxRecoveryPeriod {
			r.recoveryPeriod = minRecoveryPeriod
		}
	}
	r.isMarked = isMarked
	if isMarked {
		r.markedAt = now
	}
	if isDelayed {
		r.score = min(r.score+1, slowScore)
	} else {
		r.score = max(r.score-1, 0)
	}
	r.unmarkedCount++
	if isMarked || (r.score < slowScore) {
		r.unmarkedCount = 0
	}
	// One delayed sample does not restart the recovery period.
	if r.score > 1 {
		r.delayedAt = now
	}
	recoveryPeriod := r.recoveryPeriod
	if r.delayedAt.Sub(r.markStartTime) < loadDelayDuration {
		recoveryPeriod = max(recoveryPeriod, loadRecoveryPeriod)
	}
	return r.score == slowScore || (isMarked && now.Sub(r.delayedAt) < recoveryPeriod)
}

// markSlowNodes keeps the marks of slowNodeIDs, and adds as many as the limit allows.
func (d *draft) markSlowNodes(slowNodeIDs map[protocol.NodeID]bool, serverCount int) {
	availableCount := max(serverCount/serversPerSlowServer, 1)
	for _, node := range d.Nodes {
		node.IsSlow = node.IsSlow && slowNodeIDs[node.Id]
		if node.IsSlow {
			availableCount--
		}
	}
	for _, node := range d.Nodes {
		if slowNodeIDs[node.Id] && !node.IsSlow && availableCount > 0 {
			node.IsSlow = true
			availableCount--
		}
	}
}
