package metadata

import (
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// needsSpreading reports whether an admitted command has a stripe that is concentrated, and otherwise acceptable.
func needsSpreading(view *clustermap.View, command *protocol.Command) bool {
	if !placement.IsConcentrated(view, getStagedStripe(command)) {
		return false
	}
	_, violation := checkStoragePolicy(view, command)
	return violation == nil
}

// scheduleConcentratedRequest is scheduleRequest for a command that needsSpreading. It blocks.
//
// The client has concentrated the stripe because it could not use a zone, which may have returned since. So the stripe
// stays concentrated only if this server cannot spread it now, or if the shard already reports such stripes.
func (s *Server) scheduleConcentratedRequest(view *clustermap.View, call *rpc.Call, request *protocol.ProposeRequest) {
	isAdmitted := s.beginQuery()
	if !isAdmitted {
		call.Fail(newStoppingError())
		return
	}
	defer s.workers.Done()
	stripe := getStagedStripe(request.Command)
	state := s.shards[request.ShardId]
	machine := state.machine.Load()
	hasMarks := state.isLeader() && (machine != nil) && (machine.GetStats().ConcentratedStripeCount > 0)
	if !hasMarks {
		s.repair.SpreadStagedStripe(s.ctx, stripe)
	}
	if !s.repair.IsStagedStripeLost(s.ctx, view, stripe) {
		s.scheduler.scheduleRequest(call, request)
		return
	}
	// An earlier try may have committed, so only the log can refuse this one.
	s.proposer.proposeCommand(request.ShardId, newAbortCommand(stripe), func(_ *protocol.CommandResult, err error) {
		if err != nil {
			sendReply(call, nil, err)
			return
		}
		s.scheduler.scheduleRequest(call, request)
	})
}
