package storage

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/stripe/stripeio"
)

const (
	// An active rebuild holds up to one stripe in memory.
	maxActiveRebuildCount = 8
	maxQueuedRebuildCount = 256
	// rebuildTimeout includes the wait for a slot and for repair_bytes_per_second.
	rebuildTimeout = time.Minute
	// minRebuildCostBytes is charged for a smaller fragment, whose cost is its messages, its sync and its log entry.
	minRebuildCostBytes = 128 << 10
	// yieldingRebuildCostBytes replaces it while clients compete for those processors and logs.
	yieldingRebuildCostBytes = 512 << 10
	// A server is busy if a rebuild would wait this long for repair_bytes_per_second, or this many are unfinished.
	busyRebuildDelay = 500 * time.Millisecond
	busyRebuildCount = 2 * maxActiveRebuildCount
)

// rebuilder serves REBUILD_FRAGMENTS. Its rate limit counts the bytes that it stages.
type rebuilder struct {
	router        *routing.Router
	transfer      *stripeio.Transfer
	queue         *admission.Queue
	limiter       *rate.Limiter
	hasClientLoad func() bool

	mutex sync.Mutex
	// unfinishedCount counts the admitted rebuilds. Guarded by mutex, which also orders the reservations in limiter.
	unfinishedCount int
}

func newRebuilder(router *routing.Router, hasClientLoad func() bool) *rebuilder {
	return &rebuilder{
		router: router, transfer: stripeio.New(router), limiter: newByteLimiter(), hasClientLoad: hasClientLoad,
		queue: &admission.Queue{
			Description: "rebuilds", MaxActiveCount: maxActiveRebuildCount,
			MaxQueuedCount: maxQueuedRebuildCount, MaxDelay: rebuildTimeout,
		},
	}
}

func (r *rebuilder) rebuildFragments(
	ctx context.Context, call *rpc.Call, request *protocol.RebuildFragmentsRequest,
) (rpc.Message, error) {
	err := request.Stripe.Validate()
	if err != nil {
		return nil, err
	}
	_, err = protocol.ParseAttemptID(request.AttemptId)
	if err != nil {
		return nil, err
	}
	count := len(request.FragmentIndexes)
	if count == 0 || count > len(request.Stripe.DiskIds) || count != len(request.DiskIds) {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"rebuild has %d fragment indexes and %d disks, expected equal counts from 1 to %d",
			count, len(request.DiskIds), len(request.Stripe.DiskIds))
	}
	ctx, cancel := context.WithTimeout(ctx, rebuildTimeout)
	defer cancel()
	view, err := r.router.WaitForView(ctx, 1)
	if err != nil {
		return nil, err
	}
	r.limiter.SetLimit(rate.Limit(view.Settings().RepairBytesPerSecond))
	delay, err := r.admitRebuild(request)
	if (err != nil) && request.MayDecline {
		return &protocol.RebuildFragmentsResponse{IsDeclined: true}, nil
	} else if err != nil {
		return nil, err
	}
	defer r.finishRebuild()
	err = async.Sleep(ctx, delay)
	if err != nil {
		return nil, protocol.Errorf(protocol.Code_OVERLOADED, "rebuild exceeds repair_rate: %v", err)
	}
	return nil, r.queue.RunRequest(ctx, call, func() error { return r.rebuild(ctx, request) })
}

// admitRebuild reserves the bytes of request in the rate limit, and returns the delay until they are available.
func (r *rebuilder) admitRebuild(request *protocol.RebuildFragmentsRequest) (delay time.Duration, _ error) {
	maxDelay := rebuildTimeout
	maxCount := maxActiveRebuildCount + maxQueuedRebuildCount
	if request.MayDecline {
		maxDelay = busyRebuildDelay
		maxCount = busyRebuildCount
	}
	costBytes := r.computeCostBytes(request)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// Only the first fragment counts, since several can exceed the burst of an idle server.
	delaySeconds := (float64(costBytes) - r.limiter.Tokens()) / float64(r.limiter.Limit())
	if (delaySeconds > maxDelay.Seconds()) || (r.unfinishedCount >= maxCount) {
		return 0, protocol.Errorf(protocol.Code_OVERLOADED,
			"%d rebuilds are unfinished and repair_rate delays the next by %.1f s; the limits are %d and %s",
			r.unfinishedCount, max(delaySeconds, 0), maxCount, maxDelay)
	}
	r.unfinishedCount++
	burstBytes := r.limiter.Burst()
	for remainingBytes := len(request.DiskIds) * costBytes; remainingBytes > 0; remainingBytes -= burstBytes {
		delay = r.limiter.ReserveN(time.Now(), min(remainingBytes, burstBytes)).Delay()
	}
	return delay, nil
}

// computeCostBytes returns the charge for each fragment of request. A rebuild yields to clients
// unless its stripe lacks several fragments or has none to spare.
func (r *rebuilder) computeCostBytes(request *protocol.RebuildFragmentsRequest) int {
	stripe := request.Stripe
	parityCount := len(stripe.DiskIds) - int(stripe.DataFragmentCount)
	isUrgent := (len(request.FragmentIndexes) > 1) || (parityCount == 1)
	if !isUrgent && r.hasClientLoad() {
		return max(stripe.FragmentSize(), yieldingRebuildCostBytes)
	}
	return max(stripe.FragmentSize(), minRebuildCostBytes)
}

func (r *rebuilder) finishRebuild() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unfinishedCount--
}

func (r *rebuilder) rebuild(ctx context.Context, request *protocol.RebuildFragmentsRequest) error {
	view := r.router.View()
	indexes := make([]int, len(request.DiskIds))
	addresses := make([]string, len(request.DiskIds))
	for i, diskID := range request.DiskIds {
		if view.Disk(diskID) == nil {
			return protocol.Errorf(
				protocol.Code_STALE_MAP, "disk %d is not in the map at epoch %d", diskID, view.Epoch(),
			)
		}
		indexes[i] = int(request.FragmentIndexes[i])
		addresses[i] = view.NodeByDisk(diskID).GetAddress()
	}
	fragments, err := r.transfer.ReadFragments(ctx, request.Stripe, indexes)
	if err != nil {
		return err
	}
	defer stripeio.ReleaseAll(fragments)
	var writes errgroup.Group
	for i, fragment := range fragments {
		writes.Go(func() error {
			staged := newReplacement(request.Stripe, request.AttemptId, indexes[i], fragment.Bytes)
			_, err := r.router.Pool().Call(ctx, addresses[i], rpc.Request{
				Method: protocol.Method_WRITE_FRAGMENT,
				Message: &protocol.WriteFragmentRequest{
					DiskId: request.DiskIds[i], FragmentId: staged.ID[:], IsBackground: true,
					ChecksumSeed: staged.ChecksumSeed, ChecksumTable: staged.ChecksumTable,
					ReservedRatio: request.ReservedRatio,
				},
				Payload: [][]byte{fragment.Bytes},
				IsBulk:  true,
			})
			return markRefusal(ctx, err, request.DiskIds[i])
		})
	}
	return writes.Wait()
}

// markRefusal names diskID in the error of a write to it, so that the shard chooses another target.
// It returns err unchanged if that is nil, or if the cause is load or the end of ctx.
func markRefusal(ctx context.Context, err error, diskID protocol.DiskID) error {
	if (err == nil) || (ctx.Err() != nil) || (protocol.GetCode(err) == protocol.Code_OVERLOADED) {
		return err
	}
	refusal := protocol.Errorf(protocol.GetCode(err), "write to disk %d: %v", diskID, err)
	refusal.RefusingDiskId = diskID
	return refusal
}
