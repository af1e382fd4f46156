package control

import (
	"maps"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const maxTransferRetryDelay = 10 * time.Second

// updatedMembers holds the Node.start_id that each member had at its latest transfer from this process.
type updatedMembers map[protocol.NodeID]uint64

func (u updatedMembers) isOutdated(node *protocol.Node) bool {
	return !node.IsDown && (u[node.Id] != node.StartId)
}

// runWitnessTransfers has the leader finish each change of the witness group. It also repeats the transfer for a
// member that has restarted, so that the losses of different members do not add up.
func (s *Service) runWitnessTransfers() {
	changed, unsubscribe := s.options.Router.Subscribe()
	defer unsubscribe()
	updated := updatedMembers{}
	var nextRetryTime time.Time
	var attemptedGroupEpoch uint64
	for retryIndex := 0; async.WaitForSignal(s.ctx, changed, planInterval) == nil; {
		view, _, err := s.getLeaderView()
		switch {
		case (err != nil) || !view.HasWitnessGroup():
			s.witnessTransferFailure.Store(nil)
		case view.GetWitnessGroup().IsJoint():
			s.reportTransferResult(s.transferWitnessState(view, updated))
		case !slices.ContainsFunc(view.ListWitnessMembers(), updated.isOutdated):
			retryIndex = 0
		// The record of a loss is a new group epoch. It can end before the backoff, and only a transfer that sees it
		// completes the members.
		case time.Now().After(nextRetryTime) || (view.GetWitnessGroup().Epoch != attemptedGroupEpoch):
			attemptedGroupEpoch = view.GetWitnessGroup().Epoch
			s.reportTransferResult(s.transferWitnessState(view, updated))
			nextRetryTime = time.Now().Add(async.ComputeBackoff(retryIndex, planInterval, maxTransferRetryDelay))
			retryIndex++
		}
	}
}

// transferWitnessState ends a joint group if it succeeds.
func (s *Service) transferWitnessState(view *clustermap.View, updated updatedMembers) error {
	transfer, err := s.options.Witnesses.TransferState(s.ctx, view)
	if err != nil {
		return err
	}
	group := view.GetWitnessGroup()
	isNewLoss := transfer.MayLackTermStarts && !group.HasLostTermStarts
	if isNewLoss {
		// A later transfer finds the missing starts, or finds the loss in the map and lets the members forget it.
		clear(updated)
	} else {
		for _, nodeID := range transfer.UpdatedNodeIDs {
			updated[nodeID] = view.Node(nodeID).StartId
		}
	}
	if !group.IsJoint() && (!isNewLoss || transfer.HasSilentMembers) {
		return nil
	}
	_, err = s.commit(s.ctx, &change{apply: func(d *draft) error {
		d.finishWitnessChange(group.Epoch, transfer.MayLackTermStarts)
		return nil
	}})
	return err
}

// reportTransferResult logs the first of consecutive failures, and keeps the latest for the status.
func (s *Service) reportTransferResult(err error) {
	if (err == nil) || (s.ctx.Err() != nil) {
		s.witnessTransferFailure.Store(nil)
		return
	}
	previousFailure := s.witnessTransferFailure.Swap(new(err.Error()))
	if previousFailure == nil {
		s.options.Logger.Warn("cannot transfer the state of the witness group", "error", err)
	}
}

// assumeProbesSucceed lets a change count as pending while it only awaits the next probe.
func assumeProbesSucceed(observed *observation) *observation {
	assumed := *observed
	assumed.nodes = maps.Clone(observed.nodes)
	for nodeID, node := range assumed.nodes {
		node.isReachable = true
		assumed.nodes[nodeID] = node
	}
	return &assumed
}

// describeWitnessChange sets the fields of status that concern the witness group.
func (s *Service) describeWitnessChange(status *protocol.ClusterStatus, view *clustermap.View, observed *observation) {
	trial := newTrialDraft(view)
	trial.planWitnesses(assumeProbesSucceed(observed))
	status.IsWitnessGroupChanging = view.GetWitnessGroup().IsJoint() ||
		!trial.getWitnessGroup().EqualVT(view.GetWitnessGroup())
	failure := s.witnessTransferFailure.Load()
	if (failure != nil) && view.GetWitnessGroup().IsJoint() {
		status.WitnessTransferFailure = *failure
	}
}
