package metadata

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// All rates are in requests per second.
const (
	// Below minRoutedShardRate, a batch would hold too few lookups to relieve the leader.
	minRoutedShardRate = 1500
	// A leader serves minRoutingLeaderRate itself, however idle the others are, since forwarding adds latency.
	minRoutingLeaderRate = 3000
	// A congested leader has no such minimum, since it may be a slower machine, and its batches are larger.
	minCongestedShardRate = 2 * forwarderCostRate
	// A leader starts to route at startImbalance times the mean rate of all servers, and aims at targetImbalance.
	startImbalance  = 1.3
	targetImbalance = 1.15
	// forwarderCostRate is the rate of direct lookups that costs a leader as many packets as one forwarder's batches.
	forwarderCostRate = 300
)

// busyShard is a shard whose lookups may be routed through other servers.
type busyShard struct {
	id         protocol.ShardID
	lookupRate float64
	// previousRoute may be nil.
	previousRoute *protocol.LookupRoute
}

// routePlan decides which servers take the lookups of one leader's busy shards. It performs no I/O.
type routePlan struct {
	leaderNodeID protocol.NodeID
	isCongested  bool
	shards       []busyShard
	// leaderRate and peerRates, by node ID, start as they would be if this leader had no routes.
	leaderRate float64
	peerRates  map[protocol.NodeID]float64
}

// getMinRates returns the rates of a shard and of the leader below which nothing is routed.
func (p *routePlan) getMinRates() (shardRate, leaderRate float64) {
	if p.isCongested {
		return minCongestedShardRate, 0
	}
	return minRoutedShardRate, minRoutingLeaderRate
}

// computeRoutes returns the routes by shard ID, and leaves the expected rates in p.
// It starts with the busiest shard, whose batches are the largest.
func (p *routePlan) computeRoutes() map[protocol.ShardID]*protocol.LookupRoute {
	meanRate := (p.leaderRate + sumRates(p.peerRates)) / float64(1+len(p.peerRates))
	isRouting := slices.ContainsFunc(p.shards, func(shard busyShard) bool { return shard.previousRoute != nil })
	if !isRouting && (p.leaderRate < startImbalance*meanRate) {
		return nil
	}
	_, minLeaderRate := p.getMinRates()
	targetRate := max(targetImbalance*meanRate, minLeaderRate)
	slices.SortFunc(p.shards, func(a, b busyShard) int { return cmp.Compare(b.lookupRate, a.lookupRate) })
	routes := map[protocol.ShardID]*protocol.LookupRoute{}
	for _, shard := range p.shards {
		nodeIDs := p.assignShares(shard, targetRate)
		if nodeIDs[0] != p.leaderNodeID {
			routes[shard.id] = &protocol.LookupRoute{LeaderNodeId: p.leaderNodeID, NodeIds: nodeIDs}
		}
	}
	return routes
}

// assignShares divides a shard's lookups into equal shares and returns the server of each, the leader's last.
// It gives shares away while the leader is above targetRate and would remain busier than the receiver was.
func (p *routePlan) assignShares(shard busyShard, targetRate float64) (nodeIDs []protocol.NodeID) {
	// With this count, a share costs its forwarder as much as all the batches cost the leader.
	shareCount := int(math.Sqrt(shard.lookupRate / forwarderCostRate))
	shareRate := shard.lookupRate / float64(shareCount)
	nodeIDs = slices.Repeat([]protocol.NodeID{p.leaderNodeID}, shareCount)
	for index := 0; (index < shareCount) && (p.leaderRate > targetRate); index++ {
		nodeID := p.choosePeer(shard, shareRate)
		if p.peerRates[nodeID]+shareRate >= p.leaderRate {
			break
		}
		if !slices.Contains(nodeIDs, nodeID) {
			p.leaderRate += forwarderCostRate
		}
		nodeIDs[index] = nodeID
		p.peerRates[nodeID] += shareRate
		p.leaderRate -= shareRate
	}
	return nodeIDs
}

// choosePeer returns the least busy peer. There is one, or the leader would not be above the mean. Among similar
// peers it prefers one that clients already use.
func (p *routePlan) choosePeer(shard busyShard, shareRate float64) protocol.NodeID {
	computeCost := func(nodeID protocol.NodeID) float64 {
		cost := p.peerRates[nodeID] + shareRate
		if slices.Contains(shard.previousRoute.GetNodeIds(), nodeID) {
			cost -= shareRate / 3
		}
		return cost
	}
	nodeIDs := slices.Collect(maps.Keys(p.peerRates))
	return slices.MinFunc(nodeIDs, func(a, b protocol.NodeID) int {
		return cmp.Compare(computeCost(a), computeCost(b))
	})
}
