package witness

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// transferGracePeriod lets the members outside the fastest quorum take part in a transfer.
const transferGracePeriod = 250 * time.Millisecond

// Transfer is the result of TransferState.
type Transfer struct {
	// UpdatedNodeIDs are the members that have saved the state.
	UpdatedNodeIDs []protocol.NodeID
}

// TransferState seals a majority of view's group against callers with an earlier one, reads their state, and merges it
// into a majority of the members that stay. The outgoing members are then dispensable. For a group that is not joint,
// it restores what an emptied member or an old copy lacks. Calls may be repeated, and may overlap.
func (c *Client) TransferState(ctx context.Context, view *clustermap.View) (Transfer, error) {
	request := &protocol.WitnessRequest{MapEpoch: view.Epoch()}
	responses, err := runPoll[protocol.WitnessResponse](ctx, c, poll{
		view: view, kind: clustermap.MajorityQuorum, method: protocol.Method_READ_WITNESS_STATE, message: request,
		gracePeriod: transferGracePeriod,
	})
	if err != nil {
		return Transfer{}, fmt.Errorf("read the state: %w", err)
	}
	counts := map[uint64]*protocol.StoreCount{}
	for _, response := range responses {
		for _, state := range response.Counts {
			counts[state.StoreId] = mergeStoreCounts(counts[state.StoreId], state)
		}
	}
	request.Counts = slices.Collect(maps.Values(counts))
	responses, err = runPoll[protocol.WitnessResponse](ctx, c, poll{
		view: view, kind: clustermap.MajorityQuorum, method: protocol.Method_MERGE_WITNESS_STATE, message: request,
		sets: view.ListWitnessSets()[:1], gracePeriod: transferGracePeriod,
	})
	if err != nil {
		return Transfer{}, fmt.Errorf("save the state: %w", err)
	}
	return Transfer{UpdatedNodeIDs: slices.Sorted(maps.Keys(responses))}, nil
}
