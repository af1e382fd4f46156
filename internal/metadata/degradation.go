package metadata

// A server that loses packets is late on most of its links, while each of its peers is late on one. So it can decide by
// itself that it is degraded, without the control group, which its heartbeats reach late or not at all. The decision
// selects leaders and delays, and affects no safety rule. See journal/gray-failures.md.

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	linkCheckInterval = 100 * time.Millisecond
	// A server is an outlier while the persistent delay of its median link exceeds minOutlierDelay, and
	// outlierDelayFactor times the peak delay that its median peer reports. Equal statistics would differ by chance.
	minOutlierDelay    = 20 * time.Millisecond
	outlierDelayFactor = 4
	// It becomes degraded after outlierCheckCount consecutive checks, in which peers can report a congestion.
	outlierCheckCount = 4
	// A server is also an outlier while its steal time is at least minOutlierStealPercent, and outlierStealFactor times
	// that of its median peer. That does not move with the leaderships, so the peers' delays do not matter.
	// It starts a degradation only together with minOutlierDelay, since a server with spare capacity absorbs it.
	minOutlierStealPercent = 30
	outlierStealFactor     = 2
	// At most one in serversPerDegradedServer of a server and its peers becomes degraded: the others take its load.
	serversPerDegradedServer = 3
	// It stays degraded until it has been no outlier for its recovery period, which doubles with each recurrence
	// within maxDegradedPeriod.
	minDegradedPeriod = 15 * time.Second
	maxDegradedPeriod = 16 * time.Minute
)

// degradationDetector decides from the state of its links whether this server is degraded.
type degradationDetector struct {
	// isRefusingReads is an input of checkLinks. It means that the audit log fails, which counts as being an outlier.
	isRefusingReads bool
	// stealPercent is an input of checkLinks.
	stealPercent uint32
	// delay is the persistent delay of the median link at the last check.
	delay                   time.Duration
	consecutiveOutlierCount int
	isDegraded              bool
	recoveryPeriod          time.Duration
	// recoveryTime is when the present or the last degradation ends.
	recoveryTime time.Time
}

// checkLinks must be called once per linkCheckInterval.
func (d *degradationDetector) checkLinks(links []rpc.LinkState, now time.Time) *protocol.LinkHealth {
	var persistentDelays, peakDelays, peerDelays []time.Duration
	var peerStealPercents []uint32
	degradedPeerCount := 0
	for _, link := range links {
		persistentDelays = append(persistentDelays, link.PersistentDelay)
		peakDelays = append(peakDelays, link.PeakDelay)
		if link.PeerHealth != nil {
			peerDelays = append(peerDelays, time.Duration(link.PeerHealth.PeakDelayUs)*time.Microsecond)
			peerStealPercents = append(peerStealPercents, link.PeerHealth.StealPercent)
		}
		if link.PeerHealth.GetIsDegraded() {
			degradedPeerCount++
		}
	}
	slices.Sort(peerDelays)
	d.delay = computeLowerMedian(persistentDelays)
	hasReports := 2*len(peerDelays) > len(links)
	isDelayed := hasReports && (d.delay > max(minOutlierDelay, outlierDelayFactor*peerDelays[len(peerDelays)/2]))
	isStarved := hasReports && (d.isDegraded || (d.delay > minOutlierDelay)) &&
		(d.stealPercent >= max(minOutlierStealPercent, outlierStealFactor*computeLowerMedian(peerStealPercents)))
	if isDelayed || isStarved || d.isRefusingReads {
		d.consecutiveOutlierCount++
	} else {
		d.consecutiveOutlierCount = 0
	}
	isWithinLimit := serversPerDegradedServer*(degradedPeerCount+1) <= len(links)+1
	if (d.consecutiveOutlierCount >= outlierCheckCount) && (d.isDegraded || isWithinLimit) {
		d.extendDegradation(now)
	}
	d.isDegraded = now.Before(d.recoveryTime)
	peakDelay := computeLowerMedian(peakDelays)
	return &protocol.LinkHealth{
		PeakDelayUs: uint64(peakDelay.Microseconds()), IsDegraded: d.isDegraded, StealPercent: d.stealPercent,
	}
}

// computeLowerMedian sorts values, and returns 0 if there is none.
func computeLowerMedian[T time.Duration | uint32](values []T) T {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func (d *degradationDetector) extendDegradation(now time.Time) {
	switch {
	case d.isDegraded:
	case now.Sub(d.recoveryTime) > maxDegradedPeriod:
		d.recoveryPeriod = minDegradedPeriod
	default:
		d.recoveryPeriod = min(2*d.recoveryPeriod, maxDegradedPeriod)
	}
	d.recoveryTime = now.Add(d.recoveryPeriod)
}

// linkMonitor checks the server's links, and holds the result of the last check.
type linkMonitor struct {
	router *routing.Router
	// pool carries the Raft messages.
	pool   *rpc.Pool
	logger *slog.Logger
	steal  stealMeter

	isSelfDegraded atomic.Bool
	// nodeIDs is nil, or lists the degraded ones among this server and its peers.
	nodeIDs atomic.Pointer[[]protocol.NodeID]
}

func (m *linkMonitor) isDegraded(nodeID protocol.NodeID) bool {
	nodeIDs := m.nodeIDs.Load()
	return (nodeIDs != nil) && slices.Contains(*nodeIDs, nodeID)
}

// runLinkChecks checks the server with ownNodeID until ctx ends, and reports its state to the peers.
func (m *linkMonitor) runLinkChecks(ctx context.Context, ownNodeID protocol.NodeID, isRefusingReads func() bool) {
	var detector degradationDetector
	for async.Sleep(ctx, linkCheckInterval) == nil {
		links := m.pool.ListLinks()
		detector.isRefusingReads = isRefusingReads()
		detector.stealPercent = m.steal.measureStealPercent(time.Now())
		health := detector.checkLinks(links, time.Now())
		m.pool.SetLinkHealth(health)
		nodeIDs := m.listDegradedPeers(links)
		if health.IsDegraded {
			nodeIDs = append(nodeIDs, ownNodeID)
		}
		m.nodeIDs.Store(&nodeIDs)
		wasDegraded := m.isSelfDegraded.Swap(health.IsDegraded)
		if health.IsDegraded && !wasDegraded {
			m.logger.Warn("delayed links, steal time or a failing audit log make this server hand over its leaderships",
				"is_audit_log_failing", detector.isRefusingReads, "steal_percent", detector.stealPercent,
				"delay", detector.delay, "recovery_period", detector.recoveryPeriod)
		} else if wasDegraded && !health.IsDegraded {
			m.logger.Info("this server is no longer degraded")
		}
	}
}

func (m *linkMonitor) listDegradedPeers(links []rpc.LinkState) (nodeIDs []protocol.NodeID) {
	for _, link := range links {
		if !link.PeerHealth.GetIsDegraded() {
			continue
		}
		for _, node := range m.router.View().Nodes() {
			if (node.Role == protocol.Role_ROLE_METADATA) && (m.router.GetAddress(node) == link.Address) {
				nodeIDs = append(nodeIDs, node.Id)
			}
		}
	}
	return nodeIDs
}
