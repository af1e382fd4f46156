package routing

import (
	"cmp"
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/tracing"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// lazyRefreshInterval spaces the refreshes that other processes' requests can cause.
	lazyRefreshInterval = 100 * time.Millisecond
	refreshTimeout      = 2 * time.Second
)

var errGenerationUnconfirmed = protocol.Errorf(protocol.Code_UNAVAILABLE,
	"the control leader reaches too few servers to know that no recovery has replaced it; "+
		"or its cluster has no bucket, and the nodes of an earlier one still call it, so 'cpstore recover' is needed; "+
		"after a deliberate reinstallation, stop those on the hosts that 'cpstore status' names")

// refreshRound is one GET_MAP call, shared by everyone who asked before it was sent.
type refreshRound struct {
	done chan struct{}
	err  error
	// isUnconfirmed is ClusterMap.is_generation_unconfirmed.
	isUnconfirmed bool
}

func newRefreshRound() *refreshRound { return &refreshRound{done: make(chan struct{})} }

// Refresh returns a map that includes every change committed before the call. Concurrent calls share a request.
// It retries until ctx ends, and then fails with UNAVAILABLE.
// After a recovery, a replaced leader may answer it; see RefreshConfirmed.
func (r *Router) Refresh(ctx context.Context) (*clustermap.View, error) { return r.refresh(ctx, false) }

// RefreshConfirmed is Refresh, but accepts only a leader that has the generation lease.
func (r *Router) RefreshConfirmed(ctx context.Context) (*clustermap.View, error) {
	return r.refresh(ctx, true)
}

func (r *Router) refresh(ctx context.Context, requiresLease bool) (*clustermap.View, error) {
	span := tracing.StartSpan(ctx, "cluster_map")
	defer span.EndWait(nil)
	var lastError error
	for trigger := r.urgentRefresh; ; {
		isUnconfirmed, err := r.awaitRefresh(ctx, trigger)
		if (err == nil) && isUnconfirmed && requiresLease {
			err = errGenerationUnconfirmed
			trigger = r.lazyRefresh
		}
		if protocol.FindUnformedClusterError(err) != nil {
			trigger = r.lazyRefresh // ErrNoDisks ends a round without any backoff.
		}
		switch {
		case err == nil:
			return r.View(), nil
		case ctx.Err() != nil || r.ctx.Err() != nil:
			lastError = cmp.Or(r.GetUnformedClusterError(), lastError, r.getWatchError())
			return nil, newRetryStopError("refresh the cluster map", false, lastError, r.getStopCause(ctx))
		case !isRetryable(err):
			return nil, err
		}
		lastError = err
	}
}

// WaitForBucketChanges returns once each change of a bucket that entered the control group's log before the call is
// applied, or never can be. A later Refresh includes them.
func (r *Router) WaitForBucketChanges(ctx context.Context) error {
	query := r.newMapQuery(r.View())
	message := &protocol.GetMapRequest{KnownEpoch: query.knownEpoch, Form: query.form, FollowsBucketChanges: true}
	return r.CallGroup(ctx, protocol.ControlGroupID, rpc.Request{Method: protocol.Method_GET_MAP, Message: message})
}

// PromptRefresh schedules a rate-limited refresh and returns at once.
func (r *Router) PromptRefresh() {
	r.start()
	async.Notify(r.lazyRefresh)
}

// awaitRefresh waits for a round that is sent after the call.
func (r *Router) awaitRefresh(ctx context.Context, trigger chan<- struct{}) (isUnconfirmed bool, _ error) {
	r.start()
	r.mutex.Lock()
	round := r.nextRound
	async.Notify(trigger)
	r.mutex.Unlock()
	select {
	case <-round.done:
		return round.isUnconfirmed, round.err
	case <-ctx.Done():
		return false, ctx.Err()
	case <-r.ctx.Done():
		return false, errRouterClosed
	}
}

func (r *Router) runRefreshes() {
	var startTime time.Time
	for r.ctx.Err() == nil {
		select {
		case <-r.urgentRefresh:
		case <-r.lazyRefresh:
			select {
			case <-time.After(time.Until(startTime.Add(lazyRefreshInterval))):
			case <-r.urgentRefresh:
			case <-r.ctx.Done():
			}
		case <-r.ctx.Done():
		}
		startTime = time.Now()
		round := r.takeRound()
		round.err = r.fetchMap(round)
		close(round.done)
	}
}

func (r *Router) takeRound() *refreshRound {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, trigger := range [...]chan struct{}{r.urgentRefresh, r.lazyRefresh} {
		select {
		case <-trigger:
		default:
		}
	}
	round := r.nextRound
	r.nextRound = newRefreshRound()
	return round
}

func (r *Router) fetchMap(round *refreshRound) error {
	ctx, cancel := context.WithTimeout(r.ctx, refreshTimeout)
	defer cancel()
	delta := new(protocol.ClusterMap)
	query := r.newMapQuery(r.view.Load())
	message := &protocol.GetMapRequest{KnownEpoch: query.knownEpoch, Form: query.form}
	err := r.CallGroup(
		ctx, protocol.ControlGroupID, rpc.Request{Method: protocol.Method_GET_MAP, Message: message, Response: delta},
	)
	if err != nil {
		return err
	}
	// The request may have started before the first map arrived, or reached a server that compares no genesis IDs.
	if r.view.Load().IsForeign(delta) {
		return protocol.Errorf(protocol.Code_UNAVAILABLE,
			"GET_MAP returned genesis ID %d, expected %d", delta.GenesisId, r.GetGenesisID())
	}
	round.isUnconfirmed = delta.IsGenerationUnconfirmed
	delta.IsGenerationUnconfirmed = false
	err = r.installReply(query, delta)
	if err != nil {
		return err
	}
	if r.view.Load() == nil {
		return protocol.Errorf(
			protocol.Code_INTERNAL, "GET_MAP returned epoch %d and base_epoch %d, expected a complete map", delta.Epoch,
			delta.BaseEpoch,
		)
	}
	return nil
}

// getStopCause returns why a call must stop retrying, or nil.
func (r *Router) getStopCause(ctx context.Context) error {
	err := ctx.Err()
	if err != nil {
		return err
	}
	if r.ctx.Err() != nil {
		return errRouterClosed
	}
	return nil
}
