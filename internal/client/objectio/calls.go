package objectio

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/tracing"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// Incarnation identifies a bucket from its creation to its deletion. The zero value matches none.
type Incarnation struct {
	bucketID protocol.BucketID
	// deletionEpoch is that of the previous bucket with this ID, or 0.
	deletionEpoch uint64
}

func newIncarnation(bucket *protocol.Bucket) Incarnation {
	return Incarnation{bucketID: bucket.GetId(), deletionEpoch: bucket.GetLastDeletionEpoch()}
}

// Target is a key in one incarnation of a bucket.
type Target struct {
	bucket, Key string
	Incarnation
	// readerID, if set, makes a commit move that reader's session of the key; see package rangeguard.
	readerID uint64
}

func (t Target) wrapError(operation string, err error) error {
	return WrapError(operation, t.bucket, t.Key, err)
}

func (c *Client) newAttemptID(t Target) protocol.AttemptID {
	return protocol.NewAttemptID(t.bucketID, protocol.HashKey(t.bucketID, t.Key), c.wallClock())
}

func isInUse(view *clustermap.View) bool {
	return routing.IsInUse(view.Settings(), view.Disks(), view.Buckets())
}

// RefreshView returns a map that reflects every change made before the call. It waits until the cluster is in use.
func (c *Client) RefreshView(ctx context.Context) (*clustermap.View, error) {
	if c.isClosed.Load() {
		return nil, ErrClosed
	}
	ctx, cancel := c.LimitStep(ctx)
	defer cancel()
	for retryIndex := 0; ; retryIndex++ {
		view, err := c.router.RefreshConfirmed(ctx)
		if (err != nil) && (retryIndex == 0) {
			return nil, ConvertError(ctx, err, ErrUnavailable)
		}
		if (err == nil) && isInUse(view) {
			return view, nil
		}
		if (err != nil) || !SleepBeforeRetry(ctx, retryIndex) {
			return nil, ConvertError(ctx, errors.Join(err, routing.ErrNoDisks), ErrUnavailable)
		}
	}
}

// WaitForView returns the cached map, which does not need the control group.
func (c *Client) WaitForView(ctx context.Context) (*clustermap.View, error) {
	if c.isClosed.Load() {
		return nil, ErrClosed
	}
	view := c.router.View()
	if (view != nil) && isInUse(view) {
		return view, nil
	}
	ctx, cancel := c.LimitStep(ctx)
	defer cancel()
	view, err := c.router.WaitForView(ctx, 1)
	if (err == nil) && !isInUse(view) {
		return c.RefreshView(ctx)
	}
	return view, ConvertError(ctx, err, ErrUnavailable)
}

// ResolveBucket returns a name's incarnation. It refreshes the map if that has none, or has stale.
func (c *Client) ResolveBucket(ctx context.Context, name string, stale Incarnation) (Incarnation, error) {
	return c.resolveBucketOfKey(ctx, name, "", stale)
}

// resolveBucketOfKey is ResolveBucket for a request about key, which the report of a refusal names.
func (c *Client) resolveBucketOfKey(ctx context.Context, name, key string, stale Incarnation) (Incarnation, error) {
	view, err := c.WaitForView(ctx)
	if err != nil {
		return Incarnation{}, err
	}
	bucket := view.BucketByName(name)
	if (bucket != nil) && (newIncarnation(bucket) != stale) {
		return newIncarnation(bucket), nil
	}
	view, err = c.RefreshView(ctx)
	if err != nil {
		return Incarnation{}, err
	}
	bucket, err = FindBucket(view, name)
	if err != nil {
		c.reportMissingBucket(ctx, view, name, key)
	}
	return newIncarnation(bucket), err
}

// FindBucket returns the named bucket of view, or ErrBucketNotFound.
func FindBucket(view *clustermap.View, name string) (*protocol.Bucket, error) {
	bucket := view.BucketByName(name)
	if bucket != nil {
		return bucket, nil
	}
	return nil, fmt.Errorf("%w: it does not exist, or the access key has no grant on it", ErrBucketNotFound)
}

func (c *Client) resolveTarget(ctx context.Context, bucket, key string) (Target, error) {
	err := protocol.ValidateKey(key)
	if err != nil {
		return Target{}, ConvertInvalid(err)
	}
	current, err := c.resolveBucketOfKey(ctx, bucket, key, Incarnation{})
	return Target{bucket: bucket, Key: key, Incarnation: current}, err
}

// runWithBucket calls use with the name's incarnation, and again if the bucket was deleted and created again.
func (c *Client) runWithBucket(ctx context.Context, name string, use func(Incarnation) error) error {
	return c.runWithBucketOfKey(ctx, name, "", use)
}

func (c *Client) runWithBucketOfKey(ctx context.Context, name, key string, use func(Incarnation) error) error {
	var stale Incarnation
	var useErr error
	for {
		current, err := c.resolveBucketOfKey(ctx, name, key, stale)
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

// RunWithKey is runWithBucket for one key. It returns an *Error.
func (c *Client) RunWithKey(ctx context.Context, operation, bucket, key string, use func(Target) error) error {
	err := ConvertInvalid(protocol.ValidateKey(key))
	if err == nil {
		err = c.runWithBucketOfKey(ctx, bucket, key, func(current Incarnation) error {
			return use(Target{bucket: bucket, Key: key, Incarnation: current})
		})
	}
	return WrapError(operation, bucket, key, err)
}

// callGroup sends request to a Raft group's leader. See ConvertError for undecided.
func (c *Client) callGroup(ctx context.Context, groupID protocol.GroupID, request rpc.Request, undecided error) error {
	return c.RunStep(ctx, undecided, func(ctx context.Context) error {
		err := c.router.CallGroup(ctx, groupID, request)
		c.fullShards.recordResult(groupID, err)
		return err
	})
}

// RunStep runs one call of the router within the step's timeout. See ConvertError for undecided.
func (c *Client) RunStep(ctx context.Context, undecided error, call func(context.Context) error) error {
	if c.isClosed.Load() {
		return ErrClosed
	}
	err := ctx.Err()
	if err != nil {
		return ConvertError(ctx, err, ErrUnavailable)
	}
	ctx, cancel := c.LimitStep(ctx)
	defer cancel()
	return ConvertError(ctx, call(ctx), undecided)
}

// GetShardID returns the shard of a resolved key.
func (c *Client) GetShardID(t Target) protocol.ShardID {
	return protocol.ComputeShardID(t.bucketID, t.Key, c.GetSettings().ShardCount)
}

// queryShard sends a read-only request to the leader of the key's shard.
func (c *Client) queryShard(
	ctx context.Context, t Target, method protocol.Method, request, response rpc.Message,
) error {
	return c.callGroup(
		ctx, c.GetShardID(t), rpc.Request{Method: method, Message: request, Response: response}, ErrUnavailable,
	)
}

// ProposeCommand appends command to the log of the key's shard. See ConvertError for undecided.
func (c *Client) ProposeCommand(
	ctx context.Context, t Target, command *protocol.Command, undecided error,
) (*protocol.CommandResult, error) {
	return c.proposeToShard(ctx, c.GetShardID(t), t, command, undecided)
}

func (c *Client) proposeToShard(
	ctx context.Context, shardID protocol.ShardID, t Target, command *protocol.Command, undecided error,
) (*protocol.CommandResult, error) {
	command.BucketId = t.bucketID
	command.Key = t.Key
	request := &protocol.ProposeRequest{ShardId: shardID, Command: command}
	result := &protocol.CommandResult{}
	request.ReaderId = t.readerID
	request.SettingsEpoch = c.GetSettings().GetEpoch()
	request.Caller = protocol.GetCaller(ctx)
	request.ClientKeyId = admission.GetKeyID(ctx)
	call := rpc.Request{Method: protocol.Method_PROPOSE, Message: request, Response: result}
	call.CallLog = tracing.NewCallLog(ctx)
	span := tracing.StartSpan(ctx, getStageName(command))
	defer span.EndWait(call.CallLog)
	return result, c.runLogStep(ctx, undecided, func(ctx context.Context, onProgress func()) error {
		call.OnProgress = onProgress
		err := c.router.CallGroup(ctx, shardID, call)
		c.fullShards.recordResult(shardID, err)
		return err
	})
}

func getStageName(command *protocol.Command) string {
	switch command.Operation.(type) {
	case *protocol.Command_Commit, *protocol.Command_CommitPack, *protocol.Command_Delete,
		*protocol.Command_DeleteBatch:
		return "commit"
	case *protocol.Command_AttachAttempt:
		return "attach_stripe"
	}
	return "update_metadata"
}

// SleepBeforeRetry waits for a jittered delay that doubles with retryIndex, and reports whether ctx is still active.
func SleepBeforeRetry(ctx context.Context, retryIndex int) bool {
	const minDelay = 10 * time.Millisecond
	const maxDelay = 640 * time.Millisecond
	return async.Sleep(ctx, async.ComputeBackoff(retryIndex, minDelay, maxDelay)) == nil
}
