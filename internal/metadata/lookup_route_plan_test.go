package metadata

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// TestRoutesLevelZipfLoad models 32 servers at 150,000 lookups and 60,000 commits a second.
// Server N leads the shard of the key with rank N.
func TestRoutesLevelZipfLoad(t *testing.T) {
	const serverCount, backgroundRate = 32, 3500
	computeLookupRate := func(nodeID protocol.NodeID) float64 { return 21_000 * math.Pow(float64(nodeID), -1.1) }
	routes := map[protocol.NodeID]*protocol.LookupRoute{}
	computeRates := func() map[protocol.NodeID]float64 {
		rates := map[protocol.NodeID]float64{}
		for nodeID := protocol.NodeID(1); nodeID <= serverCount; nodeID++ {
			rates[nodeID] += backgroundRate + computeLookupRate(nodeID)/7
			receiverIDs := []protocol.NodeID{nodeID}
			if routes[nodeID] != nil {
				receiverIDs = routes[nodeID].NodeIds
			}
			for _, receiverID := range receiverIDs {
				rates[receiverID] += computeLookupRate(nodeID) / float64(len(receiverIDs))
				if receiverID != nodeID {
					rates[nodeID] += forwarderCostRate
				}
			}
		}
		return rates
	}
	require.Greater(t, computeRates()[1], 27_000.0)
	for range 10 {
		for nodeID := protocol.NodeID(1); computeLookupRate(nodeID) >= minRoutedShardRate; nodeID++ {
			shard := busyShard{lookupRate: computeLookupRate(nodeID), previousRoute: routes[nodeID]}
			delete(routes, nodeID)
			rates := computeRates()
			plan := routePlan{
				leaderNodeID: nodeID, shards: []busyShard{shard}, leaderRate: rates[nodeID], peerRates: rates,
			}
			delete(rates, nodeID)
			routes[nodeID] = plan.computeRoutes()[shard.id]
		}
		require.Less(t, slices.Max(slices.Collect(maps.Values(computeRates()))), 9500.0)
	}
}

func TestRouteRequiresImbalance(t *testing.T) {
	computeRoute := func(
		leaderRate float64, previous *protocol.LookupRoute, peerRates map[protocol.NodeID]float64,
	) []protocol.NodeID {
		shard := busyShard{lookupRate: 2400, previousRoute: previous}
		plan := routePlan{leaderNodeID: 1, shards: []busyShard{shard}, leaderRate: leaderRate, peerRates: peerRates}
		return plan.computeRoutes()[shard.id].GetNodeIds()
	}
	previous := &protocol.LookupRoute{LeaderNodeId: 1, NodeIds: []protocol.NodeID{3, 1}}
	require.Empty(t, computeRoute(50_000, previous, map[protocol.NodeID]float64{2: 45_000, 3: 45_000}), "even load")
	require.Empty(t, computeRoute(50_000, previous, nil), "no peer answered")
	require.Empty(t, computeRoute(2400, previous, map[protocol.NodeID]float64{2: 0, 3: 0}), "light load")
	require.Empty(t, computeRoute(7000, nil, map[protocol.NodeID]float64{2: 5000, 3: 5200}), "below startImbalance")
	require.Equal(
		t, []protocol.NodeID{3, 1}, computeRoute(7000, previous, map[protocol.NodeID]float64{2: 5000, 3: 5200}),
		"hysteresis",
	)
	require.Equal(
		t, []protocol.NodeID{2, 3}, computeRoute(7000, nil, map[protocol.NodeID]float64{2: 0, 3: 200}),
		"least busy first",
	)
}

func TestCongestedLeaderRoutesAtLowRates(t *testing.T) {
	for isCongested, expectedCount := range map[bool]int{false: 0, true: 1} {
		plan := routePlan{
			leaderNodeID: 1, isCongested: isCongested, shards: []busyShard{{lookupRate: 1600}},
			leaderRate: 2500, peerRates: map[protocol.NodeID]float64{2: 700, 3: 700},
		}
		require.Len(t, plan.computeRoutes(), expectedCount)
	}
}
