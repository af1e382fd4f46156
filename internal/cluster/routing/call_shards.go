package routing

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// immediateRoundCount rounds of CallShards run without a pause: a failure, a redirect and the answer.
const immediateRoundCount = 3

// ShardsCall asks the server at address about shards, and returns those that it did not answer for.
// It must return once ctx ends, and must keep no part of the answer if it returns an error.
type ShardsCall = func(ctx context.Context, address string, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error)

// CallShards runs a read-only call concurrently for each leader of the given shards, and repeats it for
// redirected and failed shards until each is answered exactly once. No call is running when it returns.
// It fails with the first error that is not retryable, or with UNAVAILABLE when ctx ends.
//
// To stop retrying STALE_MAP for a deleted bucket, call returns BUCKET_NOT_FOUND instead.
func (r *Router) CallShards(ctx context.Context, shardIDs []protocol.ShardID, call ShardsCall) error {
	return r.CallQueuedShards(ctx, shardIDs, call, func(string) bool { return false })
}

// CallQueuedShards is CallShards for requests that may wait in a long queue. While isQueued holds for an address, it
// keeps the call there open although the server is unresponsive: a saturated server often is for a moment, and a
// repeated request would start at the end of its queue. The call then fails with its connection.
func (r *Router) CallQueuedShards(
	ctx context.Context, shardIDs []protocol.ShardID, call ShardsCall, isQueued func(address string) bool,
) error {
	caches := make(map[protocol.ShardID]*leaderCache, len(shardIDs))
	for _, shardID := range shardIDs {
		cache, err := r.getLeaderCache(ctx, shardID)
		if err != nil {
			return err
		}
		caches[shardID] = cache
	}
	shardsCall := multiShardCall{router: r, call: call, isQueued: isQueued, unanswered: caches}
	startTime := time.Now()
	for roundIndex := 0; len(caches) > 0; roundIndex++ {
		if roundIndex >= immediateRoundCount || protocol.GetCode(shardsCall.lastError) == protocol.Code_OVERLOADED {
			_ = async.WaitForSignal(ctx, r.ctx.Done(), computeRetryInterval(startTime))
		}
		cause := r.getStopCause(ctx)
		if cause != nil {
			return newRetryStopError(
				fmt.Sprintf("query of %d of %d shards", len(caches), len(shardIDs)), false, shardsCall.lastError, cause,
			)
		}
		err := shardsCall.runRound(ctx)
		if err != nil {
			return err
		}
	}
	return nil
}

type multiShardCall struct {
	router     *Router
	call       ShardsCall
	isQueued   func(address string) bool
	unanswered map[protocol.ShardID]*leaderCache
	// gracePeriod is how long a round waits for an unresponsive server. It grows, so that a slow server can finish.
	gracePeriod time.Duration
	lastError   error
}

// serverQuery is one round's call to one server.
type serverQuery struct {
	address     string
	shardIDs    []protocol.ShardID
	cancel      context.CancelFunc
	silenceTime time.Duration
	// isAbandoned means that the call was cancelled for its server's silence.
	isAbandoned bool
	redirects   []*protocol.Redirect
	err         error
}

func (c *multiShardCall) planQueries() map[string]*serverQuery {
	queries := map[string]*serverQuery{}
	for shardID, cache := range c.unanswered {
		address := c.router.getUsableLeader(cache)
		if address == "" {
			candidates := c.router.listCandidates(shardID)
			if len(candidates) == 0 {
				continue
			}
			address = cache.rotate(candidates)
		}
		if queries[address] == nil {
			queries[address] = &serverQuery{address: address}
		}
		queries[address].shardIDs = append(queries[address].shardIDs, shardID)
	}
	return queries
}

func (c *multiShardCall) runRound(ctx context.Context) (finalError error) {
	roundCtx, cancelRound := context.WithCancel(ctx)
	defer cancelRound()
	queries := c.planQueries()
	ended := make(chan *serverQuery, len(queries))
	for _, query := range queries {
		slices.Sort(query.shardIDs)
		queryCtx, cancel := context.WithCancel(roundCtx)
		query.cancel = cancel
		go func() {
			query.redirects, query.err = c.call(queryCtx, query.address, slices.Clone(query.shardIDs))
			ended <- query
		}()
	}
	ticker := time.NewTicker(retryInterval)
	defer ticker.Stop()
	for len(queries) > 0 {
		select {
		case query := <-ended:
			delete(queries, query.address)
			err := c.recordResult(query)
			if err != nil && roundCtx.Err() == nil {
				finalError = err
				cancelRound()
			}
		case <-ticker.C:
			c.abandonSilentQueries(queries)
		}
	}
	return finalError
}

func (c *multiShardCall) abandonSilentQueries(queries map[string]*serverQuery) {
	for _, query := range queries {
		if query.isAbandoned || c.router.pool.IsResponsive(query.address) || c.isQueued(query.address) {
			query.silenceTime = 0
		} else {
			query.silenceTime += retryInterval
			if query.silenceTime > c.gracePeriod {
				query.isAbandoned = true
				query.cancel()
				c.gracePeriod = 2*c.gracePeriod + retryInterval
			}
		}
	}
}

// recordResult returns the query's error if that ends the call.
func (c *multiShardCall) recordResult(query *serverQuery) error {
	if query.err != nil {
		c.lastError = query.err
		code := protocol.GetCode(query.err)
		if code == protocol.Code_STALE_MAP {
			c.router.PromptRefresh()
		}
		if !isRetryable(query.err) && !query.isAbandoned {
			return query.err
		}
		if code != protocol.Code_OVERLOADED {
			for _, shardID := range query.shardIDs {
				c.unanswered[shardID].forget(query.address)
			}
		}
		return nil
	}
	hints := make(map[protocol.ShardID]protocol.NodeID, len(query.redirects))
	for _, redirect := range query.redirects {
		hints[redirect.GetShardId()] = redirect.GetLeaderNodeId()
	}
	for _, shardID := range query.shardIDs {
		leaderNodeID, isRedirected := hints[shardID]
		if isRedirected {
			c.lastError = protocol.Errorf(protocol.Code_NOT_LEADER, "%s does not lead shard %d", query.address, shardID)
			c.router.recordRedirect(c.unanswered[shardID], query.address, leaderNodeID)
		} else {
			c.unanswered[shardID].setAddress(query.address)
			delete(c.unanswered, shardID)
		}
	}
	return nil
}
