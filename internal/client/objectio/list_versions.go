package objectio

import (
	"context"
	"iter"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ListVersionsOptions are the options of ListVersions and ListVersionsPage.
type ListVersionsOptions struct {
	ListOptions
	// StartAfterSequence, if set, starts the listing within the key StartAfter, at the entries with a lower Sequence.
	// While a metadata server runs v0.4.0, a listing that continues so omits a version that is undeleted meanwhile.
	StartAfterSequence uint64
	// Cursor replaces StartAfterSequence. The last entry's Key and VersionPage.Cursor continue a listing.
	Cursor string
}

// VersionEntry is a version, a delete marker or, with IsPrefix, a common prefix.
// Of a marker's ObjectInfo, only Bucket, Key, Version, VersionID and ModifiedAt have a meaning.
type VersionEntry struct {
	ListEntry
	IsDeleteMarker bool
	// IsLatest is set for a current version, and for the newest delete marker of an absent key.
	IsLatest bool
	// Sequence orders the entries of a key. It equals VersionID, unless that is null or v0.4.0 has undeleted it.
	Sequence uint64
	// RetiredAt is when the version ceased to be current, or the marker was added. It is zero for a current version.
	RetiredAt time.Time

	minRemovedID, maxRemovedID VersionID
}

// MayFollow reports whether an undeleted version with that ID may have been deleted from directly above the entry.
func (e VersionEntry) MayFollow(removedID VersionID) bool {
	return (e.minRemovedID <= removedID) && (removedID <= e.maxRemovedID)
}

// VersionPage is one page of a listing of versions.
type VersionPage struct {
	Entries     []VersionEntry
	IsTruncated bool
	// Cursor is the position after the page, within the history of the last entry's key. It may be empty.
	Cursor string
}

// ListVersions is List for current versions, retained versions and delete markers. A key's newest entry comes first.
// While a metadata server runs v0.4.0, a version that is undeleted during the listing comes out of order, or twice.
func (c *Client) ListVersions(
	ctx context.Context, bucket string, options ListVersionsOptions,
) iter.Seq2[VersionEntry, error] {
	return iterateVersions(options, func(options ListVersionsOptions) (VersionPage, error) {
		return c.ListVersionsPage(ctx, bucket, options)
	})
}

// ListVersionsPage returns one page of ListVersions.
func (c *Client) ListVersionsPage(
	ctx context.Context, bucket string, options ListVersionsOptions,
) (page VersionPage, err error) {
	err = c.runWithBucket(ctx, bucket, func(current Incarnation) error {
		request, err := newListRequest(ctx, current, options.ListOptions)
		if err != nil {
			return err
		}
		cursor, err := options.parseCursor()
		if err != nil {
			return err
		}
		startsInKey := (cursor.endSequence != 0) && strings.HasPrefix(options.StartAfter, options.Prefix) &&
			(string(request.Start) == options.StartAfter+"\x00")
		if startsInKey {
			request.Start = []byte(options.StartAfter)
			request.EndSequence = cursor.endSequence
		} else {
			cursor = historyCursor{}
		}
		entries, isTruncated, err := c.fetchListEntries(ctx, protocol.Method_LIST_VERSIONS, request)
		if err == nil {
			page, err = newVersionPage(bucket, entries, isTruncated)
		}
		if err == nil {
			t := Target{bucket: bucket, Key: options.StartAfter, Incarnation: current}
			page, err = c.completeVersionPage(ctx, t, cursor, page, int(request.Limit))
		}
		return err
	})
	return page, WrapError("list versions in", bucket, options.Prefix, err)
}

// ListKeyVersions is ListVersions for one key. It asks only that key's shard, for pageSize entries at a time.
func (c *Client) ListKeyVersions(ctx context.Context, bucket, key string, pageSize int) iter.Seq2[VersionEntry, error] {
	return iterateVersions(ListVersionsOptions{}, func(options ListVersionsOptions) (page VersionPage, err error) {
		err = c.RunWithKey(ctx, "list versions of", bucket, key, func(t Target) error {
			cursor, err := options.parseCursor()
			if err == nil {
				page, err = c.fetchKeyVersions(ctx, t, pageSize, cursor.endSequence)
			}
			if err == nil {
				page, err = c.completeVersionPage(ctx, t, cursor, page, getPageSize(pageSize))
			}
			return err
		})
		return page, err
	})
}

func (c *Client) fetchKeyVersions(ctx context.Context, t Target, limit int, endSequence uint64) (VersionPage, error) {
	request, err := newListRequest(ctx, t.Incarnation, ListOptions{Prefix: t.Key, Limit: limit})
	if err != nil {
		return VersionPage{}, err
	}
	request.ShardIds = append(request.ShardIds, c.GetShardID(t))
	request.Start = []byte(t.Key)
	request.EndSequence = endSequence
	request.IsExactKey = true
	var response *protocol.ListObjectsResponse
	query := func(send sendFunction, _ []protocol.ShardID) ([]*protocol.Redirect, error) {
		response = &protocol.ListObjectsResponse{}
		err := send(protocol.Method_LIST_VERSIONS, request, response)
		return response.Redirects, err
	}
	err = c.runQueuedStep(ctx, t.bucketID, request.ShardIds, query)
	if err != nil {
		return VersionPage{}, err
	}
	return newVersionPage(t.bucket, response.Entries, response.IsTruncated)
}

func newVersionPage(bucket string, entries []*protocol.ListEntry, isTruncated bool) (VersionPage, error) {
	page := VersionPage{Entries: make([]VersionEntry, len(entries)), IsTruncated: isTruncated}
	for index, entry := range entries {
		listed, err := newListEntry(bucket, entry)
		if err != nil {
			return VersionPage{}, err
		}
		// An entry of LIST_OBJECTS has no sequence.
		isLatest := entry.IsLatest || (!listed.IsPrefix && (entry.Sequence == 0))
		page.Entries[index] = VersionEntry{
			ListEntry: listed, IsDeleteMarker: entry.Object.GetIsDeleteMarker(), IsLatest: isLatest,
			Sequence: entry.Sequence, RetiredAt: convertTime(entry.RetiredUnixMs),
			minRemovedID: VersionID(entry.MinRemovedId), maxRemovedID: VersionID(entry.MaxRemovedId),
		}
	}
	return page, nil
}

func iterateVersions(
	first ListVersionsOptions, fetchPage func(ListVersionsOptions) (VersionPage, error),
) iter.Seq2[VersionEntry, error] {
	return func(yield func(VersionEntry, error) bool) {
		for options := first; ; {
			page, err := fetchPage(options)
			if err != nil {
				yield(VersionEntry{}, err)
				return
			}
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
				options.StartAfter = entry.Key
			}
			options.StartAfterSequence = 0
			options.Cursor = page.Cursor
			if !page.IsTruncated {
				return
			}
		}
	}
}
