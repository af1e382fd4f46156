package objectio

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// saturationCodes are the failures that load alone causes: a refusal, a moved leadership and a lost connection.
var saturationCodes = []protocol.Code{
	protocol.Code_OVERLOADED, protocol.Code_NOT_LEADER, protocol.Code_OUTCOME_UNKNOWN,
}

// sendFunction sends a request to one metadata server, and waits for its response.
type sendFunction func(method protocol.Method, request, response rpc.Message) error

// shardsQuery is a routing.ShardsCall whose requests wait in the server's scan queues.
type shardsQuery func(send sendFunction, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error)

func isRedirected(redirects []*protocol.Redirect, shardID protocol.ShardID) bool {
	return slices.ContainsFunc(redirects, func(redirect *protocol.Redirect) bool {
		return redirect.GetShardId() == shardID
	})
}

// queryShards is runQueuedStep as one admitted step, whose latency depends on the size of its result.
func (c *Client) queryShards(
	ctx context.Context, bucketID protocol.BucketID, shardIDs []protocol.ShardID, query shardsQuery,
) error {
	step, err := c.admitOperation(ctx, listings, noResource)
	if err != nil {
		return err
	}
	err = c.runQueuedStep(ctx, bucketID, shardIDs, query)
	endBatchStep(step, err)
	return err
}

// queryQueuedShard is queryShards for a request that names one shard, and gets NOT_LEADER instead of a redirect.
func (c *Client) queryQueuedShard(
	ctx context.Context, bucketID protocol.BucketID, shardID protocol.ShardID,
	method protocol.Method, request, response rpc.Message,
) error {
	return c.queryShards(ctx, bucketID, []protocol.ShardID{shardID},
		func(send sendFunction, _ []protocol.ShardID) ([]*protocol.Redirect, error) {
			return convertNotLeader(shardID, send(method, request, response))
		})
}

// convertNotLeader returns the NOT_LEADER of a request for one shard as a redirect, and any other err unchanged.
func convertNotLeader(shardID protocol.ShardID, err error) ([]*protocol.Redirect, error) {
	refusal, _ := errors.AsType[*protocol.Error](err)
	if refusal.GetCode() != protocol.Code_NOT_LEADER {
		return nil, err
	}
	return []*protocol.Redirect{{ShardId: shardID, LeaderNodeId: refusal.LeaderNodeId}}, nil
}

// queuedStep is the state of one Client.runQueuedStep.
type queuedStep struct {
	client   *Client
	bucketID protocol.BucketID
	query    shardsQuery
	// timeout is nil if the step has a deadline.
	timeout *progressTimeout
	// hasReportsByAddress holds an *atomic.Bool for each server's latest request, which is set at a progress report.
	hasReportsByAddress sync.Map
	slowCalls           rpc.SlowCallBudget
}

// runQueuedStep runs query at the leaders of shardIDs, until each shard is answered or the bucket is deleted.
// Unless ctx has a deadline, it times out after Config.Timeout without progress.
func (c *Client) runQueuedStep(
	ctx context.Context, bucketID protocol.BucketID, shardIDs []protocol.ShardID, query shardsQuery,
) error {
	s := &queuedStep{client: c, bucketID: bucketID, query: query}
	return c.runProgressStep(ctx, ErrUnavailable, func(ctx context.Context, timeout *progressTimeout) error {
		s.timeout = timeout
		return c.router.CallQueuedShards(ctx, shardIDs, s.callServer, s.isQueued)
	})
}

// recordAnswer notes that a part of the step is complete.
func (s *queuedStep) recordAnswer() {
	s.timeout.recordAnswer()
	s.slowCalls.Refill()
}

func (s *queuedStep) isQueued(address string) bool {
	hasReports, isCalled := s.hasReportsByAddress.Load(address)
	return isCalled && hasReports.(*atomic.Bool).Load()
}

// callServer is a routing.ShardsCall.
func (s *queuedStep) callServer(
	ctx context.Context, address string, shardIDs []protocol.ShardID,
) ([]*protocol.Redirect, error) {
	if s.client.router.View().IsBucketDeleted(s.bucketID) {
		return nil, protocol.Errorf(protocol.Code_BUCKET_NOT_FOUND, "it was deleted")
	}
	send := func(method protocol.Method, request, response rpc.Message) error {
		return s.sendRequest(ctx, address, rpc.Request{Method: method, Message: request, Response: response})
	}
	redirects, err := s.query(send, shardIDs)
	if (err == nil) && (len(redirects) < len(shardIDs)) {
		s.recordAnswer()
	}
	return redirects, err
}

func (s *queuedStep) sendRequest(ctx context.Context, address string, request rpc.Request) error {
	hasReports := new(atomic.Bool)
	s.hasReportsByAddress.Store(address, hasReports)
	request.IsCancellable = true
	request.SlowCalls = &s.slowCalls
	request.OnProgress = func() {
		hasReports.Store(true)
		s.timeout.restartTimer()
		s.client.limiter.RecordProgress(ctx)
	}
	s.client.router.SetBucketNameHash(request.Message)
	_, err := s.client.router.Pool().Call(ctx, address, request)
	listing, _ := request.Response.(*protocol.ListObjectsResponse)
	switch {
	case err == nil:
		// A query may fetch many pages.
		if len(listing.GetEntries()) > 0 {
			s.recordAnswer()
		}
	case errors.Is(err, context.Canceled) && s.timeout.hasExpired():
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "%s reported no progress for %s", address, s.client.timeout)
	case hasReports.Load() && !slices.Contains(saturationCodes, protocol.GetCode(err)):
		s.timeout.recordFailure()
	}
	return err
}
