package control

import (
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const maxTransferRetryDelay = 10 * time.Second

// runWitnessTransfers has the leader finish each change of the witness group. It also repeats the transfer for a
// member that has restarted, so that the losses of different members do not add up.
func (s *Service) runWitnessTransfers() {
	changed, unsubscribe := s.options.Router.Subscribe()
	defer unsubscribe()
	// updatedStartIDs holds the Node.start_id that each member had at its latest transfer from this process.
	updatedStartIDs := map[protocol.NodeID]uint64{}
	isOutdated := func(node *protocol.Node) bool { return !node.IsDown && (updatedStartIDs[node.Id] != node.StartId) }
	var nextRetryTime time.Time
	for retryIndex := 0; async.WaitForSignal(s.ctx, changed, planInterval) == nil; {
		view, _, err := s.getLeaderView()
		if (err != nil) || !view.HasWitnessGroup() {
			s.witnessTransferFailure.Store(nil)
			continue
		}
		if view.GetWitnessGroup().IsJoint() {
			s.transferWitnessState(view, updatedStartIDs)
			retryIndex = 0
			continue
		}
		if !slices.ContainsFunc(view.ListWitnessMembers(), isOutdated) {
			retryIndex = 0
			continue
		}
		if time.Now().After(nextRetryTime) {
			s.transferWitnessState(view, updatedStartIDs)
			nextRetryTime = time.Now().Add(async.ComputeBackoff(retryIndex, planInterval, maxTransferRetryDelay))
			retryIndex++
		}
	}
}

// transferWitnessState ends a joint group if it succeeds, and adds the members that it has reached to updatedStartIDs.
func (s *Service) transferWitnessState(view *clustermap.View, updatedStartIDs map[protocol.NodeID]uint64) {
	transfer, err := s.options.Witnesses.TransferState(s.ctx, view)
	for _, nodeID := range transfer.UpdatedNodeIDs {
		updatedStartIDs[nodeID] = view.Node(nodeID).StartId
	}
	group := view.GetWitnessGroup()
	if (err == nil) && group.IsJoint() {
		_, err = s.commit(s.ctx, &change{apply: func(d *draft) error {
			d.finishWitnessChange(group.Epoch)
			return nil
		}})
	}
	if (err == nil) || (s.ctx.Err() != nil) {
		s.witnessTransferFailure.Store(nil)
		return
	}
	previousFailure := s.witnessTransferFailure.Swap(new(err.Error()))
	if previousFailure == nil {
		s.options.Logger.Warn("cannot transfer the state of the witness group", "error", err)
	}
}

// describeWitnessChange sets the fields of status that concern the witness group.
func (s *Service) describeWitnessChange(status *protocol.ClusterStatus, view *clustermap.View, observed *observation) {
	trial := newTrialDraft(view)
	trial.planWitnesses(observed)
	status.IsWitnessGroupChanging = trial.getWitnessGroup().IsJoint()
	failure := s.witnessTransferFailure.Load()
	if (failure != nil) && view.GetWitnessGroup().IsJoint() {
		status.WitnessTransferFailure = *failure
	}
}
