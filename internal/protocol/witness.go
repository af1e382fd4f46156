package protocol

import "slices"

// HasMember reports whether a node is a member or an outgoing one. g may be nil.
func (g *WitnessGroup) HasMember(nodeID NodeID) bool {
	return slices.Contains(g.GetNodeIds(), nodeID) || slices.Contains(g.GetOutgoingNodeIds(), nodeID)
}

// IsJoint reports whether a change of members is in progress. g may be nil.
func (g *WitnessGroup) IsJoint() bool { return len(g.GetOutgoingNodeIds()) > 0 }
