package admin

import (
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// listPlacementProblems names the fragments and replicas that have yet to move to other failure domains.
// It omits those that wait for suspended work.
func (s *Status) listPlacementProblems(suspended suspendedWork) (problems []string) {
	view := clustermap.New(s.Details.Map)
	if !suspended.copying {
		problems = describeRelabeling(view)
	}
	if s.Redundancy.IsChangingReplicaCount {
		problems = append(problems, s.Redundancy.describeReplicaChange())
	}
	unspread := s.Survival.DescribeUnspreadStripes()
	if (unspread != "") && !suspended.spreading {
		problems = append(problems, unspread)
	}
	groupCount := countConcentratedGroups(view)
	if groupCount > 0 {
		problems = append(problems, fmt.Sprintf("%d Raft groups have a majority on one machine or in one rack "+
			"or zone, although other metadata servers could take their replicas", groupCount))
	}
	return problems
}

// countConcentratedGroups counts the groups that the loss of one machine, rack or zone would leave without a majority,
// if the active metadata servers allow a placement that survives it. A leaving replica counts until it has left.
func countConcentratedGroups(view *clustermap.View) (groupCount int) {
	nodeCountsByMachine := map[string]uint32{}
	machineCountsByRack := map[string]uint32{}
	machineCountsByZone := map[string]uint32{}
	for _, node := range view.Nodes() {
		if (node.Role != protocol.Role_ROLE_METADATA) || (node.State != protocol.State_STATE_ACTIVE) {
			continue
		}
		if nodeCountsByMachine[node.Machine] == 0 {
			machineCountsByRack[node.Rack]++
			machineCountsByZone[node.GetZoneOrRack()]++
		}
		nodeCountsByMachine[node.Machine]++
	}
	replicaCount := view.Settings().GetReplicaCount()
	canSeparateMachines := canAvoidMajority(nodeCountsByMachine, replicaCount)
	canSeparateRacks := canAvoidMajority(machineCountsByRack, replicaCount)
	canSeparateZones := canAvoidMajority(machineCountsByZone, replicaCount)
	for _, group := range view.Groups() {
		isOnOneMachine := canSeparateMachines && hasMajorityInDomain(view, group, (*protocol.Node).GetMachine)
		isInOneRack := canSeparateRacks && hasMajorityInDomain(view, group, (*protocol.Node).GetRack)
		isInOneZone := canSeparateZones && hasMajorityInDomain(view, group, (*protocol.Node).GetZoneOrRack)
		if isOnOneMachine || isInOneRack || isInOneZone {
			groupCount++
		}
	}
	return groupCount
}

// canAvoidMajority reports whether replicaCount replicas fit in the domains with a minority in each.
func canAvoidMajority(capacitiesByDomain map[string]uint32, replicaCount uint32) bool {
	var total uint32
	for _, capacity := range capacitiesByDomain {
		total += min(capacity, replicaCount/2)
	}
	return total >= replicaCount
}

// hasMajorityInDomain examines the voters before an unfinished move, and those after it.
func hasMajorityInDomain(view *clustermap.View, group *protocol.Group, getDomain func(*protocol.Node) string) bool {
	target := view.FindBalanceTarget(group)
	previousCounts := map[string]uint32{}
	finalCounts := map[string]uint32{}
	for _, replica := range group.Replicas {
		domain := getDomain(view.Node(replica.NodeID()))
		if (target != nil) && (replica != target) {
			previousCounts[domain]++
		}
		if !replica.IsLeaving {
			finalCounts[domain]++
		}
		if max(previousCounts[domain], finalCounts[domain]) > view.Settings().GetReplicaCount()/2 {
			return true
		}
	}
	return false
}
