package protocol

import "slices"

// PermitsLeader is false in a later term, and under another leader of term, which only a rollback can cause.
func (r *ReplicaTerm) PermitsLeader(nodeID NodeID, term uint64) bool {
	hasOtherLeader := (r.LeaderNodeId != 0) && (r.LeaderNodeId != nodeID)
	return (r.Term < term) || ((r.Term == term) && !hasOtherLeader)
}

// IsConfirmedBy reports whether the leader and the followers that permit it are a quorum.
// Each of replies must have been requested after the start of the lookup that returned c.
func (c *LeadershipClaim) IsConfirmedBy(replies []*ReplicaTerm) bool {
	if len(c.FollowerStoreIds) != len(c.FollowerReplicaIds) {
		return false
	}
	var confirmationCount uint32
	for index, replicaID := range c.FollowerReplicaIds {
		isConfirmation := func(reply *ReplicaTerm) bool {
			isSameReplica := (reply.ReplicaId == replicaID) && (reply.StoreId == c.FollowerStoreIds[index])
			return isSameReplica && reply.PermitsLeader(c.LeaderNodeId, c.Term)
		}
		if slices.ContainsFunc(replies, isConfirmation) {
			confirmationCount++
		}
	}
	return confirmationCount >= max(c.RequiredCount, 1)
}

// AllowsPrefetch reports whether a client may fetch the range of r before response is confirmed. response may be nil.
func (r *LookupRequest) AllowsPrefetch(response *LookupResponse) bool {
	hasOneSpan := len(response.GetStripes())+len(response.GetSpans()) == 1
	return r.AcceptsProvisional && hasOneSpan && (min(r.Length, response.Object.GetSize()) <= MaxPrefetchBytes)
}
