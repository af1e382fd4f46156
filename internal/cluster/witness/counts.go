package witness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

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

// ErrCountUnknown means that the members which have answered may all lack the latest count of a store.
var ErrCountUnknown = errors.New("too many witnesses have lost their state to show that this server's " +
	"data_directory is no old copy; start the other metadata servers, or see 'If the quorum is lost' in " +
	"docs/internals/witnesses.md")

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
	previous, _, err := c.mergeCounts(ctx, poll{kind: clustermap.BasicQuorum}, updates...)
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
// Unless acceptsEmptiedMembers is set, it fails with ErrCountUnknown if the store has had a start number, and emptied
// members may hide its count.
//
// The number is reserved on a quorum before any member gets it as a fence. So an interrupted call leaves no fence that
// would refuse the counts of the next one.
func (c *Client) FenceStore(
	ctx context.Context, storeID, minStartNumber uint64, acceptsEmptiedMembers bool,
) (startNumber, recordedCount uint64, err error) {
	if !c.router.View().HasWitnessGroup() {
		return minStartNumber, 0, nil
	}
	// No count is recorded before a store's first start number.
	requiresCount := (minStartNumber > 1) && !acceptsEmptiedMembers && !c.AcceptsEmptiedMembers
	attempt := fenceAttempt{minStartNumber: minStartNumber, requiresCount: requiresCount}
	for retryIndex := 0; ; retryIndex++ {
		startNumber, recordedCount, err = c.tryFence(ctx, storeID, attempt)
		if errors.Is(err, ErrCountUnknown) && (attempt.gracePeriod == 0) {
			// The members outside the fastest quorum may be complete.
			attempt.gracePeriod = transferGracePeriod
			continue
		}
		if !errors.Is(err, errStartNumberTaken) {
			return startNumber, recordedCount, err
		}
		// The next poll fails if ctx has ended.
		_ = async.Sleep(ctx, async.ComputeBackoff(retryIndex, maxFenceRetryDelay/16, maxFenceRetryDelay))
	}
}

var errStartNumberTaken = errors.New("another caller has taken the start number")

// fenceAttempt holds the parameters that the rounds of one attempt share.
type fenceAttempt struct {
	minStartNumber uint64
	requiresCount  bool
	gracePeriod    time.Duration
}

func (c *Client) tryFence(
	ctx context.Context, storeID uint64, attempt fenceAttempt,
) (startNumber, recordedCount uint64, err error) {
	// The first round changes nothing, so calls without a quorum use up no numbers.
	previous, err := c.runFenceRound(ctx, &protocol.StoreCount{StoreId: storeID}, attempt)
	if err != nil {
		return 0, 0, err
	}
	startNumber = max(attempt.minStartNumber, max(previous[0].ReservedStartNumber, getUsedStartNumber(previous[0]))+1)
	if startNumber > maxStartNumber {
		return 0, 0, fmt.Errorf("store %016x needs start number %d, the limit is %d",
			storeID, startNumber, maxStartNumber)
	}
	update := &protocol.StoreCount{StoreId: storeID, ReservedStartNumber: startNumber}
	previous, err = c.runFenceRound(ctx, update, attempt)
	if err != nil {
		return 0, 0, err
	}
	if previous[0].ReservedStartNumber >= startNumber {
		return 0, 0, errStartNumberTaken
	}
	update.Fence = startNumber
	previous, err = c.runFenceRound(ctx, update, attempt)
	if err != nil {
		return 0, 0, err
	}
	if getUsedStartNumber(previous[0]) >= startNumber {
		return 0, 0, errStartNumberTaken
	}
	return startNumber, previous[0].Count, nil
}

// runFenceRound is mergeCounts for one round of FenceStore.
func (c *Client) runFenceRound(
	ctx context.Context, update *protocol.StoreCount, attempt fenceAttempt,
) ([]*protocol.StoreCount, error) {
	round := poll{kind: clustermap.MajorityQuorum, gracePeriod: attempt.gracePeriod}
	previous, mayHideCount, err := c.mergeCounts(ctx, round, update)
	if (err != nil) || !attempt.requiresCount {
		return previous, err
	}
	// A transfer completes the members once the map records their loss, which lasts until every replica has caught up.
	isForgotten := c.router.View().GetWitnessGroup().GetHasLostTermStarts() &&
		(getUsedStartNumber(previous[0]) < attempt.minStartNumber-1)
	if mayHideCount || isForgotten {
		return nil, ErrCountUnknown
	}
	return previous, nil
}

func getUsedStartNumber(state *protocol.StoreCount) uint64 {
	return max(state.Fence, state.Count>>frameCountBits)
}

// mergeCounts sends updates to a quorum. For each, it returns the merge of those members' previous states.
// p supplies the kind and the grace period. mayHideCount means that the silent and the emptied members are a quorum.
func (c *Client) mergeCounts(
	ctx context.Context, p poll, updates ...*protocol.StoreCount,
) (previous []*protocol.StoreCount, mayHideCount bool, err error) {
	var responses map[protocol.NodeID]*protocol.WitnessResponse
	p.usesTunnels = true
	err = c.retryOnGroupChange(func(view *clustermap.View) (err error) {
		if !view.HasWitnessGroup() {
			return errNoGroup
		}
		request := newRequest(view)
		request.Counts = updates
		p.view, p.method, p.message = view, protocol.Method_MERGE_COUNTS, request
		responses, err = runPoll[protocol.WitnessResponse](ctx, c, p)
		return err
	})
	if err != nil {
		return nil, false, err
	}
	mayHideCount = p.view.GetOldestWitnessSet().IsQuorum(clustermap.BasicQuorum, func(nodeID protocol.NodeID) bool {
		return (responses[nodeID] == nil) || responses[nodeID].MayLackCounts
	})
	previous = make([]*protocol.StoreCount, len(updates))
	for _, response := range responses {
		if len(response.Counts) != len(updates) {
			return nil, false, fmt.Errorf("witness %q returned %d counts, expected %d",
				response.NodeName, len(response.Counts), len(updates))
		}
		for index, state := range response.Counts {
			previous[index] = mergeStoreCounts(previous[index], state)
		}
	}
	return previous, mayHideCount, nil
}

// mergeStoreCounts returns a new message with the higher value of each field. saved may be nil.
func mergeStoreCounts(saved, added *protocol.StoreCount) *protocol.StoreCount {
	return &protocol.StoreCount{
		StoreId: added.StoreId, Count: max(saved.GetCount(), added.Count), Fence: max(saved.GetFence(), added.Fence),
		ReservedStartNumber: max(saved.GetReservedStartNumber(), added.ReservedStartNumber),
	}
}
