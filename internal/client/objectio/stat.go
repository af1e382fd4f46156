package objectio

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// maxLookupWait is how long a leader holds one request of Wait.
	maxLookupWait = 20 * time.Second
	// A Wait that the leader does not hold backs off from minWaitBackoff until it costs about as much as a held one.
	minWaitBackoff = 250 * time.Millisecond
)

// StatOptions are the options of StatWithOptions.
type StatOptions struct {
	// VersionID is as in GetOptions.
	VersionID VersionID
	// IncludeParts fills ObjectInfo.Parts for a multipart object.
	IncludeParts bool
}

// LookUpKey passes provisional replies to onProvisional, unless that is nil.
func (c *Client) LookUpKey(
	ctx context.Context, t Target, request *protocol.LookupRequest, onProvisional func(message []byte),
) (response *protocol.LookupResponse, err error) {
	request.BucketId = t.bucketID
	request.Key = t.Key
	request.AcceptsSpans = true
	request.Caller = c.getAuditedCaller(ctx, t.bucketID)
	err = c.runLogStep(ctx, ErrUnavailable, func(ctx context.Context, onProgress func()) error {
		response, err = c.router.CallLookup(ctx, c.GetShardID(t), request, onProvisional, onProgress)
		return err
	})
	return response, err
}

// lookUpInfo is lookUpGuarded with a decoded description.
func (c *Client) lookUpInfo(
	ctx context.Context, t Target, request *protocol.LookupRequest, guard LookupGuard, onProvisional func([]byte),
) (ObjectInfo, LookupResult, error) {
	response, err := c.lookUpGuarded(ctx, t, request, guard, onProvisional)
	if (err == nil) && response.Object.GetIsDeleteMarker() {
		err = ErrDeleteMarker
	}
	if err != nil {
		return ObjectInfo{}, LookupResult{}, err
	}
	info, err := NewObjectInfo(t.bucket, t.Key, response.Object)
	if err == nil {
		info.Parts, err = newPartInfos(response.Parts)
	}
	return info, response, err
}

// Stat describes a key's current version, or fails with ErrNotFound.
func (c *Client) Stat(ctx context.Context, bucket, key string) (ObjectInfo, error) {
	return c.StatWithOptions(ctx, bucket, key, StatOptions{})
}

// StatWithOptions is Stat with options.
func (c *Client) StatWithOptions(
	ctx context.Context, bucket, key string, options StatOptions,
) (info ObjectInfo, err error) {
	guarded, err := c.StatGuarded(ctx, bucket, key, options, LookupGuard{})
	return guarded.ObjectInfo, err
}

// StatGuarded is StatWithOptions as a step of a read session.
func (c *Client) StatGuarded(
	ctx context.Context, bucket, key string, options StatOptions, guard LookupGuard,
) (info GuardedInfo, err error) {
	ctx, traced := c.startOperation(ctx, "stat", bucket, key)
	defer func() { c.endOperation(traced, err) }()
	err = c.RunWithKey(ctx, "stat", bucket, key, func(t Target) error {
		request := &protocol.LookupRequest{IncludeParts: options.IncludeParts, VersionId: uint64(options.VersionID)}
		found, response, err := c.lookUpInfo(ctx, t, request, guard, nil)
		info = GuardedInfo{found, response.GetObject().GetOtherContentUnixMs()}
		return err
	})
	return info, err
}

// Wait blocks until the key exists with a version above afterVersion, or ctx
// ends. The shard's leader holds the request, so nothing is polled. Once the
// bucket has been found, Wait continues through outages.
func (c *Client) Wait(ctx context.Context, bucket, key string, afterVersion uint64) (info ObjectInfo, err error) {
	err = c.RunWithKey(ctx, "wait for", bucket, key, func(t Target) error {
		info, err = c.waitForVersion(ctx, t, afterVersion)
		return err
	})
	return info, err
}

func (c *Client) waitForVersion(ctx context.Context, t Target, afterVersion uint64) (ObjectInfo, error) {
	waitDuration := max(min(maxLookupWait, c.timeout/2), time.Millisecond)
	for retryIndex := 0; ctx.Err() == nil; {
		startedAt := time.Now()
		request := &protocol.LookupRequest{WaitMs: uint32(waitDuration.Milliseconds()), AfterVersion: afterVersion}
		info, _, err := c.lookUpInfo(ctx, t, request, LookupGuard{}, nil)
		switch {
		case err == nil && info.Version > afterVersion:
			return info, nil
		case err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrUnavailable):
			return ObjectInfo{}, err
		case time.Since(startedAt) < waitDuration/2:
			_ = async.Sleep(ctx, async.ComputeBackoff(retryIndex, minWaitBackoff, waitDuration/2))
			retryIndex++
		default:
			retryIndex = 0
		}
	}
	return ObjectInfo{}, fmt.Errorf("no version above %d appeared: %w", afterVersion, ctx.Err())
}
