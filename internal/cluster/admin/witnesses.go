package admin

import (
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Witnesses describes the witness group. It is empty until the group exists.
type Witnesses struct {
	Members []string `json:"members,omitempty"`
	// OutgoingMembers is the previous group, until its state has been transferred.
	OutgoingMembers []string `json:"outgoing_members,omitempty"`
	// Outage is set while too few members are up for any request to succeed.
	Outage string `json:"outage,omitempty"`
	// Problems names the members that cannot save their state, and the cause of an unfinished change.
	Problems []string `json:"problems,omitempty"`
}

func summarizeWitnesses(view *clustermap.View, details *protocol.ClusterStatus) (witnesses Witnesses) {
	group := view.GetWitnessGroup()
	if group == nil {
		return witnesses
	}
	listNames := func(nodeIDs []protocol.NodeID) (names []string) {
		for _, nodeID := range nodeIDs {
			names = append(names, view.Node(nodeID).GetName())
		}
		return names
	}
	witnesses.Members = listNames(group.NodeIds)
	witnesses.OutgoingMembers = listNames(group.OutgoingNodeIds)
	isDown := map[protocol.NodeID]bool{}
	var downNodeIDs []protocol.NodeID
	for _, reported := range details.Nodes {
		if !group.HasMember(reported.NodeId) {
			continue
		}
		if reported.IsDown {
			isDown[reported.NodeId] = true
			downNodeIDs = append(downNodeIDs, reported.NodeId)
		} else if reported.WitnessFailure != "" {
			witnesses.Problems = append(witnesses.Problems, fmt.Sprintf("Witness %s cannot save its state: %s",
				view.Node(reported.NodeId).GetName(), reported.WitnessFailure))
		}
	}
	if !view.IsWitnessQuorum(clustermap.BasicQuorum, func(nodeID protocol.NodeID) bool { return !isDown[nodeID] }) {
		witnesses.Outage = "Reads and writes fail, because too many witnesses are down: " +
			formatList(listNames(downNodeIDs)) + "; start them, with empty directories if theirs are lost"
	}
	if details.WitnessTransferFailure != "" {
		witnesses.Problems = append(witnesses.Problems,
			"The witnesses cannot be replaced: "+details.WitnessTransferFailure)
	}
	return witnesses
}

// String lists the members.
func (w Witnesses) String() string {
	switch {
	case len(w.Members) == 0:
		return "all storage servers, until they and the metadata servers run v0.5.0 or later"
	case len(w.OutgoingMembers) > 0:
		return fmt.Sprintf("%s; replacing %s", formatList(w.Members), formatList(w.OutgoingMembers))
	}
	return formatList(w.Members)
}
