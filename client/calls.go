package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/tracing"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/readsession"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// incarnation identifies a bucket from its creation to its deletion. The zero value matches none.
type incarnation struct {
	bucketID protocol.BucketID
	// deletionEpoch is that of the previous bucket with this ID, or 0.
	deletionEpoch uint64
}

func newIncarnation(bucket *protocol.Bucket) incarnation {
	return incarnation{bucketID: bucket.GetId(), deletionEpoch: bucket.GetLastDeletionEpoch()}
}

// target is a key in one incarnation of a bucket.
type target struct {
	bucket, key string
	incarnation
}

func (t target) wrapError(operation string, err error) error {
	return wrapError(operation, t.bucket, t.key, err)
}

func (c *Client) newAttemptID(t target) protocol.AttemptID {
	return protocol.NewAttemptID(t.bucketID, protocol.HashKey(t.bucketID, t.key), c.wallClock())
}

// refreshView returns a map that reflects every change made before the call.
func (c *Client) refreshView(ctx context.Context) (*clustermap.View, error) {
	if c.isClosed.Load() {
		return nil, ErrClosed
	}
	ctx, cancel := c.limitStep(ctx)
	defer cancel()
	view, err := c.router.RefreshConfirmed(ctx)
	return view, convertError(ctx, err, ErrUnavailable)
}

// waitForView returns the cached map, which does not need the control group.
func (c *Client) waitForView(ctx context.Context) (*clustermap.View, error) {
	if c.isClosed.Load() {
		return nil, ErrClosed
	}
	view := c.router.View()
	if view != nil {
		return view, nil
	}
	ctx, cancel := c.limitStep(ctx)
	defer cancel()
	view, err := c.router.WaitForView(ctx, 1)
	return view, convertError(ctx, err, ErrUnavailable)
}

// resolveBucket returns a name's incarnation. It refreshes the map if that has none, or has stale.
func (c *Client) resolveBucket(ctx context.Context, name string, stale incarnation) (incarnation, error) {
	view, err := c.waitForView(ctx)
	if err != nil {
		return incarnation{}, err
	}
	bucket := view.BucketByName(name)
	if (bucket != nil) && (newIncarnation(bucket) != stale) {
		return newIncarnation(bucket), nil
	}
	view, err = c.refreshView(ctx)
	if err != nil {
		return incarnation{}, err
	}
	bucket, err = findBucket(view, name)
	return newIncarnation(bucket), err
}

func findBucket(view *clustermap.View, name string) (*protocol.Bucket, error) {
	bucket := view.BucketByName(name)
	if bucket != nil {
		return bucket, nil
	}
	return nil, fmt.Errorf("%w: it does not exist, or the access key has no grant on it", ErrBucketNotFound)
}

func (c *Client) resolveTarget(ctx context.Context, bucket, key string) (target, error) {
	err := protocol.ValidateKey(key)
	if err != nil {
		return target{}, convertInvalid(err)
	}
	current, err := c.resolveBucket(ctx, bucket, incarnation{})
	return target{bucket, key, current}, err
}

// runWithBucket calls use with the name's incarnation, and again if the bucket was deleted and created again.
func (c *Client) runWithBucket(ctx context.Context, name string, use func(incarnation) error) error {
	var stale incarnation
	var useErr error
	for {
		current, err := c.resolveBucket(ctx, name, stale)
		if err != nil {
			return err
		}
		if current == stale {
			return useErr
		}
		useErr = use(current)
		if !errors.Is(useErr, ErrBucketNotFound) {
			return useErr
		}
		stale = current
	}
}

// runWithKey is runWithBucket for one key. It returns an *Error.
func (c *Client) runWithKey(ctx context.Context, operation, bucket, key string, use func(target) error) error {
	err := convertInvalid(protocol.ValidateKey(key))
	if err == nil {
		err = c.runWithBucket(ctx, bucket, func(current incarnation) error { return use(target{bucket, key, current}) })
	}
	return wrapError(operation, bucket, key, err)
}

// callGroup sends request to a Raft group's leader. See convertError for undecided.
func (c *Client) callGroup(ctx context.Context, groupID protocol.GroupID, request rpc.Request, undecided error) error {
	return c.runStep(ctx, undecided, func(ctx context.Context) error {
		err := c.router.CallGroup(ctx, groupID, request)
		c.fullShards.recordResult(groupID, err)
		return err
	})
}

// runStep runs one call of the router within the step's timeout. See convertError for undecided.
func (c *Client) runStep(ctx context.Context, undecided error, call func(context.Context) error) error {
	if c.isClosed.Load() {
		return ErrClosed
	}
	err := ctx.Err()
	if err != nil {
		return convertError(ctx, err, ErrUnavailable)
	}
	ctx, cancel := c.limitStep(ctx)
	defer cancel()
	return convertError(ctx, call(ctx), undecided)
}

func (c *Client) getShardID(t target) protocol.ShardID {
	return protocol.ComputeShardID(t.bucketID, t.key, c.getSettings().ShardCount)
}

// queryShard sends a read-only request to the leader of the key's shard.
func (c *Client) queryShard(
	ctx context.Context, t target, method protocol.Method, request, response rpc.Message,
) error {
	return c.callGroup(
		ctx, c.getShardID(t), rpc.Request{Method: method, Message: request, Response: response}, ErrUnavailable,
	)
}

// proposeCommand appends command to the log of the key's shard. See convertError for undecided.
func (c *Client) proposeCommand(
	ctx context.Context, t target, command *protocol.Command, undecided error,
) (*protocol.CommandResult, error) {
	command.BucketId = t.bucketID
	command.Key = t.key
	request := &protocol.ProposeRequest{ShardId: c.getShardID(t), Command: command}
	result := &protocol.CommandResult{}
	request.ReaderId = readsession.GetAccess(ctx).ReaderID
	request.Caller = protocol.GetCaller(ctx)
	request.ClientKeyId = admission.GetKeyID(ctx)
	call := rpc.Request{Method: protocol.Method_PROPOSE, Message: request, Response: result}
	call.CallLog = tracing.NewCallLog(ctx)
	span := tracing.StartSpan(ctx, getStageName(command))
	defer span.EndWait(call.CallLog)
	return result, c.callGroup(ctx, request.ShardId, call, undecided)
}

func getStageName(command *protocol.Command) string {
	switch command.Operation.(type) {
	case *protocol.Command_Commit, *protocol.Command_Delete:
		return "commit"
	case *protocol.Command_AttachAttempt:
		return "attach_stripe"
	}
	return "update_metadata"
}

// sleepBeforeRetry waits for a jittered delay that doubles with retryIndex, and reports whether ctx is still active.
func sleepBeforeRetry(ctx context.Context, retryIndex int) bool {
	const minDelay = 10 * time.Millisecond
	const maxDelay = 640 * time.Millisecond
	return async.Sleep(ctx, async.ComputeBackoff(retryIndex, minDelay, maxDelay)) == nil
}
