package clustermap

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// QuorumKind selects how many witnesses an operation needs. A MajorityQuorum intersects every quorum of either kind.
type QuorumKind int

const (
	// BasicQuorum is at least half of the members. It suffices to save a value, or to find what a majority has saved.
	BasicQuorum QuorumKind = iota
	// MajorityQuorum is larger than BasicQuorum only for an even number of members that is at most 2m, and with
	// HasHalfQuorum.
	MajorityQuorum
)

// WitnessSet is one list of members. A joint group has two.
type WitnessSet struct {
	NodeIDs []protocol.NodeID
	// HasHalfQuorum means that either of two failure domains is a BasicQuorum. A MajorityQuorum has two more members,
	// so that it shares two with every quorum.
	HasHalfQuorum bool
	// basicQuorumSize is the size of a BasicQuorum.
	basicQuorumSize int
}

// NewWitnessSet returns a set in which two quorums share two members, so that one old or emptied copy cannot decide.
// If that tolerates fewer than parityCount failures, the quorum is lower, but at least half.
func NewWitnessSet(nodeIDs []protocol.NodeID, parityCount uint32) WitnessSet {
	size := len(nodeIDs)
	return WitnessSet{NodeIDs: nodeIDs, basicQuorumSize: max((size+1)/2, min((size+3)/2, size-int(parityCount)))}
}

// ApplyHalfQuorum returns s with HasHalfQuorum if isEnabled is set, which requires an even size of at least 4.
func (s WitnessSet) ApplyHalfQuorum(isEnabled bool) WitnessSet {
	if !isEnabled {
		return s
	}
	return WitnessSet{NodeIDs: s.NodeIDs, HasHalfQuorum: true, basicQuorumSize: len(s.NodeIDs) / 2}
}

// GetMemberSet returns the members of group, which may be nil.
func GetMemberSet(group *protocol.WitnessGroup) WitnessSet {
	return NewWitnessSet(group.GetNodeIds(), group.GetParityCount()).ApplyHalfQuorum(group.GetHasHalfQuorum())
}

// newRevision3Set returns the set of all storage servers, with the quorums of v0.4.0.
func newRevision3Set(nodeIDs []protocol.NodeID) WitnessSet {
	return WitnessSet{NodeIDs: nodeIDs, basicQuorumSize: (len(nodeIDs) + 1) / 2}
}

// GetQuorumSize is 0 for an empty set.
func (s WitnessSet) GetQuorumSize(kind QuorumKind) int {
	if (kind == MajorityQuorum) && s.HasHalfQuorum {
		return s.basicQuorumSize + 2
	}
	if (kind == MajorityQuorum) && (len(s.NodeIDs) > 0) {
		return max(s.basicQuorumSize, len(s.NodeIDs)/2+1)
	}
	return s.basicQuorumSize
}

// CountMembers returns the number of members for which isCounted is true.
func (s WitnessSet) CountMembers(isCounted func(protocol.NodeID) bool) (memberCount int) {
	for _, nodeID := range s.NodeIDs {
		if isCounted(nodeID) {
			memberCount++
		}
	}
	return memberCount
}

// IsQuorum reports whether the members for which isCounted is true are a quorum.
func (s WitnessSet) IsQuorum(kind QuorumKind, isCounted func(protocol.NodeID) bool) bool {
	return s.CountMembers(isCounted) >= s.GetQuorumSize(kind)
}

// GetWitnessGroup returns nil if there is none. v may be nil.
func (v *View) GetWitnessGroup() *protocol.WitnessGroup {
	if v == nil {
		return nil
	}
	return v.Group(protocol.ControlGroupID).GetWitnessGroup()
}

// HasWitnessGroup is false until the cluster has Revision4 and a storage server. v may be nil.
func (v *View) HasWitnessGroup() bool { return v.GetWitnessGroup() != nil }

// GetWitnessEpoch returns the lowest epoch of a map for which a witness's answer counts. A recovery of the control
// group raises it too, since the replaced generation may have changed the group differently. v may be nil.
func (v *View) GetWitnessEpoch() uint64 {
	if v == nil {
		return 0
	}
	return max(v.GetWitnessGroup().GetEpoch(), v.Group(protocol.ControlGroupID).GetRecovery().GetEpoch())
}

// ListWitnessSets returns the members, followed by the outgoing ones of a joint group. Without a group, it returns
// all storage servers.
func (v *View) ListWitnessSets() []WitnessSet {
	group := v.GetWitnessGroup()
	if group == nil {
		var nodeIDs []protocol.NodeID
		for _, node := range v.ListServers() {
			if node.Role == protocol.Role_ROLE_STORAGE {
				nodeIDs = append(nodeIDs, node.Id)
			}
		}
		return []WitnessSet{newRevision3Set(nodeIDs)}
	}
	sets := []WitnessSet{GetMemberSet(group)}
	switch {
	case group.IsForming:
		return append(sets, newRevision3Set(group.OutgoingNodeIds))
	case group.IsJoint():
		outgoing := NewWitnessSet(group.OutgoingNodeIds, group.OutgoingParityCount)
		return append(sets, outgoing.ApplyHalfQuorum(group.OutgoingHasHalfQuorum))
	}
	return sets
}

// ListWitnessMembers returns the nodes of sets, each once and sorted by ID. sets defaults to ListWitnessSets.
func (v *View) ListWitnessMembers(sets ...WitnessSet) (nodes []*protocol.Node) {
	if sets == nil {
		sets = v.ListWitnessSets()
	}
	var nodeIDs []protocol.NodeID
	for _, set := range sets {
		nodeIDs = append(nodeIDs, set.NodeIDs...)
	}
	slices.Sort(nodeIDs)
	for _, nodeID := range slices.Compact(nodeIDs) {
		nodes = append(nodes, v.Node(nodeID))
	}
	return nodes
}

// IsWitnessQuorum reports whether the nodes for which isCounted is true are a quorum of each of ListWitnessSets.
func (v *View) IsWitnessQuorum(kind QuorumKind, isCounted func(protocol.NodeID) bool) bool {
	return IsQuorumOfAll(v.ListWitnessSets(), kind, isCounted)
}

// IsQuorumOfAll reports whether the nodes for which isCounted is true are a quorum of each of sets.
func IsQuorumOfAll(sets []WitnessSet, kind QuorumKind, isCounted func(protocol.NodeID) bool) bool {
	return !slices.ContainsFunc(sets, func(set WitnessSet) bool { return !set.IsQuorum(kind, isCounted) })
}

// GetOldestWitnessSet returns the set on which every completed save has reached a quorum.
func (v *View) GetOldestWitnessSet() WitnessSet {
	sets := v.ListWitnessSets()
	return sets[len(sets)-1]
}

// MayHideSave reports whether the members that are silent or have lost state, and the old copies, suffice for a save.
// It assumes at least one old copy, since a machine can resume from an old memory image without a restart.
// It is false if all members answer and are complete, since any of them may be an old copy after a power failure.
func (s WitnessSet) MayHideSave(isSilentOrIncomplete, mayBeOldCopy func(protocol.NodeID) bool) bool {
	memberCount := s.CountMembers(isSilentOrIncomplete)
	oldCopyCount := s.CountMembers(func(nodeID protocol.NodeID) bool {
		return !isSilentOrIncomplete(nodeID) && mayBeOldCopy(nodeID)
	})
	return (memberCount > 0) && (memberCount+max(oldCopyCount, 1) >= s.basicQuorumSize)
}
