package objectio

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ListOptions are the options of List and ListPage.
type ListOptions struct {
	Prefix string
	// Delimiter, if set, groups the keys that contain it after Prefix into one entry per common prefix.
	Delimiter string
	// StartAfter is an exclusive lower bound on the entries, so the last entry's Key continues a listing.
	StartAfter string
	// Limit is the number of entries per page. 0, or more than MaxPageSize, selects MaxPageSize.
	Limit int

	// requiresAllKeys makes the listing fail with ErrPermissionDenied unless the read grant covers all of Prefix.
	requiresAllKeys bool
}

// ListEntry is an object or, with IsPrefix, a common prefix, of which only Bucket and Key are set.
type ListEntry struct {
	ObjectInfo
	IsPrefix bool

	// renewalIndex is that of runfence.Object.
	renewalIndex uint64
}

// Page is one page of a listing, in byte order.
type Page struct {
	Entries     []ListEntry
	IsTruncated bool
}

// List iterates over a bucket in byte order. It shows every write that was
// acknowledged before it began, but is not a snapshot across keys. An error ends the iteration.
func (c *Client) List(ctx context.Context, bucket string, options ListOptions) iter.Seq2[ListEntry, error] {
	return func(yield func(ListEntry, error) bool) {
		for options := options; ; {
			page, err := c.ListPage(ctx, bucket, options)
			if err != nil {
				yield(ListEntry{}, err)
				return
			}
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
				options.StartAfter = entry.Key
			}
			if !page.IsTruncated {
				return
			}
		}
	}
}

// ListPage returns one page of List. An unreachable shard is an error, never a shorter page.
func (c *Client) ListPage(ctx context.Context, bucket string, options ListOptions) (page Page, err error) {
	return c.ListGuardedPage(ctx, bucket, options, ListingGuard{})
}

// ListGuardedPage is ListPage, and starts the read sessions of the returned keys.
func (c *Client) ListGuardedPage(
	ctx context.Context, bucket string, options ListOptions, guard ListingGuard,
) (page Page, err error) {
	err = c.runWithBucketOfKey(ctx, bucket, options.Prefix, func(current Incarnation) error {
		request, err := newListRequest(ctx, current, options)
		if err != nil {
			return err
		}
		request.SetGuard(guard.Request, c.GetSettings().Revision)
		entries, isTruncated, err := c.fetchListEntries(ctx, protocol.Method_LIST_OBJECTS, request)
		if err == nil {
			err = c.reopenListedKeys(ctx, bucket, current, entries, guard)
		}
		if err != nil {
			return err
		}
		page = Page{Entries: make([]ListEntry, len(entries)), IsTruncated: isTruncated}
		for index, entry := range entries {
			page.Entries[index], err = newListEntry(bucket, entry)
			if err != nil {
				return err
			}
		}
		return nil
	})
	return page, WrapError("list", bucket, options.Prefix, err)
}

// newListRequest returns a request without shard IDs.
func newListRequest(
	ctx context.Context, bucket Incarnation, options ListOptions,
) (*protocol.ListObjectsRequest, error) {
	if max(len(options.Prefix), len(options.Delimiter), len(options.StartAfter)) > MaxKeyBytes {
		return nil, fmt.Errorf("%w: prefix, delimiter and start key have %d, %d and %d bytes, the limit is %d each",
			ErrInvalidArgument, len(options.Prefix), len(options.Delimiter), len(options.StartAfter), MaxKeyBytes)
	}
	return &protocol.ListObjectsRequest{
		BucketId: bucket.bucketID, Prefix: options.Prefix, Delimiter: options.Delimiter,
		Start: computeListStart(options), Limit: uint32(getPageSize(options.Limit)),
		IsRunCheck: protocol.IsRunCheck(ctx),
		Caller:     protocol.GetCaller(ctx), RequiresAllKeys: options.requiresAllKeys,
	}, nil
}

// fetchListEntries sends request to the leaders of all shards, and merges their entries.
func (c *Client) fetchListEntries(
	ctx context.Context, method protocol.Method, request *protocol.ListObjectsRequest,
) (entries []*protocol.ListEntry, isTruncated bool, err error) {
	compareEntries := func(a, b *protocol.ListEntry) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(b.Sequence, a.Sequence))
	}
	fetchPage := func(send sendFunction, shardIDs []protocol.ShardID) (entryPage, error) {
		return fetchEntryPage(send, method, request, shardIDs)
	}
	return mergeShardPages(ctx, c, request.BucketId, int(request.Limit), compareEntries, fetchPage)
}

type entryPage = shardPage[*protocol.ListEntry]

// fetchEntryPage sends request, for some of the shards, to one server.
func fetchEntryPage(
	send sendFunction, method protocol.Method, request *protocol.ListObjectsRequest, shardIDs []protocol.ShardID,
) (entryPage, error) {
	message := request.CloneVT()
	message.ShardIds = shardIDs
	response := &protocol.ListObjectsResponse{}
	err := send(method, message, response)
	return entryPage{response.Entries, response.IsTruncated, response.Redirects}, err
}

func newListEntry(bucket string, entry *protocol.ListEntry) (ListEntry, error) {
	if entry.Object == nil {
		return ListEntry{ObjectInfo: ObjectInfo{Bucket: bucket, Key: entry.Key}, IsPrefix: true}, nil
	}
	info, err := NewObjectInfo(bucket, entry.Key, entry.Object)
	return ListEntry{ObjectInfo: info, renewalIndex: entry.Object.RenewalIndex}, err
}

// computeListStart returns the inclusive lower bound on keys that options.StartAfter implies.
func computeListStart(options ListOptions) []byte {
	if options.StartAfter == "" {
		return nil
	}
	rest, hasPrefix := strings.CutPrefix(options.StartAfter, options.Prefix)
	if hasPrefix && options.Delimiter != "" {
		component, _, isGrouped := strings.Cut(rest, options.Delimiter)
		if isGrouped {
			// UTF-8 never contains 0xff, so this follows every key with the common prefix.
			return []byte(options.Prefix + component + options.Delimiter + "\xff")
		}
	}
	return []byte(options.StartAfter + "\x00")
}

func getPageSize(limit int) int {
	if limit <= 0 {
		return MaxPageSize
	}
	return min(limit, MaxPageSize)
}

// ListShardIDs returns the IDs of all shards, in order.
func ListShardIDs(shardCount uint32) []protocol.ShardID {
	shardIDs := make([]protocol.ShardID, shardCount)
	for shardID := range protocol.ShardID(shardCount) {
		shardIDs[shardID] = shardID
	}
	return shardIDs
}

// shardPage is one leader's sorted answer for the shards that it did not redirect.
type shardPage[Entry any] struct {
	entries     []Entry
	isTruncated bool
	redirects   []*protocol.Redirect
}

// mergeShardPages fetches a page from the leaders of all shards, and returns the first limit distinct entries.
func mergeShardPages[Entry any](ctx context.Context, c *Client, bucketID protocol.BucketID, limit int,
	compare func(a, b Entry) int,
	fetchPage func(send sendFunction, shardIDs []protocol.ShardID) (shardPage[Entry], error),
) (entries []Entry, isTruncated bool, err error) {
	step, err := c.admitOperation(ctx, listings, noResource)
	if err != nil {
		return nil, false, err
	}
	allShardIDs := ListShardIDs(c.GetSettings().ShardCount)
	var mutex sync.Mutex
	// Entries above the last one of a truncated page may have unseen predecessors.
	var bounds []Entry
	err = c.runQueuedStep(ctx, bucketID, allShardIDs,
		func(send sendFunction, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
			page, err := fetchPage(send, shardIDs)
			if err != nil {
				return nil, err
			}
			mutex.Lock()
			defer mutex.Unlock()
			entries = append(entries, page.entries...)
			if page.isTruncated && len(page.entries) > 0 {
				bounds = append(bounds, page.entries[len(page.entries)-1])
			}
			return page.redirects, nil
		})
	endStep(step, 0, err)
	if err != nil {
		return nil, false, err
	}
	slices.SortFunc(entries, compare)
	entries = slices.CompactFunc(entries, func(a, b Entry) bool { return compare(a, b) == 0 })
	if len(bounds) > 0 {
		lastIndex, _ := slices.BinarySearchFunc(entries, slices.MinFunc(bounds, compare), compare)
		limit = min(limit, lastIndex+1)
	}
	return entries[:min(limit, len(entries))], len(bounds) > 0 || len(entries) > limit, nil
}
