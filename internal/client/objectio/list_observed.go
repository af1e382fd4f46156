package objectio

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxObservedObjects bounds an ObservedPage.
const maxObservedObjects = 128 * 1024

// ObservedPage is a page of a listing for a runfence.Deleter.
type ObservedPage struct {
	// Objects are in ascending order of key.
	Objects []runfence.Object
	// With IsTruncated, the next page starts after LastKey.
	LastKey     string
	IsTruncated bool
}

// ListObserved returns the next objects below prefix, or ErrPermissionDenied unless the read grant covers all of it.
// A page has up to MaxPageSize objects for each shard. Unlike ListPage, it discards few of the servers' entries.
func (c *Client) ListObserved(ctx context.Context, bucket, prefix, startAfter string) (page ObservedPage, _ error) {
	options := NewCompleteListOptions(prefix)
	options.StartAfter = startAfter
	err := c.runWithBucket(ctx, bucket, func(current Incarnation) error {
		request, err := newListRequest(ctx, current, options)
		if err != nil {
			return err
		}
		page, err = c.listEachServer(ctx, request)
		return err
	})
	if err != nil {
		return ObservedPage{}, WrapError("list", bucket, prefix, err)
	}
	return page, nil
}

// listEachServer ends its page at the lowest key after which a server has unseen ones.
func (c *Client) listEachServer(ctx context.Context, request *protocol.ListObjectsRequest) (ObservedPage, error) {
	allShardIDs := ListShardIDs(c.GetSettings().ShardCount)
	objectsPerShard := getPageSize(maxObservedObjects / len(allShardIDs))
	var mutex sync.Mutex
	var page ObservedPage
	query := func(send sendFunction, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
		serverPage, redirects, err := listServer(send, request, shardIDs, objectsPerShard)
		mutex.Lock()
		defer mutex.Unlock()
		page.Objects = append(page.Objects, serverPage.Objects...)
		if serverPage.IsTruncated && (!page.IsTruncated || (serverPage.LastKey < page.LastKey)) {
			page.LastKey, page.IsTruncated = serverPage.LastKey, true
		}
		return redirects, err
	}
	err := c.queryShards(ctx, request.BucketId, allShardIDs, query)
	page.Objects = slices.DeleteFunc(page.Objects, func(object runfence.Object) bool {
		return page.IsTruncated && (object.Key > page.LastKey)
	})
	slices.SortFunc(page.Objects, func(a, b runfence.Object) int { return cmp.Compare(a.Key, b.Key) })
	return page, err
}

// listServer returns the first objects of the shards that one server does not redirect. After an error it has none.
func listServer(
	send sendFunction, request *protocol.ListObjectsRequest, shardIDs []protocol.ShardID, objectsPerShard int,
) (page ObservedPage, redirects []*protocol.Redirect, _ error) {
	request = request.CloneVT()
	for isFirst := true; len(page.Objects) < objectsPerShard*len(shardIDs); isFirst = false {
		request.Limit = uint32(min(objectsPerShard*len(shardIDs)-len(page.Objects), protocol.MaxBulkListEntries))
		fetched, err := fetchEntryPage(send, protocol.Method_LIST_OBJECTS, request, shardIDs)
		if !isFirst && ((err != nil) || (len(fetched.redirects) > 0)) {
			// The next page asks the present leaders, and reports a lasting error.
			return page, redirects, nil //nolint:nilerr // The page is complete up to its last key.
		}
		if err != nil {
			return ObservedPage{}, nil, err
		}
		redirects = append(redirects, fetched.redirects...)
		shardIDs = slices.DeleteFunc(shardIDs, func(id protocol.ShardID) bool { return isRedirected(redirects, id) })
		for _, entry := range fetched.entries {
			page.Objects = append(page.Objects, runfence.Object{
				Key: entry.Key, Version: entry.Object.GetVersion(), RenewalIndex: entry.Object.GetRenewalIndex(),
				Size: int64(entry.Object.GetSize()),
			})
			page.LastKey = entry.Key
		}
		page.IsTruncated = fetched.isTruncated && (len(fetched.entries) > 0)
		if !page.IsTruncated {
			break
		}
		request.Start = computeListStart(ListOptions{StartAfter: page.LastKey})
	}
	return page, redirects, nil
}
