package objectio

import (
	"cmp"
	"context"
	"math"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// BulkPageSize bounds the entries that each metadata server contributes to a page of ListBulkPage.
const BulkPageSize = 2500

// BulkListOptions are the options of ListBulkPage.
type BulkListOptions struct {
	// Prefix and StartAfter are as in ListOptions.
	Prefix, StartAfter string
	// LastKey, unless empty, is an inclusive upper bound.
	LastKey string
}

// ListBulkPage is ListPage for a caller that needs all objects of a range. Its page ends only at the first key after
// which a server has unseen ones, so the servers read each key about once.
func ListBulkPage(ctx context.Context, c *Client, bucket string, options BulkListOptions) (page Page, err error) {
	err = c.runWithBucketOfKey(ctx, bucket, options.Prefix, func(current Incarnation) error {
		listOptions := ListOptions{Prefix: options.Prefix, StartAfter: options.StartAfter}
		request, err := newListRequest(ctx, current, listOptions)
		if err != nil {
			return err
		}
		request.Limit, request.LastKey = BulkPageSize, options.LastKey
		compareEntries := func(a, b *protocol.ListEntry) int { return cmp.Compare(a.Key, b.Key) }
		fetchPage := func(send sendFunction, shardIDs []protocol.ShardID) (entryPage, error) {
			return fetchEntryPage(send, protocol.Method_LIST_OBJECTS, request, shardIDs)
		}
		entries, isTruncated, err := mergeShardPages(ctx, c, request.BucketId, math.MaxInt, compareEntries, fetchPage)
		if err != nil {
			return err
		}
		page = Page{Entries: make([]ListEntry, 0, len(entries)), IsTruncated: isTruncated}
		for _, entry := range entries {
			// A server before v0.6.0 ignores the bound.
			if (options.LastKey != "") && (entry.Key > options.LastKey) {
				page.IsTruncated = false
				break
			}
			listed, err := newListEntry(bucket, entry)
			if err != nil {
				return err
			}
			page.Entries = append(page.Entries, listed)
		}
		return nil
	})
	return page, WrapError("list", bucket, options.Prefix, err)
}
