package multiraft

// A client can replace a confirmation round by asking the followers for their terms itself.
// docs/internals/reads.md has the proof.

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ClaimLeadership returns a claim without store IDs, or nil if a read of the group needs a round. Rows that the caller
// then reads within the same leadership are valid for a client that confirms the claim. It never blocks.
func (h *Host) ClaimLeadership(groupID protocol.GroupID) *protocol.LeadershipClaim {
	g := h.getGroup(groupID)
	// Only a round slows readers down during a backlog; see ConfirmRowRead.
	if (g == nil) || !g.allowsFollowerLag || h.hasProbeTimedOut(g) || h.IsCatchingUp() {
		return nil
	}
	view := g.view.Load()
	voters := view.configuration.voters
	isEstablished := view.isLeader && (g.announcedTerm.Load() == view.term)
	// A count cannot express the quorum of a joint configuration, and a sole voter needs the witnesses.
	hasPlainQuorum := (len(view.configuration.outgoingVoters) == 0) && (len(voters) > 1)
	if !isEstablished || !hasPlainQuorum || !slices.Contains(voters, g.ReplicaID) || !h.IsVerified() {
		return nil
	}
	return &protocol.LeadershipClaim{
		Term: view.term, LeaderNodeId: getNodeID(g.ReplicaID), RequiredCount: uint32(len(voters) / 2),
		FollowerReplicaIds: subtractIDs(voters, []uint64{g.ReplicaID}),
	}
}

// GetReplicaTerm returns nil unless the local replica of the group would count in the quorum of a round.
// It never blocks.
func (h *Host) GetReplicaTerm(groupID protocol.GroupID) *protocol.ReplicaTerm {
	if (h.nodeID.Load() == 0) || !h.beginTask() {
		return nil
	}
	defer h.tasks.Done()
	g := h.getGroup(groupID)
	if (g == nil) || !g.mayConfirmReads() {
		return nil
	}
	view := g.view.Load()
	// An unverified store may have forgotten a higher term.
	if !h.IsVerified() {
		return nil
	}
	return &protocol.ReplicaTerm{
		ReplicaId: g.ReplicaID, StoreId: h.storeID, Term: view.term, LeaderNodeId: getNodeID(view.leaderID),
	}
}
