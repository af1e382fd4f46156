package admin

import (
	"fmt"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// shardOutage is a cause for which a shard fails requests although it has a leader. It is a format for the number of
// such shards and that of all.
type shardOutage string

const (
	outageOfLease shardOutage = "Reads and writes fail in %d of %d shards, whose leaders have no answer " +
		"from the witnesses"
	outageOfVotes shardOutage = "Reads and writes fail in %d of %d shards, in which a replica is down and another " +
		"is not verified by the witnesses"
	outageOfRecords shardOutage = "Writes fail in %d of %d shards, in which a replica is down while too few " +
		"witnesses can save their state"
	outageOfHungDisks shardOutage = "Writes fail in %d of %d shards, whose metadata disks hang"
	outageOfFullDisks shardOutage = "Writes fail in %d of %d shards, whose metadata disks are full"
)

// isOnlyUnverified reports whether the witnesses answer the server, which has their lease, and have not verified it.
func (n NodeStatus) isOnlyUnverified() bool { return n.IsUnverified && !n.LacksGenerationLease }

// hasWritableWitnessQuorum reports whether a quorum of the witnesses is up and can save its state.
func (s *Status) hasWritableWitnessQuorum(view *clustermap.View) bool {
	hasFailure := map[protocol.NodeID]bool{}
	for _, reported := range s.Details.Nodes {
		hasFailure[reported.NodeId] = reported.IsDown || (reported.WitnessFailure != "")
	}
	return view.IsWitnessQuorum(clustermap.BasicQuorum, func(id protocol.NodeID) bool { return !hasFailure[id] })
}

// listShardOutages describes the shards that have a leader and cannot serve.
func (s *Status) listShardOutages() (outages []string) {
	view := clustermap.New(s.Details.Map)
	nodesByID := map[protocol.NodeID]NodeStatus{}
	for _, node := range s.Nodes {
		nodesByID[node.ID] = node
	}
	canRecord := s.hasWritableWitnessQuorum(view)
	shardCounts := map[shardOutage]int{}
	for _, group := range s.Details.Groups {
		if group.GroupId == protocol.ControlGroupID {
			continue
		}
		var voters []NodeStatus
		for _, replica := range listProbableVoters(view.Group(group.GroupId), group.Report) {
			voter := nodesByID[replica.NodeID()]
			// The shard's leader may reach a server that the control leader does not.
			voter.IsDown = voter.IsDown && !slices.Contains(group.Report.GetHealthyVoterIds(), replica.Id)
			voters = append(voters, voter)
		}
		shardCounts[findShardOutage(nodesByID[group.LeaderNodeId], voters, canRecord)]++
	}
	// That outage names the cause.
	if s.Witnesses.Outage != "" {
		shardCounts[outageOfLease] = 0
		shardCounts[outageOfVotes] = 0
		shardCounts[outageOfRecords] = 0
	}
	for _, outage := range []shardOutage{
		outageOfLease, outageOfVotes, outageOfRecords, outageOfHungDisks, outageOfFullDisks,
	} {
		if shardCounts[outage] > 0 {
			outages = append(outages, fmt.Sprintf(string(outage), shardCounts[outage], s.ShardCount))
		}
	}
	return outages
}

// listProbableVoters returns the members of a group, or during a move the replicas that it had before.
// report may be nil.
func listProbableVoters(group *protocol.Group, report *protocol.GroupReport) []*protocol.Replica {
	if !slices.ContainsFunc(group.Replicas, (*protocol.Replica).GetIsLeaving) {
		return group.Replicas
	}
	newest := clustermap.FindNewestReplica(group.Replicas)
	hasMoved := slices.Contains(report.GetHealthyVoterIds(), newest.Id)
	return slices.DeleteFunc(slices.Clone(group.Replicas), func(replica *protocol.Replica) bool {
		return (hasMoved && replica.IsLeaving) || (!hasMoved && (replica == newest))
	})
}

// findShardOutage returns "" if no server reports a cause. leader is zero if the shard has none.
// canRecord means that a quorum of the witnesses can record a decision that is not unanimous.
func findShardOutage(leader NodeStatus, voters []NodeStatus, canRecord bool) shardOutage {
	// costsMajority reports whether the affected voters, with those that are down, leave no majority.
	costsMajority := func(isAffected func(NodeStatus) bool) bool {
		workingVoters := slices.DeleteFunc(slices.Clone(voters), func(voter NodeStatus) bool {
			return voter.IsDown || voter.IsDiskHung || isAffected(voter)
		})
		return slices.ContainsFunc(voters, isAffected) && (len(workingVoters) <= len(voters)/2)
	}
	isUnanimous := !slices.ContainsFunc(voters, func(voter NodeStatus) bool { return voter.IsDown })
	switch {
	case leader.LacksGenerationLease:
		return outageOfLease
	case leader.ID == 0:
		return ""
	case costsMajority(func(voter NodeStatus) bool { return voter.IsDiskHung }):
		return outageOfHungDisks
	case !isUnanimous && costsMajority(func(voter NodeStatus) bool { return voter.IsUnverified }):
		return outageOfVotes
	case !isUnanimous && !canRecord:
		return outageOfRecords
	case costsMajority(func(voter NodeStatus) bool { return voter.MetadataDisk.IsFull() }):
		return outageOfFullDisks
	}
	return ""
}
