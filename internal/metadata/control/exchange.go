package control

// An exchange swaps the nodes of two followers of different groups. It changes no node's replica count or led groups,
// and never joins failure domains, so it undoes no other kind of move.

import (
	"cmp"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// A replica moves for load if its leader is minExcessPercent above the mean rate of a server.
	minExcessPercent = 30
	// minLinkCostGain is the least gain that justifies two snapshots.
	minLinkCostGain = singleGroupLinkCost / 10
	// These bound the time of a search for fewer peers.
	maxSearchedNodes = 4
	maxSearchedMoves = 16
)

// replicaMove is one half of an exchange.
type replicaMove struct {
	group   *protocol.Group
	replica *protocol.Replica
	target  *protocol.Node
	// linkCost is the change of the link cost if this were the only move.
	linkCost int
}

// exchangeSearch finds the best exchange.
type exchangeSearch struct {
	*balancer
	links *linkTable
	// followers holds, by node ID, a move without a target for each replica that is not a preferred leader.
	followers map[uint32][]replicaMove
}

// startExchange starts at most one exchange. Every replica must be a healthy member, so exchanges never overlap.
func (b *balancer) startExchange(measured *leaderPlacement) {
	search := exchangeSearch{
		balancer: b, links: newLinkTable(b.Groups, b.Settings), followers: map[uint32][]replicaMove{},
	}
	for _, group := range b.Groups {
		for _, replica := range group.Replicas {
			nodeID := replica.NodeID()
			if nodeID != group.PreferredLeaderNodeId {
				search.followers[nodeID] = append(search.followers[nodeID], replicaMove{group: group, replica: replica})
			}
		}
	}
	moves := search.findLoadExchange(measured)
	if moves != nil {
		b.adoptPlacement(measured)
	} else {
		moves = search.findPeerExchange()
	}
	for _, move := range moves {
		b.addReplica(move.group, move.target)
		b.markLeaving(move.replica)
	}
}

// listMoves returns the valid moves of a follower from source to target, by increasing linkCost.
func (s *exchangeSearch) listMoves(source, target *protocol.Node) (moves []replicaMove) {
	isOnTarget := func(replica *protocol.Replica) bool { return replica.NodeID() == target.Id }
	for _, move := range s.followers[source.Id] {
		if slices.ContainsFunc(move.group.Replicas, isOnTarget) {
			continue
		}
		kept := excludeReplica(move.group.Replicas, move.replica)
		if s.scoreConflicts(target, kept) <= s.scoreConflicts(source, kept) {
			move.target = target
			move.linkCost = s.links.computeMoveCost(move)
			moves = append(moves, move)
		}
	}
	slices.SortStableFunc(moves, func(x, y replicaMove) int { return cmp.Compare(x.linkCost, y.linkCost) })
	return moves
}

// findLoadExchange gives a group of an overloaded leader a replica on a node that can take over its leadership.
func (s *exchangeSearch) findLoadExchange(p *leaderPlacement) (best []replicaMove) {
	meanLoad := p.meanNodeRate + p.baseWeight*int64(len(p.groups))/int64(max(len(s.candidates), 1))
	bestGain := meanLoad * minAdoptionGainPercent / 100
	for _, target := range s.candidates {
		if target.IsSlow || p.loads[target.Id] >= meanLoad {
			continue
		}
		computeGain := func(move replicaMove) int64 {
			if 100*p.loads[p.leaderIDs[move.group.Id]] < (100+minExcessPercent)*meanLoad {
				return 0
			}
			return min(p.computeMargin(move.group, target.Id), p.getWeight(move.group))
		}
		isBetter := func(move replicaMove) bool { return computeGain(move) > bestGain }
		for _, source := range s.candidates {
			if !slices.ContainsFunc(s.followers[source.Id], isBetter) {
				continue
			}
			reverseMoves := s.listMoves(target, source)
			for _, move := range s.listMoves(source, target) {
				if isBetter(move) && len(reverseMoves) > 0 {
					best = []replicaMove{move, reverseMoves[0]}
					bestGain = computeGain(move)
				}
			}
		}
	}
	return best
}

// findPeerExchange returns the exchange that lowers the link cost most, for one of the nodes with the most peers.
func (s *exchangeSearch) findPeerExchange() []replicaMove {
	sources := slices.Clone(s.candidates)
	slices.SortStableFunc(sources, func(x, y *protocol.Node) int {
		return s.links.peerCounts[y.Id] - s.links.peerCounts[x.Id]
	})
	for _, source := range sources[:min(len(sources), maxSearchedNodes)] {
		if s.links.peerCounts[source.Id] <= s.links.maxPeerCount {
			break
		}
		moves := s.findPeerExchangeFrom(source)
		if moves != nil {
			return moves
		}
	}
	return nil
}

func (s *exchangeSearch) findPeerExchangeFrom(source *protocol.Node) (best []replicaMove) {
	bestCost := -minLinkCostGain
	for _, target := range s.candidates {
		reverseMoves := s.listMoves(target, source)
		moves := s.listMoves(source, target)
		for _, move := range moves[:min(len(moves), maxSearchedMoves)] {
			s.links.applyMove(move, 1)
			for _, reverse := range reverseMoves[:min(len(reverseMoves), maxSearchedMoves)] {
				cost := move.linkCost + s.links.computeMoveCost(reverse)
				if cost < bestCost {
					best = []replicaMove{move, reverse}
					bestCost = cost
				}
			}
			s.links.applyMove(move, -1)
		}
	}
	return best
}
