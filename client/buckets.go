package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// bucketRefreshTimeout is how long a bucket query waits for the control group before it uses the cached map.
const bucketRefreshTimeout = 2 * time.Second

// BucketInfo describes a bucket.
type BucketInfo struct {
	Name        string
	IsWriteOnce bool
	CreatedAt   time.Time
}

// BucketOptions are fixed when a bucket is created.
type BucketOptions struct {
	// IsWriteOnce makes a put fail with ErrPreconditionFailed if its key has ever held other bytes.
	IsWriteOnce bool
}

// CreateBucket creates a bucket, or fails with ErrBucketExists.
func (c *Client) CreateBucket(ctx context.Context, name string, options BucketOptions) error {
	err := convertInvalid(protocol.ValidateBucketName(name))
	if err == nil {
		err = c.changeBuckets(ctx, protocol.Method_CREATE_BUCKET, func(view *clustermap.View) (rpc.Message, error) {
			requestID := c.NewWriteID()
			return &protocol.CreateBucketRequest{Name: name, IsWriteOnce: options.IsWriteOnce, RequestId: requestID[:], KnownEpoch: view.Epoch()}, nil
		})
	}
	return wrapError("create bucket", name, "", err)
}

// DeleteBucket deletes a bucket, or fails with ErrBucketNotEmpty.
func (c *Client) DeleteBucket(ctx context.Context, name string) error {
	return wrapError("delete bucket", name, "", c.changeBuckets(ctx, protocol.Method_DELETE_BUCKET, func(view *clustermap.View) (rpc.Message, error) {
		bucket, err := findBucket(view, name)
		return &protocol.DeleteBucketRequest{BucketId: bucket.GetId(), KnownEpoch: view.Epoch()}, err
	}))
}

// changeBuckets sends a request, built from the current map, to the control group.
func (c *Client) changeBuckets(ctx context.Context, method protocol.Method, buildRequest func(*clustermap.View) (rpc.Message, error)) error {
	view, err := c.refreshView(ctx)
	if err != nil {
		return err
	}
	request, err := buildRequest(view)
	if err != nil {
		return err
	}
	if err := c.callGroup(ctx, protocol.ControlGroupID, rpc.Request{Method: method, Message: request}, ErrOutcomeUnknown); err != nil {
		return err
	}
	// The change has succeeded; the refresh only spares the next call a retry.
	_, _, _ = c.getRecentView(ctx)
	return nil
}

// getRecentView refreshes the map, or returns the cached one while the control group is unavailable.
func (c *Client) getRecentView(ctx context.Context) (view *clustermap.View, isCurrent bool, err error) {
	refreshContext, cancel := context.WithTimeout(ctx, bucketRefreshTimeout)
	defer cancel()
	if view, err = c.refreshView(refreshContext); !errors.Is(err, ErrUnavailable) || ctx.Err() != nil {
		return view, true, err
	}
	view, err = c.waitForView(ctx)
	return view, false, err
}

// GetBucket describes a bucket. While the control group is unavailable it answers
// from the cached map, but it never reports ErrBucketNotFound from there.
func (c *Client) GetBucket(ctx context.Context, name string) (BucketInfo, error) {
	view, isCurrent, err := c.getRecentView(ctx)
	if err == nil && !isCurrent && view.BucketByName(name) == nil {
		view, err = c.refreshView(ctx)
	}
	var bucket *protocol.Bucket
	if err == nil {
		bucket, err = findBucket(view, name)
	}
	if err != nil {
		return BucketInfo{}, wrapError("get bucket", name, "", err)
	}
	return newBucketInfo(bucket), nil
}

// ListBuckets returns the buckets on which the access key has a grant, sorted by
// name. While the control group is unavailable it answers from the cached map.
func (c *Client) ListBuckets(ctx context.Context) ([]BucketInfo, error) {
	view, _, err := c.getRecentView(ctx)
	if err != nil {
		return nil, wrapError("list buckets", "", "", err)
	}
	var buckets []BucketInfo
	for _, bucket := range view.Buckets() {
		if !bucket.IsDeleted {
			buckets = append(buckets, newBucketInfo(bucket))
		}
	}
	slices.SortFunc(buckets, func(a, b BucketInfo) int { return cmp.Compare(a.Name, b.Name) })
	return buckets, nil
}

func newBucketInfo(bucket *protocol.Bucket) BucketInfo {
	return BucketInfo{Name: bucket.Name, IsWriteOnce: bucket.IsWriteOnce, CreatedAt: convertTime(bucket.CreatedUnixMs)}
}
