package witness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// transferGracePeriod lets the members outside the fastest quorum take part in a transfer.
const transferGracePeriod = 250 * time.Millisecond

// errOpenBallot keeps the group unchanged while a ballot may still decide a map that lists the present members.
var errOpenBallot = errors.New("a run of recover has an open ballot")

// Transfer is the result of TransferState.
type Transfer struct {
	// UpdatedNodeIDs are the members that have saved the state.
	UpdatedNodeIDs []protocol.NodeID
	// MayLackTermStarts means that the members that have answered may all lack a save.
	MayLackTermStarts bool
	HasSilentMembers  bool
}

// groupState is the merge of the members' states.
type groupState struct {
	counts                        map[uint64]*protocol.StoreCount
	termStarts                    TermStartSet
	promisedBallot, decidedBallot uint64
	// These two are as in Transfer.
	mayLackTermStarts, hasSilentMembers bool
}

// TransferState seals a majority of view's group against callers with an earlier one, reads their state, and merges it
// into a majority of the members that stay. The outgoing members are then dispensable. For a group that is not joint,
// it restores what an emptied member or an old copy lacks. Calls may be repeated, and may overlap.
func (c *Client) TransferState(ctx context.Context, view *clustermap.View) (Transfer, error) {
	state := &groupState{counts: map[uint64]*protocol.StoreCount{}, termStarts: TermStartSet{}}
	request := newRequest(view)
	for hasNextPage := true; hasNextPage; hasNextPage = request.FirstShardId != 0 {
		responses, err := runPoll[protocol.WitnessResponse](ctx, c, poll{
			view: view, kind: clustermap.MajorityQuorum, method: protocol.Method_READ_WITNESS_STATE, message: request,
			gracePeriod: transferGracePeriod,
		})
		if err != nil {
			return Transfer{}, fmt.Errorf("read the state: %w", err)
		}
		request.FirstShardId = state.addPage(view, responses)
	}
	if state.promisedBallot > state.decidedBallot {
		return Transfer{}, errOpenBallot
	}
	updatedNodeIDs, err := c.saveState(ctx, view, state)
	if err != nil {
		return Transfer{}, fmt.Errorf("save the state: %w", err)
	}
	return Transfer{
		UpdatedNodeIDs: updatedNodeIDs, MayLackTermStarts: state.mayLackTermStarts,
		HasSilentMembers: state.hasSilentMembers,
	}, nil
}

// addPage returns the first shard that one of responses omits, or 0.
func (s *groupState) addPage(
	view *clustermap.View, responses map[protocol.NodeID]*protocol.WitnessResponse,
) (nextShardID protocol.ShardID) {
	for _, response := range responses {
		for _, added := range response.Counts {
			s.counts[added.StoreId] = mergeStoreCounts(s.counts[added.StoreId], added)
		}
		s.termStarts.Merge(response.TermStarts...)
		s.promisedBallot = max(s.promisedBallot, response.PromisedBallot)
		s.decidedBallot = max(s.decidedBallot, response.DecidedBallot)
		if (nextShardID == 0) || ((response.NextShardId != 0) && (response.NextShardId < nextShardID)) {
			nextShardID = response.NextShardId
		}
	}
	isSilentOrIncomplete := func(nodeID protocol.NodeID) bool { return !responses[nodeID].GetHasAllTermStarts() }
	mayBeOldCopy := func(nodeID protocol.NodeID) bool { return responses[nodeID].GetMayBeOldCopy() }
	mayHideSave := view.GetOldestWitnessSet().MayHideSave(isSilentOrIncomplete, mayBeOldCopy)
	s.mayLackTermStarts = s.mayLackTermStarts || mayHideSave
	s.hasSilentMembers = s.hasSilentMembers || (len(responses) < len(view.ListWitnessMembers()))
	return nextShardID
}

// saveState returns the members that have saved all of state.
func (c *Client) saveState(
	ctx context.Context, view *clustermap.View, state *groupState,
) (updatedNodeIDs []protocol.NodeID, _ error) {
	sets := view.ListWitnessSets()[:1]
	updatedNodeIDs = slices.Clone(sets[0].NodeIDs)
	request := newRequest(view)
	request.Counts = slices.Collect(maps.Values(state.counts))
	request.DecidedBallot = state.decidedBallot
	// Once the map records a loss, the members need not.
	isComplete := !state.mayLackTermStarts || view.GetWitnessGroup().GetHasLostTermStarts()
	pages := state.termStarts.ListPages(0)
	for index, page := range pages {
		request.TermStarts = page
		if (index == len(pages)-1) && isComplete {
			for _, nodeID := range updatedNodeIDs {
				request.CompletedNodeNames = append(request.CompletedNodeNames, view.Node(nodeID).Name)
			}
		}
		responses, err := runPoll[protocol.WitnessResponse](ctx, c, poll{
			view: view, kind: clustermap.MajorityQuorum, method: protocol.Method_MERGE_WITNESS_STATE, message: request,
			sets: sets, gracePeriod: transferGracePeriod,
		})
		if err != nil {
			return nil, err
		}
		isSilent := func(nodeID protocol.NodeID) bool { return responses[nodeID] == nil }
		updatedNodeIDs = slices.DeleteFunc(updatedNodeIDs, isSilent)
	}
	return updatedNodeIDs, nil
}
