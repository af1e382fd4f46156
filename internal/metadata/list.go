package metadata

import (
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"slices"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// maxListResponseBytes exceeds MaxListEntries entries with the longest key and ETag.
const maxListResponseBytes = 2 << 20

// estimatePageBytes returns the memory of a page of up to entryCount keys.
func estimatePageBytes(entryCount uint32) int {
	return int(entryCount)*decodedRowBytes + min(int(entryCount)*protocol.MaxKeyBytes, maxListResponseBytes)
}

// listingRequest is a request for the keys under a prefix.
type listingRequest interface {
	GetCaller() *protocol.Caller
	GetBucketId() protocol.BucketID
	GetPrefix() string
}

// authorizeListing returns the keys that the response may show. It fails if none of them is under the prefix.
func (s *Server) authorizeListing(
	call *rpc.Call, request listingRequest, permission clustermap.Permission, requiresAllKeys bool,
) (clustermap.Scope, error) {
	target := clustermap.RequireAnyKey(request.GetPrefix())
	if requiresAllKeys {
		target = clustermap.RequireAllKeys(request.GetPrefix())
	}
	scope, err := s.requireGrant(call.GetCaller(request.GetCaller()), request.GetBucketId(), permission, target)
	return scope, convertCallerError(call, err)
}

// beginListing checks the limits of an authorized listing and confirms its shards. It may reorder shardIDs.
func (s *Server) beginListing(
	ctx context.Context, call *rpc.Call, shardIDs []protocol.ShardID, limit uint32, keyFieldSizes ...int,
) ([]shardRead, []*protocol.Redirect, error) {
	// A bound that follows a key or a common prefix is longer than the key.
	size := slices.Max(keyFieldSizes)
	if limit < 1 || size > 2*protocol.MaxKeyBytes {
		return nil, nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"listing has limit %d and a prefix, delimiter or start of %d bytes, expected at least 1 and at most %d",
			limit, size, 2*protocol.MaxKeyBytes)
	}
	slices.Sort(shardIDs)
	return s.confirmScanShards(ctx, call, slices.Compact(shardIDs))
}

// iteratorOpener returns one shard's iterator for a listing.
type iteratorOpener func(*shard.Shard, clustermap.Scope) (*scopedIterator, error)

func (s *Server) handleListObjects(
	ctx context.Context, call *rpc.Call, request *protocol.ListObjectsRequest,
) (rpc.Message, error) {
	openIterator := func(machine *shard.Shard, scope clustermap.Scope) (*scopedIterator, error) {
		return s.newScopedIterator(machine, request.BucketId, request.Prefix, scope)
	}
	err := request.DecodeRevision3Guard()
	if err != nil {
		return nil, err
	}
	return s.serveListing(ctx, call, request, openIterator)
}

func (s *Server) handleListVersions(
	ctx context.Context, call *rpc.Call, request *protocol.ListObjectsRequest,
) (rpc.Message, error) {
	openIterator := func(machine *shard.Shard, scope clustermap.Scope) (*scopedIterator, error) {
		iterator, err := machine.NewVersionIterator(s.host.DB(), request)
		if err != nil {
			return nil, err
		}
		return restrictIterator(iterator, request.Prefix, scope), nil
	}
	// Read sessions follow only current versions.
	request.Guard = nil
	return s.serveListing(ctx, call, request, openIterator)
}

func (s *Server) serveListing(
	ctx context.Context, call *rpc.Call, request *protocol.ListObjectsRequest, openIterator iteratorOpener,
) (rpc.Message, error) {
	scope, err := s.authorizeListing(call, request, clustermap.Read, request.RequiresAllKeys)
	if err != nil {
		return nil, err
	}
	reads, redirects, err := s.beginListing(ctx, call, request.ShardIds, request.Limit,
		len(request.Prefix), len(request.Start), len(request.Delimiter))
	if err != nil {
		return nil, err
	}
	request.Limit = min(request.Limit, protocol.MaxBulkListEntries)
	response := &protocol.ListObjectsResponse{}
	scan := &shardScan{reads: reads, redirects: redirects}
	scan.workBytes = len(reads)*iteratorBytes + estimatePageBytes(request.Limit)
	scan.readShards = func(reads []shardRead, yield func() error) error {
		return listObjects(reads, scope, openIterator, request, response, yield)
	}
	err = s.runShardScan(ctx, call, s.scans.listings, scan)
	response.Redirects = scan.redirects
	if err == nil {
		// The key of a gateway's client may have been revoked while the request waited.
		_, err = s.authorizeListing(call, request, clustermap.Read, request.RequiresAllKeys)
	}
	if (err == nil) && !request.IsRunCheck {
		err = checkListedManifests(s.options.Router.View(), response.Entries)
	}
	if err == nil {
		err = s.rangeGuard.RecordListing(ctx, request.BucketId, request.Guard, response.Entries)
	}
	if err == nil {
		err = s.recordRead(call.GetCaller(request.Caller), "list", request.BucketId, request.Prefix, nil)
	}
	return response, err
}

// listObjects fills response. It calls yield between entries, and stops if that fails.
func listObjects(
	reads []shardRead, scope clustermap.Scope, openIterator iteratorOpener, request *protocol.ListObjectsRequest,
	response *protocol.ListObjectsResponse, yield func() error,
) (err error) {
	seeker := &shardSeeker{openIterator: openIterator, scope: scope, start: request.Start}
	defer func() { err = cmp.Or(err, seeker.closeIterators()) }()
	for _, read := range reads {
		err = yield()
		if err == nil {
			err = seeker.seekShard(read.machine)
		}
		if err != nil {
			return err
		}
	}
	response.Entries, response.IsTruncated, err = mergeObjects(seeker.positioned, request, yield)
	return err
}

// mergeObjects returns the first entries of the positioned iterators. It decodes only the objects that it returns,
// and skips the keys under a common prefix with one seek per shard that has any.
func mergeObjects(
	iterators []*scopedIterator, request *protocol.ListObjectsRequest, yield func() error,
) (entries []*protocol.ListEntry, isTruncated bool, err error) {
	merged := iteratorHeap(slices.Clone(iterators))
	heap.Init(&merged)
	delimiter := []byte(request.Delimiter)
	limit := int(request.Limit)
	size := 0
	for len(merged) > 0 && len(entries) < limit && size < maxListResponseBytes {
		var entry *protocol.ListEntry
		key := merged[0].Key()
		if (request.LastKey != "") && (string(key) > request.LastKey) {
			return entries, false, nil
		}
		index := bytes.Index(key[len(request.Prefix):], delimiter)
		if (index >= 0) && (len(delimiter) > 0) {
			entry = &protocol.ListEntry{Key: string(key[:len(request.Prefix)+index+len(delimiter)])}
			// No UTF-8 key contains 0xff, so this bound is above every key under the prefix.
			end := append([]byte(entry.Key), 0xff)
			for len(merged) > 0 && bytes.Compare(merged[0].Key(), end) < 0 {
				merged.reorderFirst(merged[0].SeekGE(end))
			}
		} else {
			entry = merged[0].Entry()
			merged.reorderFirst(merged[0].Next())
		}
		entries = append(entries, entry)
		size += entry.SizeVT()
		err = yield()
		if err != nil {
			return nil, false, err
		}
	}
	return entries, len(merged) > 0, nil
}

// iteratorHeap is a min-heap of positioned iterators.
type iteratorHeap []*scopedIterator

func (h *iteratorHeap) Len() int           { return len(*h) }
func (h *iteratorHeap) Less(i, j int) bool { return bytes.Compare((*h)[i].Key(), (*h)[j].Key()) < 0 }
func (h *iteratorHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *iteratorHeap) Push(iterator any)  { *h = append(*h, iterator.(*scopedIterator)) }

func (h *iteratorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// reorderFirst restores the heap after its first iterator moved.
func (h *iteratorHeap) reorderFirst(hasKey bool) {
	if hasKey {
		heap.Fix(h, 0)
	} else {
		heap.Pop(h)
	}
}

func (s *Server) handleListUploads(
	ctx context.Context, call *rpc.Call, request *protocol.ListUploadsRequest,
) (rpc.Message, error) {
	permission := clustermap.Read
	if call.KeyID() == protocol.NodeKeyID {
		// In S3, ListMultipartUploads belongs to writers.
		permission = clustermap.Create
	}
	scope, err := s.authorizeListing(call, request, permission, false)
	if err != nil {
		return nil, err
	}
	reads, redirects, err := s.beginListing(ctx, call, request.ShardIds, request.Limit,
		len(request.Prefix), len(request.AfterKey), len(request.AfterUploadId))
	if err != nil {
		return nil, err
	}
	request.Limit = min(request.Limit, protocol.MaxListEntries)
	response := &protocol.ListUploadsResponse{}
	scan := &shardScan{reads: reads, redirects: redirects}
	scan.workBytes = iteratorBytes + 2*estimatePageBytes(request.Limit)
	scan.readShards = func(reads []shardRead, yield func() error) error {
		response.Reset()
		return s.listUploads(reads, scope, request, response, yield)
	}
	err = s.runShardScan(ctx, call, s.scans.listings, scan)
	response.Redirects = scan.redirects
	if err == nil {
		_, err = s.authorizeListing(call, request, permission, false)
	}
	if (err == nil) && (len(response.Uploads) > 0) {
		err = s.recordRead(call.GetCaller(request.Caller), listUploadsAction, request.BucketId, request.Prefix, nil)
	}
	return response, err
}

// listUploads is listObjects for uploads. It calls yield between shards.
func (s *Server) listUploads(
	reads []shardRead, scope clustermap.Scope, request *protocol.ListUploadsRequest,
	response *protocol.ListUploadsResponse, yield func() error,
) error {
	limit := int(request.Limit)
	for _, read := range reads {
		page, err := read.machine.ListUploads(s.host.DB(), request, scope)
		if err == nil {
			err = yield()
		}
		if err != nil {
			return err
		}
		uploads := slices.Concat(response.Uploads, page.Uploads)
		slices.SortFunc(uploads, func(a, b *protocol.Upload) int {
			return cmp.Or(strings.Compare(a.Key, b.Key), bytes.Compare(a.UploadId, b.UploadId))
		})
		response.Uploads = uploads[:min(len(uploads), limit)]
		response.IsTruncated = response.IsTruncated || page.IsTruncated || len(uploads) > limit
	}
	return nil
}
