// Package survival computes which loss of servers a cluster survives. It does no I/O.
//
// A Cluster is the model. Observe builds it for the present state, and Project for the state that a configuration
// reaches once every move has ended. Assess evaluates either one, and each of its results is a lower bound.
//
//	status, its page, the gauges       Assess of Observe
//	init                               Assess of Project
//	drain, settings, bucket update     FindRegression between two projections
//	maintenance                        CheckStop of Observe
//
// See docs/operations/zones.md.
package survival

import (
	"maps"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// NodeFilter selects nodes.
type NodeFilter func(*protocol.Node) bool

func selectNoNode(*protocol.Node) bool { return false }

// Cluster holds everything on which the survival of a cluster depends.
type Cluster struct {
	settings *protocol.Settings
	// servers holds the storage and metadata servers.
	servers []*protocol.Node
	stripes stripeModel
	groups  []raftGroup
	// witnessSets counts only the members that can save their state, which an election needs while a voter is down.
	witnessSets []quorum

	// writableNodes take new fragments. unrestrictedNodes are those with a disk that placement.CheckReturned does not
	// limit.
	writableNodes, unrestrictedNodes []*protocol.Node
	// isFull holds the metadata servers whose replicas refuse puts.
	isFull             map[protocol.NodeID]bool
	readOnlyShardCount int

	// Only a projection has these.
	codings []Coding
	space   Space
}

// stripeModel bounds where the fragments of the stored stripes are, and which of them are missing.
type stripeModel struct {
	// parityCount is the number of fragments that every stripe can lose.
	parityCount int
	rackLimit   uint32
	// holders may have fragments. isImpaired selects those of them whose fragments may be unreadable.
	holders    []*protocol.Node
	isImpaired map[protocol.NodeID]bool
	// unlocatedCount bounds the missing fragments of a stripe that are on no impaired holder.
	unlocatedCount int
	// unreportedShardCount counts the shards that have not named the disks that lack fragments.
	unreportedShardCount int
	hasUnreadableStripes bool
	spread               ZoneSpread
}

// countFragments bounds the fragments of a stripe on nodes, by the rules that every commit obeys. Stripes do not yet
// obey the labels of a relabeling node, so it may have one beside those of the others.
func (s *stripeModel) countFragments(nodes []*protocol.Node) int {
	labeledNodes := filterNodes(nodes, func(node *protocol.Node) bool { return !node.IsRelabeling })
	return countPlaceableFragments(labeledNodes, s.rackLimit) + len(nodes) - len(labeledNodes)
}

// listUnreadableHolders returns the holders that are impaired or lost.
func (s *stripeModel) listUnreadableHolders(isLost NodeFilter) []*protocol.Node {
	return filterNodes(s.holders, func(node *protocol.Node) bool { return s.isImpaired[node.Id] || isLost(node) })
}

// countMissingFragments bounds the fragments that a stripe lacks without the lost servers.
func (s *stripeModel) countMissingFragments(isLost NodeFilter) int {
	return s.countFragments(s.listUnreadableHolders(isLost)) + s.unlocatedCount
}

// isReadableWithout reports whether every stripe is known to keep k fragments.
func (s *stripeModel) isReadableWithout(isLost NodeFilter) bool {
	switch {
	case s.hasUnreadableStripes || (s.unreportedShardCount > 0):
		return false
	case s.countMissingFragments(isLost) <= s.parityCount:
		return true
	}
	isSpread := s.spread.IsZoneRuleInForce && (s.spread.DescribeUnspreadStripes() == "")
	zones := listDomains(s.listUnreadableHolders(isLost), (*protocol.Node).GetZone)
	return isSpread && (s.unlocatedCount == 0) && (len(zones) == 1)
}

// quorum is the working members of a Raft configuration or of a witness set, and how many of them it needs.
type quorum struct {
	nodes []*protocol.Node
	size  int
	// memberCount includes the witnesses that do not work. It is 0 for a Raft configuration.
	memberCount int
	// restartSize is how many witnesses verify a metadata server that has restarted.
	restartSize int
}

func newWitnessQuorum(set clustermap.WitnessSet, workingNodes []*protocol.Node) quorum {
	isMember := func(node *protocol.Node) bool { return slices.Contains(set.NodeIDs, node.Id) }
	return quorum{
		nodes: filterNodes(workingNodes, isMember), size: set.GetQuorumSize(clustermap.BasicQuorum),
		memberCount: len(set.NodeIDs), restartSize: set.GetQuorumSize(clustermap.MajorityQuorum),
	}
}

func (q quorum) countRemaining(isLost NodeFilter) (nodeCount int) {
	for _, node := range q.nodes {
		if !isLost(node) {
			nodeCount++
		}
	}
	return nodeCount
}

func hasQuorumsWithout(quorums []quorum, isLost NodeFilter) bool {
	return !slices.ContainsFunc(quorums, func(q quorum) bool { return q.countRemaining(isLost) < q.size })
}

// countToleratedMachines returns how many machines each of quorums can lose, or -1 if one lacks members already.
func countToleratedMachines(quorums []quorum) int {
	minCount := protocol.MaxStripeFragments
	for _, q := range quorums {
		memberCounts := map[string]int{}
		for _, node := range q.nodes {
			memberCounts[node.GetMachineOrName()]++
		}
		lossCount := -1
		remainingCount := len(q.nodes)
		for _, memberCount := range slices.Backward(slices.Sorted(maps.Values(memberCounts))) {
			if remainingCount >= q.size {
				lossCount++
				remainingCount -= memberCount
			}
		}
		if q.size > 0 {
			minCount = min(minCount, lossCount)
		}
	}
	return minCount
}

// raftGroup is a shard or the control group.
type raftGroup struct {
	// nodes host its replicas, whether they work or not.
	nodes []*protocol.Node
	// quorums has an element for each configuration that the group has, or is about to have.
	quorums []quorum
	// isUnreported means that no leader has named the caught-up voters. quorums then assumes that all are.
	isUnreported bool
	isControl    bool
}

func (g raftGroup) hasMajorityWithout(isLost NodeFilter) bool {
	return !g.isUnreported && hasQuorumsWithout(g.quorums, isLost)
}

func (c *Cluster) hasMajoritiesWithout(isLost NodeFilter) bool {
	return !slices.ContainsFunc(c.groups, func(group raftGroup) bool { return !group.hasMajorityWithout(isLost) })
}

func filterNodes(nodes []*protocol.Node, isSelected NodeFilter) (selected []*protocol.Node) {
	for _, node := range nodes {
		if isSelected(node) {
			selected = append(selected, node)
		}
	}
	return selected
}

// listDomains returns the sorted labels of nodes, each once.
func listDomains(nodes []*protocol.Node, getDomain func(*protocol.Node) string) (domains []string) {
	for _, node := range nodes {
		domains = append(domains, getDomain(node))
	}
	slices.Sort(domains)
	return slices.Compact(domains)
}

// countPlaceableFragments returns how many fragments of one stripe the placement rule allows on nodes.
func countPlaceableFragments(nodes []*protocol.Node, rackLimit uint32) int {
	return placement.CountCapacities(nodes, rackLimit, func(*protocol.Node) string { return "" })[""]
}
