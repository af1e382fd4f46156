package routing

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/tracing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// CallLookup is CallGroup for a lookup. It follows the route of the shard's previous reply, by which a busy leader
// spreads its lookups over other metadata servers. It modifies lookup. The callbacks may be nil; see rpc.Request.
func (r *Router) CallLookup(
	ctx context.Context, shardID protocol.ShardID, lookup *protocol.LookupRequest, onProvisional func(message []byte),
	onProgress func(),
) (*protocol.LookupResponse, error) {
	cache, err := r.getLeaderCache(ctx, shardID)
	if err != nil {
		return nil, err
	}
	lookup.ForcesProvisional = ctx.Value(randomPathKey{}) != nil && rand.IntN(2) == 0
	lookup.AcceptsProvisional = onProvisional != nil
	lookup.IsRunCheck = protocol.IsRunCheck(ctx)
	r.SetBucketNameHash(lookup)
	response := &protocol.LookupResponse{}
	request := rpc.Request{
		Method: protocol.Method_LOOKUP, Message: lookup, Response: response, OnProvisional: onProvisional,
		OnProgress: onProgress,
	}
	if lookup.WaitMs > 0 {
		// Thousands of waiters would otherwise each ping the leader several times a second.
		request.IsBackground = true
		return response, r.CallGroup(ctx, shardID, request)
	}
	request.CallLog = tracing.NewCallLog(ctx)
	span := tracing.StartSpan(ctx, "lookup")
	defer span.EndWait(request.CallLog)
	isAnswered := false
	if r.prefersClaim(ctx, cache, lookup) {
		isAnswered, err = r.callWithClaim(ctx, cache, request, lookup)
	}
	if !isAnswered {
		response.Reset()
		isAnswered, err = r.callOnRoute(ctx, cache, request, lookup)
	}
	if !isAnswered {
		lookup.LeaderNodeId = 0
		err = r.CallGroup(ctx, shardID, request)
	}
	// Under overload, clients that dropped their routes would all converge on the leader.
	if ctx.Err() != nil || protocol.GetCode(err) == protocol.Code_OVERLOADED {
		return response, err
	}
	route, suggestsClaims := response.Route, response.SuggestsClaims
	refusal, isRefusal := errors.AsType[*protocol.Error](err)
	if isRefusal {
		route, suggestsClaims = refusal.Route, refusal.SuggestsClaims
	}
	if suggestsClaims != r.areClaimsSuggested.Load() {
		r.areClaimsSuggested.Store(suggestsClaims)
	}
	if route != cache.lookupRoute.Load() {
		cache.lookupRoute.Store(route)
	}
	return response, err
}

// callOnRoute sends request, whose message is lookup, to a server of the shard's route. isAnswered is false if there
// is no route or that server fails. OVERLOADED is retried on the route, since the leader alone has even less capacity.
func (r *Router) callOnRoute(
	ctx context.Context, cache *leaderCache, request rpc.Request, lookup *protocol.LookupRequest,
) (isAnswered bool, err error) {
	for retryIndex := 0; ctx.Err() == nil; retryIndex++ {
		leaderChanged := cache.watch()
		route := r.getLookupRoute(ctx, cache)
		address := r.chooseRouteAddress(route)
		if address == "" {
			break
		}
		lookup.LeaderNodeId = route.LeaderNodeId
		err = r.tryOnce(ctx, address, request, leaderChanged)
		code := protocol.GetCode(err)
		if code == protocol.Code_OVERLOADED {
			_ = async.Sleep(ctx, async.ComputeBackoff(retryIndex, minOverloadBackoff, maxRetryInterval))
			continue
		}
		return !isRetryable(err) && code != protocol.Code_UNAUTHENTICATED, err
	}
	return false, nil
}

// chooseRouteAddress returns a random responsive server of route, which may be nil. It returns "" for the leader.
func (r *Router) chooseRouteAddress(route *protocol.LookupRoute) string {
	nodeIDs := route.GetNodeIds()
	for range nodeIDs {
		nodeID := nodeIDs[rand.IntN(len(nodeIDs))]
		if nodeID == route.LeaderNodeId {
			break
		}
		node := r.View().Node(nodeID)
		if node != nil && r.pool.IsResponsive(node.Address) {
			return node.Address
		}
	}
	return ""
}

// CallWhileResponsive makes one try of a read-only request. It fails with a retryable error as soon as ctx ends or
// the server is unresponsive.
func (r *Router) CallWhileResponsive(ctx context.Context, address string, request rpc.Request) error {
	return r.tryOnce(ctx, address, request, nil)
}

// CallUntilLeaderChange is CallWhileResponsive that also fails when the router learns of a new leader of the group.
func (r *Router) CallUntilLeaderChange(
	ctx context.Context, groupID protocol.GroupID, address string, request rpc.Request,
) error {
	cache, err := r.getLeaderCache(ctx, groupID)
	if err != nil {
		return err
	}
	return r.tryOnce(ctx, address, request, cache.watch())
}

// tryOnce is CallWhileResponsive that also fails when abandoned, which may be nil, is closed.
func (r *Router) tryOnce(ctx context.Context, address string, request rpc.Request, abandoned <-chan struct{}) error {
	if !r.pool.IsResponsive(address) {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "%s is unresponsive", address)
	}
	events := make(chan struct{}, 1)
	pending := r.pool.StartWithEvents(address, request, events)
	for !pending.IsDone() {
		select {
		case <-events:
			if !r.pool.IsResponsive(address) {
				pending.Cancel()
			}
		case <-abandoned:
			pending.Cancel()
		case <-ctx.Done():
			pending.Cancel()
		}
	}
	payload, err := pending.Result()
	payload.Release()
	return err
}

type randomPathKey struct{}

// WithRandomLookupPaths sends the lookups of a context through any metadata server, makes half of them provisional,
// and accepts a claim in a third. Fault tests use it, because their rates and delays select none of these paths.
func WithRandomLookupPaths(ctx context.Context) context.Context {
	return context.WithValue(ctx, randomPathKey{}, true)
}

func (r *Router) getLookupRoute(ctx context.Context, cache *leaderCache) *protocol.LookupRoute {
	if ctx.Value(randomPathKey{}) == nil {
		return cmp.Or(cache.lookupRoute.Load(), r.routeFirstLookup(cache))
	}
	route := &protocol.LookupRoute{}
	for _, node := range r.View().Nodes() {
		if node.Role != protocol.Role_ROLE_METADATA || node.State == protocol.State_STATE_REMOVED {
			continue
		}
		route.NodeIds = append(route.NodeIds, node.Id)
		if node.Address == cache.getAddress() {
			route.LeaderNodeId = node.Id
		}
	}
	// An outdated route may name any server as the leader.
	if rand.IntN(3) == 0 {
		route.LeaderNodeId = route.NodeIds[rand.IntN(len(route.NodeIds))]
	}
	return route
}
