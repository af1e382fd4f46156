// Package ballot makes the witnesses agree on the latest recovered map, so that none takes effect unless every later
// quorum finds it. It is Paxos on one register. The proposers are the runs of a recovery, and the metadata servers that
// find an open ballot. Package agent has the acceptor, and docs/internals/recovery.md the safety argument.
package ballot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	callTimeout = 5 * time.Second
	// maxConcurrentCalls bounds the complete maps in transit.
	maxConcurrentCalls = 64
)

// ErrPreempted means that another proposer has a higher ballot, or that the witness group has changed. A new round,
// from the latest map, may succeed.
var ErrPreempted = errors.New("another run of recover, or a metadata server that has returned, has a higher ballot")

// Round is a ballot that a quorum has promised. It decides at most one value.
type Round struct {
	pool      *rpc.Pool
	view      *clustermap.View
	addresses []string
	ballot    uint64
	// promises is by node name.
	promises map[string]*protocol.BallotResponse
	// PreviousMap is the latest map that an earlier round may have decided, or nil.
	PreviousMap *protocol.ClusterMap
}

// phaseResult holds the answers to one request.
type phaseResult struct {
	// responses has those of the nodes that complied, by name.
	responses         map[string]*protocol.BallotResponse
	conflictingBallot uint64
	// isGroupChanged means that a node has a later witness group than the proposer.
	isGroupChanged bool
	lastFailure    error
}

// PrepareRound makes the nodes at addresses refuse all earlier rounds. view is the caller's latest map.
func PrepareRound(ctx context.Context, pool *rpc.Pool, view *clustermap.View, addresses []string) (*Round, error) {
	r := &Round{pool: pool, view: view, addresses: addresses}
	// Every node refuses ballot 0, or has promised none.
	r.ballot = r.runPhase(ctx, protocol.Method_PREPARE_BALLOT, nil).conflictingBallot + 1
	result := r.runPhase(ctx, protocol.Method_PREPARE_BALLOT, nil)
	err := result.checkQuorum(view)
	if err != nil {
		return nil, err
	}
	r.promises = result.responses
	r.PreviousMap, err = r.findPreviousMap()
	if err != nil {
		return nil, errors.Join(err, result.lastFailure)
	}
	return r, nil
}

// HasPromise reports whether the named node has promised the round's ballot.
func (r *Round) HasPromise(nodeName string) bool { return r.promises[nodeName] != nil }

// findPreviousMap returns the value of the highest accepted ballot, but skips a map that no quorum can have accepted.
func (r *Round) findPreviousMap() (*protocol.ClusterMap, error) {
	promises := slices.SortedFunc(maps.Values(r.promises), func(a, b *protocol.BallotResponse) int {
		return cmp.Compare(b.AcceptedBallot, a.AcceptedBallot)
	})
	for _, promise := range promises {
		candidate := promise.AcceptedMap
		if candidate.GetEpoch() <= r.view.Epoch() {
			return candidate, nil
		}
		candidateView := clustermap.New(candidate)
		// A control group that removed a witness after the candidate's proposal has first decided against that.
		isAccountedFor := func(name string) bool {
			return r.HasPromise(name) || r.view.IsNodeRemoved(name)
		}
		err := CheckQuorum(candidateView, isAccountedFor)
		if err != nil {
			return nil, err
		}
		lacksCandidate := func(name string) bool {
			return isAccountedFor(name) && (r.promises[name].GetAcceptedMap().GetEpoch() < candidate.Epoch)
		}
		if !hasQuorum(candidateView, lacksCandidate) {
			return candidate, nil
		}
	}
	return nil, nil
}

// DecideMap makes a quorum accept the later of proposal and PreviousMap, then installs it durably on a quorum, and
// returns it. Both may be nil. proposal must be complete, and derived from PreviousMap if it is the later one.
func (r *Round) DecideMap(ctx context.Context, proposal *protocol.ClusterMap) (*protocol.ClusterMap, error) {
	if proposal.GetEpoch() <= r.PreviousMap.GetEpoch() {
		proposal = r.PreviousMap
	}
	views := []*clustermap.View{r.view}
	if proposal.GetEpoch() > r.view.Epoch() {
		views = append(views, clustermap.New(proposal))
	}
	for _, method := range []protocol.Method{protocol.Method_ACCEPT_BALLOT, protocol.Method_DECIDE_BALLOT} {
		result := r.runPhase(ctx, method, proposal)
		for _, view := range views {
			err := result.checkQuorum(view)
			if err != nil {
				return nil, err
			}
		}
	}
	return proposal, nil
}

func (r *Round) runPhase(ctx context.Context, method protocol.Method, clusterMap *protocol.ClusterMap) phaseResult {
	request := &protocol.BallotRequest{
		GenesisId: r.view.GenesisID(), Ballot: r.ballot, Map: clusterMap, MapEpoch: r.view.Epoch(),
	}
	result := phaseResult{responses: map[string]*protocol.BallotResponse{}}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for _, address := range r.addresses {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			response := new(protocol.BallotResponse)
			payload, err := r.pool.Call(ctx, address, rpc.Request{Method: method, Message: request, Response: response})
			payload.Release()
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				result.isGroupChanged = result.isGroupChanged || (protocol.GetCode(err) == protocol.Code_STALE_MAP)
				return fmt.Errorf("the node at %s: %w", address, err)
			}
			result.conflictingBallot = max(result.conflictingBallot, response.ConflictingBallot)
			if response.ConflictingBallot == 0 {
				result.responses[response.NodeName] = response
			}
			return nil
		})
	}
	result.lastFailure = calls.Wait()
	return result
}

func (p phaseResult) checkQuorum(view *clustermap.View) error {
	err := CheckQuorum(view, func(name string) bool { return p.responses[name] != nil })
	switch {
	case err == nil:
		return nil
	case (p.conflictingBallot > 0) || p.isGroupChanged:
		return ErrPreempted
	}
	return errors.Join(err, p.lastFailure)
}

func hasQuorum(view *clustermap.View, isCounted func(name string) bool) bool {
	return CheckQuorum(view, isCounted) == nil
}

// CheckQuorum requires a majority of the witness group, which intersects the quorums of the generation lease and of a
// starting metadata server.
func CheckQuorum(view *clustermap.View, hasAnswered func(name string) bool) error {
	isCounted := func(nodeID protocol.NodeID) bool { return hasAnswered(view.Node(nodeID).GetName()) }
	hasQuorum := view.IsWitnessQuorum(clustermap.MajorityQuorum, isCounted)
	requirement := "a majority quorum of the witnesses"
	nodes := view.ListWitnessMembers()
	if !view.HasWitnessGroup() {
		// A starting metadata server of v0.4.0 asks any majority of all servers.
		requirement = "a majority of all servers and of the storage servers"
		nodes = view.ListServers()
	}
	var silentNames []string
	for _, node := range nodes {
		if !hasAnswered(node.Name) {
			silentNames = append(silentNames, node.Name)
		}
	}
	if hasQuorum && (view.HasWitnessGroup() || (2*len(silentNames) < len(nodes))) {
		return nil
	}
	return fmt.Errorf("a recovery needs %s, but %q do not answer; start them, empty if necessary, or pass --node "+
		"with the address of a newer server", requirement, silentNames)
}
