package metadata

import (
	"math/rand/v2"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// One claim in claimsPerRound is accompanied by a round that delays nothing, so that HasSlowNetwork stays current.
const claimsPerRound = 64

// suggestsClaims reports whether the round trip that a claim saves is worth the client's request to a follower.
func (s *Server) suggestsClaims() bool {
	isWorthwhile := s.host.HasSlowNetwork() && !s.host.IsCatchingUp()
	return isWorthwhile && (s.options.Router.View().Settings().GetEffectiveRevision() >= protocol.Revision4)
}

// claimLeadership returns nil unless the client of c can confirm the result in place of a round.
func (c *lookupCall) claimLeadership() *protocol.LeadershipClaim {
	s := c.server
	request := c.lookups[0].request
	// A read session changes only after a round.
	isEligible := request.AcceptsClaim && !c.isForwarded && (request.WaitMs == 0) && (request.Guard == nil)
	if !isEligible || !s.member.IsUninterrupted() {
		return nil
	}
	claim := s.host.ClaimLeadership(c.shard.id)
	if claim == nil {
		return nil
	}
	view := s.options.Router.View()
	claim.FollowerStoreIds = make([]uint64, len(claim.FollowerReplicaIds))
	for index, replicaID := range claim.FollowerReplicaIds {
		claim.FollowerStoreIds[index] = view.Node((&protocol.Replica{Id: replicaID}).NodeID()).GetStoreId()
	}
	s.forwarding.leadershipClaims.Inc()
	if rand.IntN(claimsPerRound) == 0 {
		s.host.ConfirmRowRead(c.shard.id, func(error) {})
	}
	return claim
}

func (s *Server) handleGetTerm(call *rpc.Call, request *protocol.GetTermRequest) {
	var term *protocol.ReplicaTerm
	if s.member.IsUninterrupted() {
		term = s.host.GetReplicaTerm(request.ShardId)
	}
	if term == nil {
		call.Fail(protocol.Errorf(protocol.Code_UNAVAILABLE,
			"this server has no replica of shard %d that can confirm a read", request.ShardId))
		return
	}
	call.Reply(term)
}
