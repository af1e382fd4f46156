package control

import "github.com/curlew-genomics/cpstore/internal/protocol"

// linkSet holds the pairs of node IDs that share a group, in both orders. All groups on a link share its packets, so
// a server with fewer Raft peers sends fewer.
type linkSet map[[2]protocol.NodeID]bool

func (s linkSet) addGroup(group *protocol.Group) {
	for _, replica := range group.Replicas {
		for _, other := range group.Replicas {
			s[[2]protocol.NodeID{replica.NodeID(), other.NodeID()}] = true
		}
	}
}

// countNewLinks returns the number of replicas whose nodes share no group with node. s may be nil.
func (s linkSet) countNewLinks(node *protocol.Node, replicas []*protocol.Replica) (count int) {
	for _, replica := range replicas {
		if !s[[2]protocol.NodeID{node.Id, replica.NodeID()}] {
			count++
		}
	}
	return count
}
