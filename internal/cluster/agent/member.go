package agent

// This file is a storage server's part as a member of the witness group. Every storage server answers, because its
// own map may not show yet that it is a member, and an emptied one has no map. See docs/internals/witnesses.md.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	countFileName = "recorded-counts"
	// saveCheckInterval is the mean interval between the checks that a storage server can save a witness's state.
	saveCheckInterval = 2 * time.Second
	maxFailureBytes   = 400
)

func (a *Agent) registerMemberHandlers() {
	if !a.options.IsStorageServer {
		return
	}
	a.handleMemberMethod(protocol.Method_MERGE_COUNTS, a.mergeCounts)
	a.handleMemberMethod(protocol.Method_READ_WITNESS_STATE, a.readWitnessState)
	a.handleMemberMethod(protocol.Method_MERGE_WITNESS_STATE, a.mergeWitnessState)
	a.handleMemberMethod(protocol.Method_SAVE_TERM_STARTS, a.saveTermStarts)
}

func (a *Agent) handleMemberMethod(
	method protocol.Method, handle func(context.Context, *protocol.WitnessRequest, *protocol.WitnessResponse) error,
) {
	rpc.Handle(a.options.Server, method, rpc.AccessNode,
		func(ctx context.Context, _ *rpc.Call, request *protocol.WitnessRequest) (rpc.Message, error) {
			if request.NodeName != a.options.NodeName {
				return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "node %q answers at the address of node %q",
					a.options.NodeName, request.NodeName)
			}
			response := &protocol.WitnessResponse{NodeName: a.options.NodeName}
			err := handle(ctx, request, response)
			// A seal installs its map before it reads the state. So it sees this request, or this line sees that map.
			response.Changes = a.getWitnessGroupChanges(request.MapEpoch)
			if response.Changes != nil {
				return response, nil
			}
			return response, err
		})
}

// getWitnessGroupChanges returns nil if this node's answer counts for a caller with the map at callerEpoch.
func (a *Agent) getWitnessGroupChanges(callerEpoch uint64) *protocol.ClusterMap {
	view := a.options.Router.View()
	if view.GetWitnessEpoch() <= callerEpoch {
		return nil
	}
	return view.Delta(callerEpoch)
}

func (a *Agent) mergeCounts(
	ctx context.Context, request *protocol.WitnessRequest, response *protocol.WitnessResponse,
) (err error) {
	a.activeStores.recordRequest(request.Counts...)
	// Only the rounds of a fence have no count. The flag precedes the counts, since a transfer may be completing both.
	if (len(request.Counts) == 1) && (request.Counts[0].Count == 0) {
		err = a.useTermStarts(ctx, request.GenesisId, func(saved *savedTermStarts) error {
			response.MayLackCounts = !saved.isComplete
			return nil
		})
		if err != nil {
			return err
		}
	}
	response.Counts, err = a.recordedCounts.RecordCounts(ctx, request.Counts)
	return err
}

func (a *Agent) readWitnessState(
	ctx context.Context, request *protocol.WitnessRequest, response *protocol.WitnessResponse,
) error {
	err := a.seal(ctx, request.MapEpoch)
	if err != nil {
		return err
	}
	response.Counts, err = a.recordedCounts.ListStores()
	if err != nil {
		return err
	}
	ballotState := a.ballotState.Load()
	if ballotState.GetGenesisId() == request.GenesisId {
		response.PromisedBallot = ballotState.GetPromisedBallot()
		response.DecidedBallot = ballotState.GetDecidedBallot()
	}
	return a.useTermStarts(ctx, request.GenesisId, func(saved *savedTermStarts) error {
		pages := saved.shards.ListPages(request.FirstShardId)
		response.TermStarts = pages[0]
		if len(pages) > 1 {
			response.NextShardId = pages[1][0].GroupId
		}
		response.HasAllTermStarts = saved.isComplete
		response.MayBeOldCopy = !saved.isTransferred
		return nil
	})
}

func (a *Agent) saveTermStarts(
	ctx context.Context, request *protocol.WitnessRequest, _ *protocol.WitnessResponse,
) error {
	return a.mergeTermStarts(ctx, request.GenesisId, request.TermStarts, false)
}

func (a *Agent) mergeWitnessState(
	ctx context.Context, request *protocol.WitnessRequest, _ *protocol.WitnessResponse,
) error {
	err := a.seal(ctx, request.MapEpoch)
	if err != nil {
		return err
	}
	isCompleted := slices.Contains(request.CompletedNodeNames, a.options.NodeName)
	countsErr := a.recordedCounts.MergeStores(ctx, request.Counts)
	return errors.Join(
		countsErr,
		a.discardUnreadableTermStarts(request.GenesisId),
		a.mergeTermStarts(ctx, request.GenesisId, request.TermStarts, isCompleted && (countsErr == nil)),
		a.mergeDecidedBallot(request.GenesisId, request.DecidedBallot),
	)
}

// seal makes a map durable that has the witness group of mapEpoch. No answer counts for an earlier group afterwards.
func (a *Agent) seal(ctx context.Context, mapEpoch uint64) error {
	ctx, cancel := context.WithTimeout(ctx, mapFetchTimeout)
	defer cancel()
	_, err := a.options.Router.WaitForView(ctx, mapEpoch)
	if err != nil {
		return err
	}
	return a.saveWitnessGroup()
}

// saveWitnessGroup saves the map, unless the saved one has its witness group.
func (a *Agent) saveWitnessGroup() error {
	if a.durableEpoch.Load() >= a.options.Router.View().GetWitnessEpoch() {
		return nil
	}
	return a.saveMap()
}

func (a *Agent) isStoreListed(storeID uint64) bool {
	view := a.options.Router.View()
	return (view != nil) && slices.ContainsFunc(view.Nodes(), func(node *protocol.Node) bool {
		return (node.Role == protocol.Role_ROLE_METADATA) && view.IsStoreListed(node.Id, storeID)
	})
}

// saveHealth tells the control leader whether the node can be a witness.
type saveHealth struct {
	mutex sync.Mutex
	// checkStartTime is zero unless a check is running.
	checkStartTime time.Time
	err            error
}

// runSaveChecks allocates the file of counts while the disk has space, and repeats the saves that have failed.
func (a *Agent) runSaveChecks() {
	for isOpen := true; isOpen; isOpen = a.sleepWithJitter(saveCheckInterval) {
		a.saveHealth.runCheck(func() error {
			return errors.Join(a.recordedCounts.EnsureSaved(a.ctx), a.saveWitnessGroup(), a.checkTermStartFile())
		})
	}
}

func (h *saveHealth) runCheck(check func() error) {
	h.mutex.Lock()
	h.checkStartTime = time.Now()
	h.mutex.Unlock()
	err := check()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.checkStartTime = time.Time{}
	h.err = err
}

// describeFailure returns HeartbeatRequest.witness_failure.
func (h *saveHealth) describeFailure() string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.checkStartTime.IsZero() && (time.Since(h.checkStartTime) > saveTimeout) {
		return fmt.Sprintf("a write to data_directory has taken over %s", saveTimeout)
	}
	if h.err == nil {
		return ""
	}
	text := h.err.Error()
	return strings.ToValidUTF8(text[:min(len(text), maxFailureBytes)], "")
}
