package routing

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The replicas that a recovery has replaced may still have a leader, until they receive the map.
// A router that has that map sends them no further request.

// forgetReplacedLeaders clears the cached leader of each group that was recovered after previousEpoch.
func (r *Router) forgetReplacedLeaders(view *clustermap.View, previousEpoch uint64) {
	if !view.HasRecoveryAfter(previousEpoch) {
		return
	}
	for index := range r.leaders {
		cache := r.leaders[index].Load()
		if (cache != nil) && (view.Group(cache.groupID).GetRecovery().GetEpoch() > previousEpoch) {
			cache.forget(cache.getAddress())
			cache.lookupRoute.Store(nil)
		}
	}
}

// mayBeReplacedLeader reports whether the group has been recovered, and has no replica at address.
func (r *Router) mayBeReplacedLeader(groupID protocol.GroupID, address string) bool {
	group := r.view.Load().Group(groupID)
	isAtAddress := func(replica *protocol.Replica) bool { return r.isNodeAt(replica.NodeID(), address) }
	return (group.GetRecovery() != nil) && !slices.ContainsFunc(group.Replicas, isAtAddress)
}
