package control

import (
	"math"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// A server should have at most maxPeersPerFollower Raft peers for each follower that one group has.
	// Fewer peers give larger batches; more give more sources for a rebuild, and more successors for its leaders.
	maxPeersPerFollower = 4
	singleGroupLinkCost = 1000
)

// linkTable describes which nodes share groups. Its cost estimates packets: a link costs the square root of its
// groups, which share batches, and a node the square of its peers above maxPeerCount.
type linkTable struct {
	// groupCounts is by pair of node IDs, the lower first.
	groupCounts  map[[2]uint32]int
	peerCounts   map[uint32]int
	maxPeerCount int
}

func newLinkTable(groups []*protocol.Group, settings *protocol.Settings) *linkTable {
	links := &linkTable{
		groupCounts: map[[2]uint32]int{}, peerCounts: map[uint32]int{},
		maxPeerCount: maxPeersPerFollower * (int(settings.ReplicaCount) - 1),
	}
	for _, group := range groups {
		for index, replica := range group.Replicas {
			for _, other := range group.Replicas[:index] {
				links.addGroups(replica.NodeID(), other.NodeID(), 1)
			}
		}
	}
	return links
}

// computeLocalCost returns the cost of one link and its two nodes.
func (l *linkTable) computeLocalCost(pair [2]uint32) int {
	cost := int(singleGroupLinkCost * math.Sqrt(float64(l.groupCounts[pair])))
	for _, nodeID := range pair {
		excessCount := max(l.peerCounts[nodeID]-l.maxPeerCount, 0)
		cost += singleGroupLinkCost * excessCount * excessCount
	}
	return cost
}

func (l *linkTable) addGroups(nodeID, otherID uint32, groupCount int) (costChange int) {
	pair := [2]uint32{min(nodeID, otherID), max(nodeID, otherID)}
	previousCost := l.computeLocalCost(pair)
	previousCount := l.groupCounts[pair]
	l.groupCounts[pair] = previousCount + groupCount
	peerChange := min(previousCount+groupCount, 1) - min(previousCount, 1)
	l.peerCounts[nodeID] += peerChange
	l.peerCounts[otherID] += peerChange
	return l.computeLocalCost(pair) - previousCost
}

// applyMove returns the change of the table's cost. A direction of -1 reverts one of 1.
func (l *linkTable) applyMove(move replicaMove, direction int) (costChange int) {
	for _, other := range move.group.Replicas {
		if other != move.replica {
			costChange += l.addGroups(other.NodeID(), move.replica.NodeID(), -direction)
			costChange += l.addGroups(other.NodeID(), move.target.Id, direction)
		}
	}
	return costChange
}

func (l *linkTable) computeMoveCost(move replicaMove) int {
	costChange := l.applyMove(move, 1)
	l.applyMove(move, -1)
	return costChange
}
