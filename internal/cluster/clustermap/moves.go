package clustermap

import (
	"cmp"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// FindNewestReplica returns the replica that was added last. replicas must not be empty.
func FindNewestReplica(replicas []*protocol.Replica) *protocol.Replica {
	return slices.MaxFunc(replicas, func(a, b *protocol.Replica) int { return cmp.Compare(uint32(a.Id), uint32(b.Id)) })
}

// FindBalanceTarget returns the replica that group is gaining merely for balance, or nil. Such a move replaces
// a working replica, unlike one for a server that is draining, lost or emptied.
func (v *View) FindBalanceTarget(group *protocol.Group) *protocol.Replica {
	needsReplacement := func(replica *protocol.Replica) bool {
		node := v.Node(replica.NodeID())
		return node.GetState() != protocol.State_STATE_ACTIVE || node.GetStoreId() != replica.StoreId
	}
	isMoving := len(group.GetReplicas()) == int(v.Settings().GetReplicaCount())+1
	if !isMoving || slices.ContainsFunc(group.Replicas, needsReplacement) {
		return nil
	}
	return FindNewestReplica(group.Replicas)
}
