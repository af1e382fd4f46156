package metadata

// The deletion guard keeps a generation that was replaced behind a partition from deleting fragments on the storage
// servers that are isolated with it. A recovery installs its map on a majority of the witnesses before it activates a
// replica, so any quorum of them reveals it.

import (
	"bytes"
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// guardPollIntervalPerWitness limits the polls to 200 requests a second.
const guardPollIntervalPerWitness = 5 * time.Millisecond

// pollForDeletions is a round of Server.guardPolls.
func (s *Server) pollForDeletions() (time.Duration, error) {
	witnessCount := len(s.options.Router.View().ListWitnessMembers())
	err := s.options.Agent.GetWitnessClient().FetchMaps(s.ctx)
	return time.Duration(witnessCount) * guardPollIntervalPerWitness, err
}

// checkGeneration succeeds if no recovery after mapEpoch had activated a replica when the call began.
// One poll serves all calls that precede it.
func (s *Server) checkGeneration(ctx context.Context, mapEpoch uint64) error {
	err := s.guardPolls.waitForRound(ctx)
	if err != nil {
		return err
	}
	return s.options.Router.View().CheckDeletionEpoch(mapEpoch)
}

// holdUnconfirmedVerdicts replaces each DEAD in response by HELD, unless checkGeneration succeeds.
func (s *Server) holdUnconfirmedVerdicts(ctx context.Context, response *protocol.GetVerdictsResponse) {
	dead := []byte{byte(protocol.Verdict_VERDICT_DEAD)}
	if !bytes.Contains(response.Verdicts, dead) {
		return
	}
	err := s.checkGeneration(ctx, response.MapEpoch)
	if err != nil {
		response.Verdicts = bytes.ReplaceAll(response.Verdicts, dead, []byte{byte(protocol.Verdict_VERDICT_HELD)})
	}
}
