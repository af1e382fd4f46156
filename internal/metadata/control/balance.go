package control

import (
	"cmp"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxOptionalMoves is the number of unfinished changes at which no replica is moved merely for balance.
// It bounds the snapshot traffic after a server is added.
const maxOptionalMoves = 8

// balancer places replicas and preferred leaders.
//
// A replica is marked as leaving in the epoch that adds its successor, so that the group's leader exchanges the two
// in one joint change. If both were voters, the loss of a rack that they share would cost the group its quorum.
// A leaving replica keeps its data while the map lists it, and becomes a member again if its successor fails.
type balancer struct {
	*draft
	// candidates are the nodes that may receive a replica.
	candidates []*protocol.Node
	// replicaCounts is by node ID, as it will be when the unfinished changes end.
	replicaCounts map[protocol.NodeID]int
	// links breaks ties in favor of existing Raft peers. Only genesis sets it.
	links linkSet
	// primaryDomain gets the majority of each group if its AttractsReplicas is set.
	primaryDomain placement.PrimaryDomain
}

func newBalancer(d *draft, candidates []*protocol.Node) *balancer {
	b := &balancer{draft: d, candidates: candidates, replicaCounts: map[protocol.NodeID]int{}}
	b.selectPrimaryDomain(d.Settings, d.listServersInService())
	for _, group := range d.Groups {
		for _, replica := range listMembers(group) {
			if !b.isStale(replica) {
				b.replicaCounts[replica.NodeID()]++
			}
		}
	}
	return b
}

// selectPrimaryDomain selects none beside a server of v0.5.0, which would form another genesis and undo the moves.
func (b *balancer) selectPrimaryDomain(settings *protocol.Settings, servers []*protocol.Node) {
	if b.Settings.Revision >= protocol.Revision5 {
		b.primaryDomain = placement.FindPrimaryDomain(settings, servers)
	}
}

// listServersInService returns the storage and metadata servers that are active or lost.
func (d *draft) listServersInService() []*protocol.Node {
	return slices.DeleteFunc(slices.Clone(d.Nodes), func(node *protocol.Node) bool {
		return (node.Role == protocol.Role_ROLE_GATEWAY) || node.IsRetired || !isInService(node.State)
	})
}

// listMembers returns the replicas that are not leaving: the voters that the group's leader aims for.
func listMembers(group *protocol.Group) []*protocol.Replica {
	return slices.DeleteFunc(slices.Clone(group.Replicas), (*protocol.Replica).GetIsLeaving)
}

func excludeReplica(replicas []*protocol.Replica, excluded *protocol.Replica) []*protocol.Replica {
	return slices.DeleteFunc(slices.Clone(replicas), func(replica *protocol.Replica) bool {
		return replica == excluded
	})
}

func (b *balancer) getNode(replica *protocol.Replica) *protocol.Node {
	return getRecord(b.Nodes, replica.NodeID())
}

func (b *balancer) isStale(replica *protocol.Replica) bool {
	return replica.StoreId != b.getNode(replica).StoreId
}

func (b *balancer) isBroken(replica *protocol.Replica) bool {
	return b.isStale(replica) || b.getNode(replica).State != stateActive
}

func (b *balancer) isHealthy(replica *protocol.Replica, report *protocol.GroupReport) bool {
	return !b.isStale(replica) && !b.getNode(replica).IsDown && slices.Contains(report.HealthyVoterIds, replica.Id)
}

// balance makes at most one membership change per group. A group without a report may have no quorum, and is not
// changed.
func (b *balancer) balance(reports map[protocol.ShardID]*protocol.GroupReport, load loadObservation) {
	var stableGroups []*protocol.Group
	unfinishedCount := 0
	for _, group := range b.Groups {
		report := reports[group.Id]
		if report == nil {
			continue
		}
		if report.ConfigurationEpoch >= group.Epoch {
			// An older configuration may be about to add the replica, so only this one proves its absence.
			group.Replicas = slices.DeleteFunc(group.Replicas, func(replica *protocol.Replica) bool {
				return replica.IsLeaving && !slices.Contains(report.ReplicaIds, replica.Id)
			})
		}
		b.changeMembers(group, report)
		isUnready := func(replica *protocol.Replica) bool {
			return replica.IsLeaving || b.isBroken(replica) || !b.isHealthy(replica, report)
		}
		switch {
		case len(group.Replicas) > int(b.Settings.ReplicaCount):
			unfinishedCount++
		case !slices.ContainsFunc(group.Replicas, isUnready):
			stableGroups = append(stableGroups, group)
		}
	}
	b.placeLeaders(reports, load)
	isPaused := clustermap.IsRebalancingPaused(b.Settings, b.Nodes)
	// A node in maintenance may stop at any time.
	b.candidates = slices.DeleteFunc(slices.Clone(b.candidates), (*protocol.Node).IsInMaintenance)
	for _, group := range stableGroups {
		if unfinishedCount < maxOptionalMoves && b.startMove(group, isPaused) {
			unfinishedCount++
		}
	}
}

// changeMembers takes all possible steps toward replica_count in one epoch, and so in one joint change. With four
// voters between three and five, the loss of one of three zones would cost the group its quorum.
func (b *balancer) changeMembers(group *protocol.Group, report *protocol.GroupReport) {
	for {
		previousCount := len(listMembers(group))
		if previousCount > int(b.Settings.ReplicaCount) {
			b.removeSurplus(group, report)
		} else {
			b.repair(group, report)
		}
		memberCount := len(listMembers(group))
		if (memberCount == previousCount) || (memberCount == int(b.Settings.ReplicaCount)) {
			return
		}
	}
}

// repair replaces one broken member, or adds a missing one.
func (b *balancer) repair(group *protocol.Group, report *protocol.GroupReport) {
	kept := listMembers(group)
	replaced := b.chooseReplaced(group, report)
	if replaced == nil && len(kept) == int(b.Settings.ReplicaCount) {
		return
	}
	kept = excludeReplica(kept, replaced)
	if !b.hasQuorum(kept, 1, report) {
		return
	}
	candidates := b.listRepairCandidates(kept, report)
	reinstated := findRecord(group.Replicas, func(replica *protocol.Replica) bool {
		return replica.IsLeaving && !b.isStale(replica) && slices.Contains(candidates, b.getNode(replica))
	})
	node := b.chooseNodeAmong(candidates, group, kept)
	switch {
	case reinstated != nil:
		reinstated.IsLeaving = false
		b.replicaCounts[reinstated.NodeID()]++
	case node != nil:
		b.addReplica(group, node)
	default:
		return
	}
	if replaced != nil {
		b.markLeaving(replaced)
	}
}

// listRepairCandidates omits the nodes in maintenance, unless a group of kept and one of them outlasts their stop.
func (b *balancer) listRepairCandidates(kept []*protocol.Replica, report *protocol.GroupReport) []*protocol.Node {
	remainingCount := 0
	for _, replica := range kept {
		if b.isHealthy(replica, report) && !b.getNode(replica).IsInMaintenance() {
			remainingCount++
		}
	}
	if 2*remainingCount > len(kept)+1 {
		return b.candidates
	}
	return slices.DeleteFunc(slices.Clone(b.candidates), (*protocol.Node).IsInMaintenance)
}

// chooseReplaced returns the member that most needs a replacement, or nil.
func (b *balancer) chooseReplaced(group *protocol.Group, report *protocol.GroupReport) *protocol.Replica {
	members := listMembers(group)
	hasFailed := func(replica *protocol.Replica) bool { return b.isBroken(replica) && !b.isHealthy(replica, report) }
	failed := cmp.Or(findRecord(members, b.isStale), findRecord(members, hasFailed))
	if len(members) == len(group.Replicas) {
		// A draining replica that still works goes last, because it counts toward the quorum.
		return cmp.Or(failed, findRecord(members, b.isBroken))
	}
	// A change is unfinished. It waits for its newest member, so that one is replaced without the repair delay.
	newest := clustermap.FindNewestReplica(members)
	if hasFailed(newest) || b.getNode(newest).IsDown {
		return newest
	}
	return failed
}

// hasQuorum reports whether the healthy members and addedCount new replicas are a majority of them all.
func (b *balancer) hasQuorum(members []*protocol.Replica, addedCount int, report *protocol.GroupReport) bool {
	healthyCount := addedCount
	for _, replica := range members {
		if b.isHealthy(replica, report) {
			healthyCount++
		}
	}
	return 2*healthyCount > len(members)+addedCount
}

// removeSurplus follows a lower replica_count, or a move that v0.1.0 began by adding a member. It abandons a failed
// member or, once all are healthy, removes the worst placed.
func (b *balancer) removeSurplus(group *protocol.Group, report *protocol.GroupReport) {
	members := listMembers(group)
	surplus := findRecord(members, func(replica *protocol.Replica) bool {
		return b.isStale(replica) || b.getNode(replica).IsDown
	})
	if surplus == nil {
		surplus = cmp.Or(findRecord(members, b.isBroken), b.chooseSurplus(members))
		if slices.ContainsFunc(members, func(replica *protocol.Replica) bool {
			return replica != surplus && !b.isHealthy(replica, report)
		}) ||
			(!b.isBroken(surplus) && !b.isHealthy(surplus, report)) {
			b.replicaCounts[surplus.NodeID()]--
			return
		}
	}
	if b.hasQuorum(excludeReplica(members, surplus), 0, report) {
		b.markLeaving(surplus)
	}
}

// startMove replaces a replica if that separates failure domains or, unless isPaused is set, evens out replica counts.
func (b *balancer) startMove(group *protocol.Group, isPaused bool) bool {
	var source *protocol.Replica
	var target *protocol.Node
	// A move between nodes whose counts differ by one would only swap the counts.
	bestGain := []int{0, 1}
	for _, replica := range group.Replicas {
		kept := excludeReplica(group.Replicas, replica)
		node := b.chooseNode(group, kept)
		if node == nil {
			return false
		}
		gain := []int{
			b.scoreConflicts(b.getNode(replica), kept) - b.scoreConflicts(node, kept),
			b.replicaCounts[replica.NodeID()] - b.replicaCounts[node.Id],
		}
		if (slices.Compare(gain, bestGain) > 0) && (!isPaused || (gain[0] > 0)) {
			source = replica
			target = node
			bestGain = gain
		}
	}
	if source == nil {
		return false
	}
	b.addReplica(group, target)
	b.markLeaving(source)
	return true
}

// scoreConflicts measures the failure domains that node shares with replicas. A machine outweighs any number of zones,
// a zone any number of racks, and a rack a position outside the primary domain.
func (b *balancer) scoreConflicts(node *protocol.Node, replicas []*protocol.Replica) (score int) {
	if b.primaryDomain.AttractsReplicas && !b.primaryDomain.Contains(node) {
		score++
	}
	for _, replica := range replicas {
		other := b.getNode(replica)
		if other.Machine == node.Machine {
			score += 20_000
		}
		if other.GetZoneOrRack() == node.GetZoneOrRack() {
			score += 200
		}
		if other.Rack == node.Rack {
			score += 2
		}
	}
	return score
}

// chooseNode returns the best candidate for a replica beside kept, or nil. A store hosts one replica of a group.
func (b *balancer) chooseNode(group *protocol.Group, kept []*protocol.Replica) *protocol.Node {
	return b.chooseNodeAmong(b.candidates, group, kept)
}

func (b *balancer) chooseNodeAmong(
	candidates []*protocol.Node, group *protocol.Group, kept []*protocol.Replica,
) (best *protocol.Node) {
	var bestCost []int
	for offset := range candidates {
		// Each group starts at another candidate, so that ties do not put the same nodes together in every group.
		node := candidates[(uint64(offset)+uint64(group.Id))%uint64(len(candidates))]
		if slices.ContainsFunc(group.Replicas, func(replica *protocol.Replica) bool {
			return replica.NodeID() == node.Id && !b.isStale(replica)
		}) ||
			slices.ContainsFunc(kept, func(replica *protocol.Replica) bool { return replica.NodeID() == node.Id }) {
			continue
		}
		cost := []int{b.scoreConflicts(node, kept), b.replicaCounts[node.Id], b.links.countNewLinks(node, kept)}
		if (best == nil) || (slices.Compare(cost, bestCost) < 0) {
			best = node
			bestCost = cost
		}
	}
	return best
}

func (b *balancer) chooseSurplus(members []*protocol.Replica) *protocol.Replica {
	computeCost := func(replica *protocol.Replica) []int {
		return []int{
			b.scoreConflicts(b.getNode(replica), excludeReplica(members, replica)), b.replicaCounts[replica.NodeID()],
		}
	}
	return slices.MaxFunc(members, func(x, y *protocol.Replica) int {
		return slices.Compare(computeCost(x), computeCost(y))
	})
}

func (b *balancer) addReplica(group *protocol.Group, node *protocol.Node) {
	replicaID := protocol.NewReplicaID(node.Id, b.getReplicaSequence())
	group.Replicas = append(group.Replicas, &protocol.Replica{Id: replicaID, StoreId: node.StoreId})
	b.replicaCounts[node.Id]++
}

func (b *balancer) markLeaving(replica *protocol.Replica) {
	replica.IsLeaving = true
	if !b.isStale(replica) {
		b.replicaCounts[replica.NodeID()]--
	}
}
