package metadata

import (
	"cmp"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/quota"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// proposalScheduler decides when an authorized request is proposed. One that adds bytes may first wait for its
// bucket's quota. Conditional writers of one key then take turns, and all others share a queue that is fair among
// access keys.
type proposalScheduler struct {
	quotas         *quota.Ledger
	proposer       *commandProposer
	proposals      *admission.ProcessorQueue
	clientActivity *admission.Activity
	// recordRead is Server.recordRead.
	recordRead func(_ *protocol.Caller, action string, _ protocol.BucketID, key string, _ *protocol.Object) error

	swaps swapScheduler
}

// scheduleRequest does not block. It answers call once request has been applied or refused.
func (s *proposalScheduler) scheduleRequest(view *clustermap.View, call *rpc.Call, request *protocol.ProposeRequest) {
	command := request.Command
	command.QuotaExcess = nil
	if !needsQuota(view, call, request) {
		s.queueRequest(call, request, quota.Reservation{}, 0)
		return
	}
	arrivalTime := time.Now()
	s.quotas.AdmitBytes(command.BucketId, command.CountAddedBytes(), func(verdict quota.Verdict) {
		if verdict.Err != nil {
			call.Fail(verdict.Err)
			return
		}
		// Only the log can tell whether the command repeats an accepted one, so it refuses the excess.
		command.QuotaExcess = verdict.Excess
		s.queueRequest(call, request, verdict.Reservation, time.Since(arrivalTime))
	})
}

// needsQuota exempts a recovery's copies of incomplete manifests, since no manifest is served until they exist.
func needsQuota(view *clustermap.View, call *rpc.Call, request *protocol.ProposeRequest) bool {
	command := request.Command
	if (view.Bucket(command.BucketId).GetQuotaBytes() == 0) || (command.CountAddedBytes() == 0) {
		return false
	}
	isRunCheck := view.HasUncheckedRuns() && (call.GetCaller(request.Caller).KeyId == protocol.NodeKeyID)
	return !isRunCheck
}

// queueRequest releases reservation before it answers call.
func (s *proposalScheduler) queueRequest(
	call *rpc.Call, request *protocol.ProposeRequest, reservation quota.Reservation, quotaWait time.Duration,
) {
	command := request.Command
	if (command.GetCommit() != nil) || (command.GetPack() != nil) {
		s.clientActivity.RecordRequest()
	}
	condition := cmp.Or(command.GetCommit().GetCondition(), command.GetDelete().GetCondition())
	if condition.GetIfVersion() == 0 && condition.GetIfEtag() == "" {
		s.queueProposal(call, request, reservation, quotaWait)
		return
	}
	s.swaps.submitSwap(swapRequest{
		key:             swapKey{bucketID: command.BucketId, key: command.Key},
		expectedVersion: condition.IfVersion,
		writer:          call.Context(),
		deadline:        call.GetDeadline(),
		propose:         func(done resultFunction) { s.proposer.proposeRequest(request, done) },
		reply: func(result *protocol.CommandResult, err error) {
			reservation.Release()
			sendReply(call, result, err)
		},
	})
}

// queueProposal proposes request once it has a slot in the proposal queue, and answers call.
func (s *proposalScheduler) queueProposal(
	call *rpc.Call, request *protocol.ProposeRequest, reservation quota.Reservation, quotaWait time.Duration,
) {
	keyID := call.GetQueueKeyID(request.ClientKeyId)
	s.proposals.StartRequest(keyID, func() {
		startTime := time.Now()
		reply := func(result *protocol.CommandResult, err error) {
			reservation.Release()
			var latency time.Duration
			if err == nil {
				latency = time.Since(startTime)
			}
			s.proposals.EndRequest(keyID, latency)
			if (err == nil) && (result.Lookup != nil) {
				command := request.Command
				caller := call.GetCaller(request.Caller)
				err = s.recordRead(caller, readAction, command.BucketId, command.Key, result.Lookup.Object)
			}
			if (err == nil) && (quotaWait >= time.Millisecond) && (request.Command.GetCommit() != nil) {
				result = result.CloneVT()
				result.QuotaWaitMs = uint32(quotaWait.Milliseconds())
			}
			sendReply(call, result, err)
		}
		err := call.CheckDeadline()
		if err != nil {
			reply(nil, err)
			return
		}
		s.proposer.proposeRequest(request, reply)
	})
}
