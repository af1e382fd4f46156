package objectio

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// maxObservedObjects bounds an ObservedPage.
	maxObservedObjects = 128 * 1024
	// maxConcurrentShardListings bounds the requests in flight for one ObservedPage.
	maxConcurrentShardListings = 32
)

// ObservedPage is a page of a listing for a runfence.Deleter.
type ObservedPage struct {
	// Objects are in ascending order of key.
	Objects []runfence.Object
	// With IsTruncated, the next page starts after LastKey.
	LastKey     string
	IsTruncated bool
}

// ListObserved returns the next objects below prefix, or ErrPermissionDenied unless the read grant covers all of it.
// The first page, with an empty startAfter, is that of ListPage. A later one has a page of each shard, which costs
// a request for each shard, but neither merges on the servers nor discards most of their entries.
func (c *Client) ListObserved(ctx context.Context, bucket, prefix, startAfter string) (page ObservedPage, _ error) {
	options := NewCompleteListOptions(prefix)
	options.StartAfter = startAfter
	err := c.runWithBucket(ctx, bucket, func(current Incarnation) error {
		request, err := newListRequest(ctx, current, options)
		if err != nil {
			return err
		}
		if startAfter != "" {
			page, err = c.listEachShard(ctx, request)
			return err
		}
		entries, isTruncated, err := c.fetchListEntries(ctx, protocol.Method_LIST_OBJECTS, request)
		page = newObservedPage(entries, isTruncated)
		return err
	})
	if err != nil {
		return ObservedPage{}, WrapError("list", bucket, prefix, err)
	}
	return page, nil
}

func newObservedPage(entries []*protocol.ListEntry, isTruncated bool) ObservedPage {
	page := ObservedPage{Objects: make([]runfence.Object, len(entries)), IsTruncated: isTruncated && (len(entries) > 0)}
	for index, entry := range entries {
		page.Objects[index] = runfence.Object{
			Key: entry.Key, Version: entry.Object.GetVersion(), RenewalIndex: entry.Object.GetRenewalIndex(),
			Size: int64(entry.Object.GetSize()),
		}
		page.LastKey = entry.Key
	}
	return page
}

// listEachShard ends its page at the lowest key after which a shard has unseen ones.
func (c *Client) listEachShard(ctx context.Context, request *protocol.ListObjectsRequest) (ObservedPage, error) {
	shardPages := make([]ObservedPage, c.GetSettings().ShardCount)
	request.Limit = uint32(getPageSize(maxObservedObjects / len(shardPages)))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentShardListings)
	for shardID := range protocol.ShardID(len(shardPages)) {
		group.Go(func() (err error) {
			shardPages[shardID], err = c.listShard(ctx, request, shardID)
			return err
		})
	}
	err := group.Wait()
	var page ObservedPage
	objectCount := 0
	for _, shardPage := range shardPages {
		objectCount += len(shardPage.Objects)
		if shardPage.IsTruncated && (!page.IsTruncated || (shardPage.LastKey < page.LastKey)) {
			page.LastKey, page.IsTruncated = shardPage.LastKey, true
		}
	}
	page.Objects = make([]runfence.Object, 0, objectCount)
	for _, shardPage := range shardPages {
		for _, object := range shardPage.Objects {
			if !page.IsTruncated || (object.Key <= page.LastKey) {
				page.Objects = append(page.Objects, object)
			}
		}
	}
	slices.SortFunc(page.Objects, func(a, b runfence.Object) int { return cmp.Compare(a.Key, b.Key) })
	return page, err
}

func (c *Client) listShard(
	ctx context.Context, request *protocol.ListObjectsRequest, shardID protocol.ShardID,
) (page ObservedPage, _ error) {
	err := c.queryShards(ctx, request.BucketId, []protocol.ShardID{shardID},
		func(ctx context.Context, address string, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
			fetched, err := c.fetchEntryPage(ctx, address, protocol.Method_LIST_OBJECTS, request, shardIDs)
			page = newObservedPage(fetched.entries, fetched.isTruncated)
			return fetched.redirects, err
		})
	return page, err
}
