package agent

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// This file is the acceptor of package ballot. An accepted map has no effect until it is decided.

const ballotFileName = "ballot"

func (a *Agent) registerBallotHandlers() {
	rpc.Handle(a.options.Server, protocol.Method_PREPARE_BALLOT, rpc.AccessNode, a.handlePrepareBallot)
	rpc.Handle(a.options.Server, protocol.Method_ACCEPT_BALLOT, rpc.AccessNode, a.handleAcceptBallot)
	rpc.Handle(a.options.Server, protocol.Method_DECIDE_BALLOT, rpc.AccessNode, a.handleDecideBallot)
}

func (a *Agent) loadBallotState() error {
	state := new(protocol.BallotState)
	hasState, err := a.loadFile(ballotFileName, state)
	if hasState {
		a.ballotState.Store(state)
	}
	return err
}

// HasOpenBallot reports whether a map of which this node does not know may have been decided.
func (a *Agent) HasOpenBallot() bool {
	state := a.ballotState.Load()
	isOpen := state.GetPromisedBallot() > state.GetDecidedBallot()
	return isOpen && !a.isForeignGenesis(state.GenesisId)
}

func (a *Agent) isForeignGenesis(genesisID uint64) bool {
	return a.options.Router.View().IsForeign(&protocol.ClusterMap{GenesisId: genesisID})
}

// RunWithoutOpenBallot calls action, and promises no ballot meanwhile. It fails with Code_STALE_MAP if one is open.
func (a *Agent) RunWithoutOpenBallot(action func() error) error {
	a.ballotMutex.Lock()
	defer a.ballotMutex.Unlock()
	if a.HasOpenBallot() {
		return protocol.Errorf(protocol.Code_STALE_MAP, "node %q has an open ballot", a.options.NodeName)
	}
	return action()
}

// updateBallotState lets update change a copy of the state, and makes that durable before it returns the response.
func (a *Agent) updateBallotState(
	request *protocol.BallotRequest, update func(*protocol.BallotState, *protocol.BallotResponse) error,
) (rpc.Message, error) {
	if request.Map != nil {
		err := checkMapIsComplete(request.Map)
		if err != nil {
			return nil, err
		}
	}
	a.ballotMutex.Lock()
	defer a.ballotMutex.Unlock()
	if a.isForeignGenesis(request.GenesisId) {
		return nil, a.newForeignGenesisError()
	}
	previous := a.ballotState.Load()
	if (previous == nil) || (previous.GenesisId != request.GenesisId) {
		previous = &protocol.BallotState{GenesisId: request.GenesisId}
	}
	state := previous.CloneVT()
	response := &protocol.BallotResponse{NodeName: a.options.NodeName}
	err := update(state, response)
	if err != nil {
		return nil, err
	}
	if !state.EqualVT(previous) {
		err = a.saveFile(ballotFileName, state)
		if err != nil {
			return nil, err
		}
		a.ballotState.Store(state)
	}
	return response, nil
}

// handlePrepareBallot promises a ballot only once, so two proposers that choose the same do not both get a quorum.
func (a *Agent) handlePrepareBallot(
	_ context.Context, _ *rpc.Call, request *protocol.BallotRequest,
) (rpc.Message, error) {
	// This check only spares the node a ballot that cannot succeed.
	err := a.checkWitnessGroup(request.MapEpoch)
	if err != nil {
		return nil, err
	}
	promise, err := a.promiseBallot(request)
	if err != nil {
		return nil, err
	}
	// A seal installs its map before it reads the promise. So it sees an open ballot, or this line sees that map.
	return promise, a.checkWitnessGroup(request.MapEpoch)
}

func (a *Agent) checkWitnessGroup(proposerEpoch uint64) error {
	groupEpoch := a.options.Router.View().GetWitnessGroup().GetEpoch()
	if groupEpoch > proposerEpoch {
		return protocol.Errorf(protocol.Code_STALE_MAP,
			"node %q has the witness group of epoch %d, but the proposer has epoch %d",
			a.options.NodeName, groupEpoch, proposerEpoch)
	}
	return nil
}

func (a *Agent) promiseBallot(request *protocol.BallotRequest) (rpc.Message, error) {
	return a.updateBallotState(request, func(state *protocol.BallotState, response *protocol.BallotResponse) error {
		if request.Ballot <= state.PromisedBallot {
			response.ConflictingBallot = state.PromisedBallot
			return nil
		}
		state.PromisedBallot = request.Ballot
		response.AcceptedBallot = state.AcceptedBallot
		response.AcceptedMap = state.AcceptedMap
		return nil
	})
}

func (a *Agent) handleAcceptBallot(
	_ context.Context, _ *rpc.Call, request *protocol.BallotRequest,
) (rpc.Message, error) {
	return a.updateBallotState(request, func(state *protocol.BallotState, response *protocol.BallotResponse) error {
		if request.Ballot < state.PromisedBallot {
			response.ConflictingBallot = state.PromisedBallot
			return nil
		}
		state.PromisedBallot = request.Ballot
		state.AcceptedBallot = request.Ballot
		state.AcceptedMap = request.Map
		return nil
	})
}

// handleDecideBallot makes the map durable before it closes the ballot.
func (a *Agent) handleDecideBallot(
	_ context.Context, _ *rpc.Call, request *protocol.BallotRequest,
) (rpc.Message, error) {
	return a.updateBallotState(request, func(state *protocol.BallotState, _ *protocol.BallotResponse) error {
		state.PromisedBallot = max(state.PromisedBallot, request.Ballot)
		state.DecidedBallot = max(state.DecidedBallot, request.Ballot)
		if request.Map == nil {
			return nil
		}
		a.options.Router.Install(request.Map)
		return a.saveMap()
	})
}

// mergeDecidedBallot closes a ballot and supersedes the maps of lower ones. The node's map must include its result.
func (a *Agent) mergeDecidedBallot(genesisID, ballot uint64) error {
	request := &protocol.BallotRequest{GenesisId: genesisID}
	_, err := a.updateBallotState(request, func(state *protocol.BallotState, _ *protocol.BallotResponse) error {
		state.PromisedBallot = max(state.PromisedBallot, ballot)
		state.DecidedBallot = max(state.DecidedBallot, ballot)
		if state.AcceptedBallot < ballot {
			state.AcceptedBallot = ballot
			state.AcceptedMap = nil
		}
		return nil
	})
	return err
}
