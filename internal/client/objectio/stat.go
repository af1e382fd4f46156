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
	info, err := decodeLookup(t, response)
	return info, response, err
}

func decodeLookup(t Target, response LookupResult) (ObjectInfo, error) {
	info, err := NewObjectInfo(t.bucket, t.Key, response.Object)
	if err == nil {
		info.Parts, err = newPartInfos(response.Parts)
	}
	return info, err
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
// ends. The shard's leader holds the request, and only beyond its limit of
// waits does the client poll. Once the bucket has been found, Wait continues
// through outages.
func (c *Client) Wait(ctx context.Context, bucket, key string, afterVersion uint64) (info ObjectInfo, err error) {
	err = c.RunWithKey(ctx, "wait for", bucket, key, func(t Target) error {
		info, _, err = c.waitForVersion(ctx, t, &protocol.LookupRequest{AfterVersion: afterVersion})
		return err
	})
	return info, err
}

// WaitForContent is Wait for any version. With options, a Get of the whole key opens that version without a lookup,
// or the current one if the read lease requires a lookup.
func (c *Client) WaitForContent(
	ctx context.Context, bucket, key string,
) (info ObjectInfo, options GetOptions, err error) {
	err = c.RunWithKey(ctx, "wait for", bucket, key, func(t Target) error {
		request := &protocol.LookupRequest{Length: MaxObjectBytes, IncludeParts: true}
		info, options.awaited, err = c.waitForVersion(ctx, t, request)
		return err
	})
	return info, options, err
}

// waitForVersion sets the wait_ms of request.
func (c *Client) waitForVersion(
	ctx context.Context, t Target, request *protocol.LookupRequest,
) (ObjectInfo, LookupResult, error) {
	waitDuration := max(min(maxLookupWait, c.timeout/2), time.Millisecond)
	request.WaitMs = uint32(waitDuration.Milliseconds())
	for retryIndex := 0; ctx.Err() == nil; {
		startedAt := time.Now()
		info, response, err := c.lookUpInfo(ctx, t, request, LookupGuard{}, nil)
		switch {
		case err == nil && info.Version > request.AfterVersion:
			return info, response, nil
		case err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrUnavailable):
			return ObjectInfo{}, LookupResult{}, err
		case time.Since(startedAt) < waitDuration/2:
			_ = async.Sleep(ctx, async.ComputeBackoff(retryIndex, minWaitBackoff, waitDuration/2))
			retryIndex++
		default:
			retryIndex = 0
		}
	}
	return ObjectInfo{}, LookupResult{}, fmt.Errorf("no version above %d appeared: %w", request.AfterVersion, ctx.Err())
}
