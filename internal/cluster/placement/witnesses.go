package placement

// This file chooses the members of the witness group. docs/internals/witnesses.md states the rule.

import (
	"cmp"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// WitnessCandidate is a storage server that is a witness, or may become one.
type WitnessCandidate struct {
	Node *protocol.Node
	// IsUnusable marks a member that is down, in maintenance or unable to save.
	IsUnusable bool
	// These disadvantages, in the order of their weight, only decide between servers of equally used domains.
	LacksFlash, SharesMetadataMachine, IsNew bool
}

// The levels of failure domains, from the widest. Each domain lies within one of the level before it.
const (
	zoneLevel = iota
	rackLevel
	machineLevel
	levelCount
)

var domainGetters = [levelCount]func(*protocol.Node) string{
	(*protocol.Node).GetZoneOrRack, (*protocol.Node).GetRack, (*protocol.Node).GetMachineOrName,
}

// GetMinWitnessCount returns the size below which two quorums that tolerate m failures share only one member.
func GetMinWitnessCount(parityCount uint32) int { return 2*int(parityCount) + 2 }

// witnessGroup is a possible result of ChooseWitnesses.
type witnessGroup struct {
	nodeIDs       []protocol.NodeID
	unusableCount int
	survivalGoal
}

// survivalGoal names the failure domains without which a group keeps its quorum.
type survivalGoal struct {
	// survivedLevel is the widest level of which the group keeps its quorum without any one domain.
	survivedLevel int
	// Unless requiredDomain is zero, the group also keeps its quorum without any other domain of that level.
	requiredDomain PrimaryDomain
	hasHalfQuorum  bool
}

// newSet returns a set of nodeIDs with the goal's quorums.
func (g survivalGoal) newSet(nodeIDs []protocol.NodeID, parityCount uint32) clustermap.WitnessSet {
	return clustermap.NewWitnessSet(nodeIDs, parityCount).ApplyHalfQuorum(g.hasHalfQuorum)
}

// ChooseWitnesses returns the best group of 2m+2 to 2m+6 candidates on distinct machines, or of one for each machine if
// there are fewer. Its IDs are sorted. computeCost defines the best.
func ChooseWitnesses(candidates []WitnessCandidate, parityCount uint32, primary PrimaryDomain) clustermap.WitnessSet {
	selector := newWitnessSelector(candidates)
	minSize := min(GetMinWitnessCount(parityCount), selector.domainCounts[machineLevel])
	var best witnessGroup
	var bestCost []int
	for size := minSize; size <= GetMinWitnessCount(parityCount)+4; size++ {
		// A smaller group's MajorityQuorum would not tolerate m failures.
		allowsHalfQuorum := (size%2 == 0) && (size >= GetMinWitnessCount(parityCount)+2)
		for _, goal := range listSurvivalGoals(primary, allowsHalfQuorum) {
			quorumSize := goal.newSet(make([]protocol.NodeID, size), parityCount).GetQuorumSize(clustermap.BasicQuorum)
			group := selector.selectGroup(size, goal, size-quorumSize)
			cost := group.computeCost(parityCount)
			if (len(group.nodeIDs) == size) && ((bestCost == nil) || (slices.Compare(cost, bestCost) < 0)) {
				bestCost = cost
				best = group
			}
		}
	}
	slices.Sort(best.nodeIDs)
	return best.newSet(best.nodeIDs, parityCount)
}

// listSurvivalGoals names a required domain only at the levels whose survival does not make it irrelevant.
func listSurvivalGoals(primary PrimaryDomain, allowsHalfQuorum bool) (goals []survivalGoal) {
	for level := range levelCount {
		goals = append(goals, survivalGoal{survivedLevel: level})
		for _, label := range []string{primary.label, primary.peerLabel} {
			if (level > primary.level) && (label != "") {
				requiredDomain := PrimaryDomain{level: primary.level, label: label}
				goals = append(goals, survivalGoal{survivedLevel: level, requiredDomain: requiredDomain})
			}
		}
	}
	if allowsHalfQuorum && (primary.peerLabel != "") {
		goals = append(goals, survivalGoal{survivedLevel: primary.level, hasHalfQuorum: true})
	}
	return goals
}

// countToleratedWitnesses returns how many members of a group of size may be down.
func countToleratedWitnesses(size int, parityCount uint32) int {
	set := clustermap.NewWitnessSet(make([]protocol.NodeID, size), parityCount)
	return size - set.GetQuorumSize(clustermap.BasicQuorum)
}

// computeCost ranks groups. The first element that differs decides, and the lower one is better.
func (g witnessGroup) computeCost(parityCount uint32) []int {
	size := len(g.nodeIDs)
	spareCount := countToleratedWitnesses(size, parityCount) - g.unusableCount
	if g.hasHalfQuorum {
		// Single failures must not prevent a restart or a change of members.
		spareCount = size - g.newSet(g.nodeIDs, parityCount).GetQuorumSize(clustermap.MajorityQuorum) - g.unusableCount
	}
	standardSize := GetMinWitnessCount(parityCount) + 2
	return []int{
		// A stripe that is written now survives m further failures, so the group must too.
		-min(spareCount, int(parityCount)),
		// This depends on the labels alone, so it still holds when a domain returns and another one fails.
		g.survivedLevel,
		compareFlags(g.requiredDomain.label == "", false),
		// The loss of m+1 servers then costs only the stripes that they share.
		-min(spareCount, int(parityCount)+1),
		g.unusableCount,
		max(size-standardSize, standardSize-size),
	}
}

// witnessSelector numbers the domains of each level, so that a selection among thousands of servers hashes no labels.
type witnessSelector struct {
	candidates []WitnessCandidate
	// domainIndexes[i] holds the domains of candidates[i].
	domainIndexes [][levelCount]int
	domainCounts  [levelCount]int
}

func newWitnessSelector(candidates []WitnessCandidate) *witnessSelector {
	s := &witnessSelector{candidates: candidates, domainIndexes: make([][levelCount]int, len(candidates))}
	for level, getDomain := range domainGetters {
		indexesByDomain := map[string]int{}
		for index, candidate := range candidates {
			domain := getDomain(candidate.Node)
			_, isKnown := indexesByDomain[domain]
			if !isKnown {
				indexesByDomain[domain] = len(indexesByDomain)
			}
			s.domainIndexes[index][level] = indexesByDomain[domain]
		}
		s.domainCounts[level] = len(indexesByDomain)
	}
	return s
}

// selectGroup returns up to size members, one per machine and at most toleratedCount per domain that goal names.
// The limits are nested, so the greedy choice finds the most members, and among them the fewest unusable ones.
func (s *witnessSelector) selectGroup(size int, goal survivalGoal, toleratedCount int) witnessGroup {
	var memberCounts [levelCount][]int
	for level := range levelCount {
		memberCounts[level] = make([]int, s.domainCounts[level])
	}
	countMembers := func(index, level int) int { return memberCounts[level][s.domainIndexes[index][level]] }
	isBetter := func(index, otherIndex int) bool {
		a := &s.candidates[index]
		b := &s.candidates[otherIndex]
		return cmp.Or(
			compareFlags(a.IsUnusable, b.IsUnusable),
			countMembers(index, zoneLevel)-countMembers(otherIndex, zoneLevel),
			countMembers(index, rackLevel)-countMembers(otherIndex, rackLevel),
			compareFlags(a.LacksFlash, b.LacksFlash),
			compareFlags(a.SharesMetadataMachine, b.SharesMetadataMachine),
			compareFlags(a.IsNew, b.IsNew),
		) < 0
	}
	required := goal.requiredDomain
	hasRoom := func(index int) bool {
		isWithinLimit := func(level int) bool { return countMembers(index, level) < toleratedCount }
		return (countMembers(index, machineLevel) == 0) &&
			((goal.survivedLevel == machineLevel) || isWithinLimit(goal.survivedLevel)) &&
			((required.label == "") || isWithinLimit(required.level) || required.Contains(s.candidates[index].Node))
	}
	group := witnessGroup{survivalGoal: goal}
	for range size {
		bestIndex := -1
		for index := range s.candidates {
			if hasRoom(index) && ((bestIndex < 0) || isBetter(index, bestIndex)) {
				bestIndex = index
			}
		}
		if bestIndex < 0 {
			break
		}
		group.nodeIDs = append(group.nodeIDs, s.candidates[bestIndex].Node.Id)
		if s.candidates[bestIndex].IsUnusable {
			group.unusableCount++
		}
		for level, domainIndex := range s.domainIndexes[bestIndex] {
			memberCounts[level][domainIndex]++
		}
	}
	return group
}

// compareFlags orders false before true.
func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
