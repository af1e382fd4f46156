package routing

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxPreconnectedLeaders bounds the handshakes that PreconnectLeaders can make in vain.
const maxPreconnectedLeaders = 16

// routeFirstLookup returns nil, except for a shard's first lookup while its leader is not connected. It then dials
// the leader and returns a route over the connected metadata servers: forwarding takes fewer round trips than dialing.
func (r *Router) routeFirstLookup(cache *leaderCache) *protocol.LookupRoute {
	if cache.hasRoutedLookup.Load() {
		return nil
	}
	cache.hasRoutedLookup.Store(true)
	view := r.View()
	leaderAddress := r.getUsableLeader(cache)
	if (leaderAddress == "") || r.pool.IsConnected(leaderAddress) {
		return nil
	}
	seeds := r.options.MetadataAddresses
	if (len(seeds) <= maxPreconnectedSeeds) && slices.Contains(seeds, leaderAddress) {
		return nil // Its handshake began with that of the first connection.
	}
	r.pool.Connect(leaderAddress)
	route := &protocol.LookupRoute{}
	for _, node := range view.Nodes() {
		switch {
		case (node.Role != protocol.Role_ROLE_METADATA) || (node.State == protocol.State_STATE_REMOVED):
		case node.Address == leaderAddress:
			route.LeaderNodeId = node.Id
		case r.pool.IsConnected(node.Address):
			route.NodeIds = append(route.NodeIds, node.Id)
		}
	}
	return route
}

// PreconnectLeader dials the probable leader of a shard unless it is connected, so that the handshake overlaps the
// caller's next step. It does not block. The router must have a map.
func (r *Router) PreconnectLeader(shardID protocol.ShardID) {
	address := r.GetLeaderAddress(shardID)
	if address != "" {
		r.pool.Connect(address)
	}
}

// PreconnectLeaders dials the preferred leaders of all shards, if they are so few that requests for keyCount keys will
// need most of them. It does not block. The router must have a map.
func (r *Router) PreconnectLeaders(keyCount int) {
	view := r.View()
	var addresses []string
	for _, group := range view.Groups() {
		address := view.Node(group.PreferredLeaderNodeId).GetAddress()
		if (group.Id == protocol.ControlGroupID) || (address == "") || slices.Contains(addresses, address) {
			continue
		}
		addresses = append(addresses, address)
		if len(addresses) > min(keyCount, maxPreconnectedLeaders) {
			return
		}
	}
	r.connectToAll(addresses)
}
