package witness

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// frameCountBits is the width of the lower part of a count. The upper part is the start number.
	frameCountBits = 40
	maxStartNumber = 1<<(64-frameCountBits) - 1
	// maxFenceRetryDelay separates callers that fence one store concurrently.
	maxFenceRetryDelay = pollTimeout / 50
)

var errNoGroup = protocol.Errorf(protocol.Code_UNAVAILABLE, "the cluster has no witness group")

// isFenced reports whether a member in the given state refuses count.
func isFenced(state *protocol.StoreCount, count uint64) bool {
	return count>>frameCountBits < state.GetFence()
}

// RecordCounts makes counts, which is by store ID, durable on a BasicQuorum, except for the stores that it returns.
// A store is refused only if FenceStore has reserved a later start number than that of its count. A refused count
// may still have been saved by some members. It returns as soon as a quorum has answered, and fails without a group.
func (c *Client) RecordCounts(ctx context.Context, counts map[uint64]uint64) (refusedStoreIDs []uint64, err error) {
	var updates []*protocol.StoreCount
	for storeID, count := range counts {
		updates = append(updates, &protocol.StoreCount{StoreId: storeID, Count: count})
	}
	previous, err := c.mergeCounts(ctx, clustermap.BasicQuorum, updates...)
	if err != nil {
		return nil, err
	}
	for index, update := range updates {
		if isFenced(previous[index], update.Count) {
			refusedStoreIDs = append(refusedStoreIDs, update.StoreId)
		}
	}
	slices.Sort(refusedStoreIDs)
	return refusedStoreIDs, nil
}

// FenceStore returns a start number of at least minStartNumber that no other call gets, and that is above those of all
// recorded counts and earlier calls. From then on, RecordCounts refuses the store's counts with a lower start number.
// recordedCount is at least every count that it has not refused. Without a group, FenceStore returns minStartNumber.
//
// The number is reserved on a quorum before any member gets it as a fence. So an interrupted call leaves no fence that
// would refuse the counts of the next one.
func (c *Client) FenceStore(
	ctx context.Context, storeID, minStartNumber uint64,
) (startNumber, recordedCount uint64, err error) {
	if !c.router.View().HasWitnessGroup() {
		return minStartNumber, 0, nil
	}
	for retryIndex := 0; ; retryIndex++ {
		startNumber, recordedCount, err = c.tryFence(ctx, storeID, minStartNumber)
		if !errors.Is(err, errStartNumberTaken) {
			return startNumber, recordedCount, err
		}
		// The next poll fails if ctx has ended.
		_ = async.Sleep(ctx, async.ComputeBackoff(retryIndex, maxFenceRetryDelay/16, maxFenceRetryDelay))
	}
}

var errStartNumberTaken = errors.New("another caller has taken the start number")

func (c *Client) tryFence(
	ctx context.Context, storeID, minStartNumber uint64,
) (startNumber, recordedCount uint64, err error) {
	// The first round changes nothing, so calls without a quorum use up no numbers.
	previous, err := c.mergeCounts(ctx, clustermap.MajorityQuorum, &protocol.StoreCount{StoreId: storeID})
	if err != nil {
		return 0, 0, err
	}
	startNumber = max(minStartNumber, max(previous[0].ReservedStartNumber, getUsedStartNumber(previous[0]))+1)
	if startNumber > maxStartNumber {
		return 0, 0, fmt.Errorf("store %016x needs start number %d, the limit is %d",
			storeID, startNumber, maxStartNumber)
	}
	update := &protocol.StoreCount{StoreId: storeID, ReservedStartNumber: startNumber}
	previous, err = c.mergeCounts(ctx, clustermap.MajorityQuorum, update)
	if err != nil {
		return 0, 0, err
	}
	if previous[0].ReservedStartNumber >= startNumber {
		return 0, 0, errStartNumberTaken
	}
	update.Fence = startNumber
	previous, err = c.mergeCounts(ctx, clustermap.MajorityQuorum, update)
	if err != nil {
		return 0, 0, err
	}
	if getUsedStartNumber(previous[0]) >= startNumber {
		return 0, 0, errStartNumberTaken
	}
	return startNumber, previous[0].Count, nil
}

func getUsedStartNumber(state *protocol.StoreCount) uint64 {
	return max(state.Fence, state.Count>>frameCountBits)
}

// mergeCounts sends updates to a quorum. For each, it returns the merge of those members' previous states.
func (c *Client) mergeCounts(
	ctx context.Context, kind clustermap.QuorumKind, updates ...*protocol.StoreCount,
) ([]*protocol.StoreCount, error) {
	var responses map[protocol.NodeID]*protocol.WitnessResponse
	err := c.retryOnGroupChange(func(view *clustermap.View) (err error) {
		if !view.HasWitnessGroup() {
			return errNoGroup
		}
		request := newRequest(view)
		request.Counts = updates
		responses, err = runPoll[protocol.WitnessResponse](ctx, c, poll{
			view: view, kind: kind, method: protocol.Method_MERGE_COUNTS, message: request,
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	previous := make([]*protocol.StoreCount, len(updates))
	for _, response := range responses {
		if len(response.Counts) != len(updates) {
			return nil, fmt.Errorf("witness %q returned %d counts, expected %d",
				response.NodeName, len(response.Counts), len(updates))
		}
		for index, state := range response.Counts {
			previous[index] = mergeStoreCounts(previous[index], state)
		}
	}
	return previous, nil
}

// mergeStoreCounts returns a new message with the higher value of each field. saved may be nil.
func mergeStoreCounts(saved, added *protocol.StoreCount) *protocol.StoreCount {
	return &protocol.StoreCount{
		StoreId: added.StoreId, Count: max(saved.GetCount(), added.Count), Fence: max(saved.GetFence(), added.Fence),
		ReservedStartNumber: max(saved.GetReservedStartNumber(), added.ReservedStartNumber),
	}
}
