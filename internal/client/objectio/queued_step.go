package objectio

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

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
	err = c.runQueuedStep(ctx, step, bucketID, shardIDs, query)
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
			return nil, send(method, request, response)
		})
}

// runQueuedStep runs query at the leaders of shardIDs, until each shard is answered or the bucket is deleted.
// Unless ctx has a deadline, it times out after Config.Timeout without progress. It does not end step.
func (c *Client) runQueuedStep(
	ctx context.Context, step admission.Step, bucketID protocol.BucketID, shardIDs []protocol.ShardID,
	query shardsQuery,
) error {
	var progress *progressTimeout
	_, hasDeadline := ctx.Deadline()
	// A server of v0.5.0 reports no progress, and needs the deadline to skip an abandoned request.
	if !hasDeadline && (c.GetSettings().GetEffectiveRevision() >= protocol.Revision5) {
		progress = newProgressTimeout(ctx, c.timeout)
		defer progress.stopTimer()
		ctx = progress
	}
	recordProgress := func([]byte) {
		progress.restartTimer()
		step.RecordProgress()
	}
	callServer := func(ctx context.Context, address string, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
		if c.router.View().IsBucketDeleted(bucketID) {
			return nil, protocol.Errorf(protocol.Code_BUCKET_NOT_FOUND, "it was deleted")
		}
		send := func(method protocol.Method, request, response rpc.Message) error {
			call := rpc.Request{Method: method, Message: request, Response: response, OnProvisional: recordProgress}
			_, err := c.router.Pool().Call(ctx, address, call)
			return progress.recordResult(address, response, len(shardIDs), err)
		}
		return query(send, shardIDs)
	}
	if progress == nil {
		return c.RunStep(ctx, ErrUnavailable, func(ctx context.Context) error {
			return c.router.CallShards(ctx, shardIDs, callServer)
		})
	}
	if c.isClosed.Load() {
		return ErrClosed
	}
	return ConvertError(ctx, c.router.CallShards(ctx, shardIDs, callServer), ErrUnavailable)
}

// progressTimeout is a context that ends with context.DeadlineExceeded after a period without progress. It has no
// deadline. The methods of nil, other than those of a context, have no effect.
type progressTimeout struct {
	context.Context
	cancel  context.CancelCauseFunc
	timeout time.Duration

	mutex sync.Mutex
	timer *time.Timer
	// failureTime is that of the first failed request since the latest answer, or zero.
	failureTime time.Time
}

func newProgressTimeout(parent context.Context, timeout time.Duration) *progressTimeout {
	p := &progressTimeout{timeout: timeout}
	p.Context, p.cancel = context.WithCancelCause(parent)
	p.timer = time.AfterFunc(timeout, func() { p.cancel(context.DeadlineExceeded) })
	return p
}

func (p *progressTimeout) Err() error {
	err := p.Context.Err()
	if (err != nil) && errors.Is(context.Cause(p.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}

func (p *progressTimeout) stopTimer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cancel(nil)
	p.timer.Stop()
}

func (p *progressTimeout) restartTimer() {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.Err() == nil {
		p.timer.Reset(p.timeout)
	}
}

// recordResult takes the end of a request for shardCount shards, and returns its error. A queue's progress does not
// prolong requests that keep failing once they have their turn: two failures a timeout apart end the context.
func (p *progressTimeout) recordResult(address string, response rpc.Message, shardCount int, err error) error {
	if p == nil {
		return err
	}
	if err == nil {
		redirector, mayRedirect := response.(interface{ GetRedirects() []*protocol.Redirect })
		if !mayRedirect || (len(redirector.GetRedirects()) < shardCount) {
			p.recordAnswer()
		}
		return nil
	}
	if errors.Is(err, context.Canceled) && errors.Is(p.Err(), context.DeadlineExceeded) {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "%s reported no progress for %s", address, p.timeout)
	}
	if protocol.GetCode(err) != protocol.Code_OVERLOADED {
		p.recordFailure()
	}
	return err
}

func (p *progressTimeout) recordAnswer() {
	p.restartTimer()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.failureTime = time.Time{}
}

func (p *progressTimeout) recordFailure() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failureTime.IsZero() {
		p.failureTime = time.Now()
	} else if time.Since(p.failureTime) >= p.timeout {
		p.cancel(context.DeadlineExceeded)
	}
}
