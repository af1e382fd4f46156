package metadata

import (
	"cmp"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// proposalScheduler decides when an authorized request is proposed. Conditional writers of one key take turns, and
// all others share a queue that is fair among access keys.
type proposalScheduler struct {
	proposer  *commandProposer
	proposals *admission.ProcessorQueue
	// recordRead is Server.recordRead.
	recordRead func(_ *protocol.Caller, action string, _ protocol.BucketID, key string, _ *protocol.Object) error

	swaps swapScheduler
}

// scheduleRequest does not block. It answers call once request has been applied or refused.
func (s *proposalScheduler) scheduleRequest(call *rpc.Call, request *protocol.ProposeRequest) {
	shards := s.proposer.shards
	endWait := shards.monitorShards(s.proposer.host, call, request.ShardId)
	answer := func(result *protocol.CommandResult, err error) {
		if err == nil {
			shards[request.ShardId].recordProgress()
		}
		endWait(err)
		sendReply(call, result, err)
	}
	command := request.Command
	condition := cmp.Or(command.GetCommit().GetCondition(), command.GetDelete().GetCondition())
	if condition.GetIfVersion() == 0 && condition.GetIfEtag() == "" {
		s.queueProposal(call, request, answer)
		return
	}
	s.swaps.submitSwap(swapRequest{
		key:             swapKey{bucketID: command.BucketId, key: command.Key},
		expectedVersion: condition.IfVersion,
		writer:          call.Context(),
		deadline:        call.GetDeadline(),
		propose:         func(done resultFunction) { s.proposer.proposeRequest(request, done) },
		reply:           answer,
	})
}

// queueProposal proposes request once it has a slot in the proposal queue, and calls answer.
func (s *proposalScheduler) queueProposal(call *rpc.Call, request *protocol.ProposeRequest, answer resultFunction) {
	keyID := call.GetQueueKeyID(request.ClientKeyId)
	s.proposals.StartRequest(keyID, func() {
		startTime := time.Now()
		reply := func(result *protocol.CommandResult, err error) {
			var latency time.Duration
			if err == nil {
				latency = time.Since(startTime)
			}
			s.proposals.EndRequest(keyID, latency)
			if (err != nil) || (result.Lookup == nil) {
				answer(result, err)
				return
			}
			go func() {
				command := request.Command
				caller := call.GetCaller(request.Caller)
				answer(result, s.recordRead(caller, readAction, command.BucketId, command.Key, result.Lookup.Object))
			}()
		}
		err := call.CheckDeadline()
		if err != nil {
			reply(nil, err)
			return
		}
		s.proposer.proposeRequest(request, reply)
	})
}
