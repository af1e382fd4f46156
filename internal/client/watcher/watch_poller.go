package watcher

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// watchPoller keeps one long poll open at each metadata server, for all the shards that the server leads.
//
// Each shard is in exactly one of four states: in a long poll, in a search for its leader, in an element of results,
// or in idleShardIDs. So at most one response is ever based on a position. Only receiveResponses starts further
// requests, which bounds the memory of a watcher that is not read.
type watchPoller struct {
	client *Client
	ctx    context.Context
	cancel context.CancelFunc
	calls  sync.WaitGroup
	// runsOnly is WatchOptions.RunsOnly.
	runsOnly bool
	bucket   string
	// recheckSlots bounds the concurrent checks of pending manifests.
	recheckSlots *semaphore.Weighted
	// results has the responses of one long poll in their order. It has room for one element per shard.
	results chan watchResult
	// routesChanged is signalled after a change of the map or the announcement of a leader.
	routesChanged <-chan struct{}
	unsubscribe   func()

	// The remaining fields belong to the caller of receiveResponses.
	cursor *watchCursor
	// polls and idleShardIDs are keyed by the address of the shards' leader.
	polls        map[string]*longPoll
	idleShardIDs map[string][]protocol.ShardID
}

// watchResult has either response or err. poll is nil for a result of a search, whose error is final.
type watchResult struct {
	address  string
	poll     *longPoll
	response *protocol.WatchObjectsResponse
	err      error
	// isPartial means that the shards stay in poll.
	isPartial bool
	// pending has the undecided candidates that were removed from the events of response.
	pending []pendingManifest
	// decided is set instead of address if response has only the outcome of that pending manifest.
	decided *pendingManifest
}

func startWatchPoller(client *Client, cursor *watchCursor, runsOnly bool) *watchPoller {
	p := &watchPoller{
		client: client, cursor: cursor, results: make(chan watchResult, len(cursor.Shards)),
		runsOnly: runsOnly, bucket: cursor.Bucket, recheckSlots: semaphore.NewWeighted(manifestCheckConcurrency),
		polls: map[string]*longPoll{}, idleShardIDs: map[string][]protocol.ShardID{},
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.routesChanged, p.unsubscribe = client.objects.GetRouter().SubscribeToRoutes()
	p.startLeaderSearch(objectio.ListShardIDs(uint32(len(cursor.Shards))))
	if runsOnly {
		for _, position := range cursor.Shards {
			for _, candidate := range position.PendingManifests {
				p.startRechecks(candidate, false)
			}
		}
	}
	return p
}

func (p *watchPoller) close() {
	p.cancel()
	p.unsubscribe()
	p.calls.Wait()
}

// receiveResponses waits for a result or a change of the routes, and passes the events of all results that have
// arrived to consume. It advances the cursor past the events that consume accepts. An error is final.
func (p *watchPoller) receiveResponses(ctx context.Context, consume func([]*protocol.WatchEvent) error) error {
	err := p.checkCursor()
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return nil
	case <-p.routesChanged:
		for address, poll := range p.polls {
			if p.hasOtherLeader(address, poll.shardIDs) {
				poll.cancel()
			}
		}
		return nil
	case result := <-p.results:
		err := p.handleResult(result, consume)
		for count := len(p.results); (count > 0) && (err == nil); count-- {
			err = p.handleResult(<-p.results, consume)
		}
		if err != nil {
			// The map explains a failure better than a server's refusal does.
			return cmp.Or(p.checkCursor(), err)
		}
		p.startLongPolls()
		return nil
	}
}

// checkCursor returns an error if the watch cannot continue according to the cached map.
func (p *watchPoller) checkCursor() error {
	if p.client.objects.IsClosed() {
		return objectio.ErrClosed
	}
	current, err := getWatchHistory(p.client.objects.GetRouter().View(), p.cursor.Bucket)
	if err != nil {
		return err
	}
	return p.cursor.checkCurrent(current)
}

func (p *watchPoller) handleResult(result watchResult, consume func([]*protocol.WatchEvent) error) error {
	address := result.address
	if (result.poll != nil) && !result.isPartial {
		delete(p.polls, address)
	}
	switch {
	case result.decided != nil:
		return p.handleDecision(result, consume)
	case result.err == nil:
		return p.handleResponse(result, consume)
	case result.poll == nil:
		return result.err
	case result.poll.isSuperseded:
		p.idleShardIDs[address] = append(p.idleShardIDs[address], result.poll.shardIDs...)
	default:
		// The search repeats the request, and so decides whether the error is final.
		p.startLeaderSearch(result.poll.shardIDs)
	}
	return nil
}

func (p *watchPoller) handleResponse(result watchResult, consume func([]*protocol.WatchEvent) error) error {
	response := result.response
	err := consume(response.Events)
	if err != nil {
		return err
	}
	p.updatePending(result)
	p.cursor.setPositions(response.Positions)
	if result.isPartial {
		return nil
	}
	shardIDs := slices.Grow(p.idleShardIDs[result.address], len(response.Positions))
	for _, position := range response.Positions {
		shardIDs = append(shardIDs, position.ShardId)
	}
	if len(shardIDs) > 0 {
		p.idleShardIDs[result.address] = shardIDs
	}
	// A search follows its own redirects.
	if (result.poll != nil) && (len(response.Redirects) > 0) {
		var redirectedIDs []protocol.ShardID
		for _, redirect := range response.Redirects {
			redirectedIDs = append(redirectedIDs, redirect.ShardId)
		}
		p.startLeaderSearch(redirectedIDs)
	}
	return nil
}

// startLongPolls sends the idle shards to their leaders. Those of a server that has a poll wait for its cancellation.
func (p *watchPoller) startLongPolls() {
	for address, shardIDs := range p.idleShardIDs {
		poll := p.polls[address]
		if poll != nil {
			poll.isSuperseded = true
			poll.cancel()
			continue
		}
		delete(p.idleShardIDs, address)
		slices.Sort(shardIDs)
		if p.hasOtherLeader(address, shardIDs) {
			p.startLeaderSearch(shardIDs)
		} else {
			p.startLongPoll(address, shardIDs)
		}
	}
}

// hasOtherLeader reports whether the cached leader of any of the shards is not at address.
func (p *watchPoller) hasOtherLeader(address string, shardIDs []protocol.ShardID) bool {
	return slices.ContainsFunc(shardIDs, func(shardID protocol.ShardID) bool {
		leaderAddress := p.client.objects.GetRouter().GetLeaderAddress(shardID)
		return (leaderAddress != address) && (leaderAddress != "")
	})
}

// startLeaderSearch sends requests that do not wait, until each shard's leader has answered one.
// It passes each answer on at once, so that a shard without a leader delays no other.
func (p *watchPoller) startLeaderSearch(shardIDs []protocol.ShardID) {
	cursor := p.cursor.clone()
	callServer := func(ctx context.Context, address string, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
		response, err := p.client.callWatch(ctx, address, p.newRequest(cursor, shardIDs))
		if err != nil {
			return nil, err
		}
		if len(response.Positions) > 0 {
			p.sendResult(watchResult{address: address, response: response})
		}
		return response.Redirects, nil
	}
	p.calls.Go(func() {
		warningTimer := time.AfterFunc(p.client.objects.GetTimeout(), func() {
			p.client.objects.GetLogger().Warn("the watch cannot reach the leader of every shard, and keeps trying",
				"bucket", cursor.Bucket, "prefix", cursor.Prefix)
		})
		defer warningTimer.Stop()
		err := p.client.objects.GetRouter().CallShards(p.ctx, shardIDs, callServer)
		if protocol.GetCode(err) == protocol.Code_PRECONDITION_FAILED {
			p.sendResult(watchResult{err: fmt.Errorf("%w: %w", ErrInvalidCursor, err)})
		} else if err != nil {
			p.sendResult(watchResult{err: objectio.ConvertError(p.ctx, err, objectio.ErrUnavailable)})
		}
	})
}

func (p *watchPoller) newRequest(cursor *watchCursor, shardIDs []protocol.ShardID) *protocol.WatchObjectsRequest {
	request := cursor.newRequest(shardIDs)
	if p.runsOnly {
		request.ContentType = runs.ManifestContentType
		// The manifest of a run without a prefix has no slash.
		request.Suffix = runs.ManifestName
	}
	return request
}

// sendResult applies runsOnly to a result, and queues it.
func (p *watchPoller) sendResult(result watchResult) {
	if p.runsOnly && (result.err == nil) {
		var err error
		result.response.Events, result.pending, err = p.client.selectRunEvents(p.ctx, p.bucket, result.response.Events)
		if err != nil {
			result = watchResult{err: err}
		}
	}
	p.queueResult(result)
}

// queueResult blocks while results is full, until the watcher is read or closed.
func (p *watchPoller) queueResult(result watchResult) {
	select {
	case p.results <- result:
	case <-p.ctx.Done():
	}
}

// callWatch sends a request that does not wait for a commit. It waits in the server's scan queue for as long as that
// reports progress, since a repeated request would start at the end of the queue.
func (c *Client) callWatch(
	ctx context.Context, address string, request *protocol.WatchObjectsRequest,
) (*protocol.WatchObjectsResponse, error) {
	timeout := c.objects.GetTimeout()
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	silenceTimer := time.AfterFunc(timeout, cancel)
	defer silenceTimer.Stop()
	response := &protocol.WatchObjectsResponse{}
	c.objects.GetRouter().SetBucketNameHash(request)
	_, err := c.objects.GetRouter().Pool().Call(callCtx, address, rpc.Request{
		Method: protocol.Method_WATCH_OBJECTS, Message: request, Response: response,
		IsCancellable: true, OnProgress: func() { silenceTimer.Reset(timeout) },
	})
	if (err != nil) && (callCtx.Err() != nil) && (ctx.Err() == nil) {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "%s reported no progress for %s", address, timeout)
	}
	return response, err
}
