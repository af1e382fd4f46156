package shard

import (
	"cmp"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ObjectIterator walks one state of a bucket's keys in byte order. It starts
// unpositioned. Its results are complete only if Close returns nil.
type ObjectIterator struct {
	reader
	iterator *listingIterator
	bucketID protocol.BucketID
	bucket   rowKey
}

// NewObjectIterator returns an iterator over the keys that begin with prefix.
func (s *Shard) NewObjectIterator(
	db pebble.Reader, bucketID protocol.BucketID, prefix string,
) (*ObjectIterator, error) {
	return s.newKeyIterator(db, tableVersions, bucketID, prefix)
}

// newKeyIterator accepts a table whose keys are a bucket ID and an object key.
func (s *Shard) newKeyIterator(
	db pebble.Reader, table table, bucketID protocol.BucketID, prefix string,
) (*ObjectIterator, error) {
	i := &ObjectIterator{
		reader: reader{keyspace: s.keyPrefix, source: db}, bucket: s.keyPrefix.makeKey(table).addBucketID(bucketID),
		bucketID: bucketID,
	}
	_, checkErr := s.checkQueriedBucket(bucketID)
	if checkErr != nil {
		return nil, checkErr
	}
	var err error
	i.iterator, err = s.newListingIterator(db, slices.Clone(i.bucket).addString(prefix))
	if err != nil {
		return nil, err
	}
	return i, nil
}

// MoveToShard makes the iterator an unpositioned one over the same keys of another shard in its database.
// It still shows the database as it was at its creation.
func (i *ObjectIterator) MoveToShard(s *Shard) error {
	_, err := s.checkQueriedBucket(i.bucketID)
	if err != nil {
		return err
	}
	prefixBytes := len(i.keyspace)
	i.keyspace = s.keyPrefix
	i.bucket = slices.Concat(rowKey(s.keyPrefix), i.bucket[prefixBytes:])
	i.iterator.setPrefix(slices.Clone(rowKey(s.keyPrefix)).addString(i.iterator.lowerBound[prefixBytes:]))
	return nil
}

// SeekGE moves to the first key at or above start, and reports whether there is one.
func (i *ObjectIterator) SeekGE(start []byte) bool {
	return i.iterator.SeekGE(slices.Concat(i.bucket, start))
}

// Next moves to the next key, and reports whether there is one.
func (i *ObjectIterator) Next() bool { return i.iterator.NextPrefix() }

// Key returns the current key, which is valid until the iterator moves.
func (i *ObjectIterator) Key() []byte { return i.iterator.Key()[len(i.bucket):] }

// Object returns the current version, without attributes and tags.
func (i *ObjectIterator) Object() *protocol.Object {
	version := &row.Version{Object: &protocol.Object{}}
	i.decodeValue(i.iterator, version)
	return removeMetadata(version.Object)
}

// Entry returns the current key with its Object.
func (i *ObjectIterator) Entry() *protocol.ListEntry {
	return &protocol.ListEntry{Key: string(i.Key()), Object: i.Object()}
}

func (r *reader) decodeValue(iterator *listingIterator, decoded message) {
	value, err := iterator.ValueAndErr()
	r.recordError(err)
	r.decodeRow(iterator.Key(), value, decoded)
}

// removeMetadata clears the fields that listings omit, and returns object.
func removeMetadata(object *protocol.Object) *protocol.Object {
	object.Attributes = nil
	object.Tags = nil
	return object
}

// Close releases the iterator and returns its first error.
func (i *ObjectIterator) Close() error { return cmp.Or(i.err, i.iterator.Close()) }

// KeyScope is a set of keys, as clustermap.Scope implements it.
type KeyScope interface {
	ContainsKey(key string) bool
	FindNextKey(excludedKey string) (nextKey string, exists bool)
}

// ListUploads returns this shard's first limit multipart uploads in scope, without attributes and tags.
// It ignores shard_ids.
func (s *Shard) ListUploads(
	db *pebble.DB, request *protocol.ListUploadsRequest, scope KeyScope,
) (*protocol.ListUploadsResponse, error) {
	return runQuery(s, db, func(r *reader) (*protocol.ListUploadsResponse, error) {
		deletionIndex, err := s.checkQueriedBucket(request.BucketId)
		if err != nil {
			return nil, err
		}
		prefix := r.makeKey(tableUploads).addBucketID(request.BucketId).addEscaped(request.Prefix)
		start := r.makeUploadKey(request.BucketId, request.AfterKey, request.AfterUploadId).computeEnd()
		iterator, err := s.newListingIterator(db, prefix)
		if err != nil {
			return nil, err
		}
		defer func() { r.recordError(iterator.Close()) }()
		response := &protocol.ListUploadsResponse{}
		for isValid := iterator.SeekGE(start); isValid; {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return nil, err
			}
			upload := &row.Upload{}
			if !r.decodeRow(iterator.Key(), value, upload) {
				break
			}
			if !scope.ContainsKey(upload.Upload.Key) {
				nextKey, exists := scope.FindNextKey(upload.Upload.Key)
				isValid = exists && iterator.SeekGE(r.makeUploadKey(request.BucketId, nextKey, nil))
				continue
			}
			isValid = iterator.NextPrefix()
			if (upload.ContentId < deletionIndex) || (!upload.Upload.IsMultipart && !request.IncludesPuts) {
				continue
			}
			response.IsTruncated = len(response.Uploads) == int(min(request.Limit, protocol.MaxListEntries))
			if response.IsTruncated {
				break
			}
			upload.Upload.Attributes = nil
			upload.Upload.Tags = nil
			response.Uploads = append(response.Uploads, upload.Upload)
		}
		return response, nil
	})
}

// ListParts returns an open upload and a page of its finished parts.
func (s *Shard) ListParts(db *pebble.DB, request *protocol.ListPartsRequest) (*protocol.ListPartsResponse, error) {
	return runSnapshotQuery(s, db, func(r *reader) (*protocol.ListPartsResponse, error) {
		deletionIndex, err := s.checkQueriedBucket(request.BucketId)
		if err != nil {
			return nil, err
		}
		upload := r.getUpload(request.BucketId, request.Key, request.UploadId)
		if (upload == nil) || (upload.ContentId < deletionIndex) {
			return nil, newUploadNotFoundError(request.UploadId)
		}
		response := &protocol.ListPartsResponse{Upload: upload.Upload}
		if len(request.PartId) > 0 {
			response.Stripes, response.Spans = protocol.EncodeLocations(r.locatePartSpans(
				upload.ContentId, request.PartId, request.Offset, math.MaxUint64, protocol.MaxLookupStripes,
			))
		}
		start := r.makeContentKey(upload.ContentId, sectionPartNumbers).addUint32(request.AfterNumber).computeEnd()
		for key, value := range r.scanRange(
			start, r.makeContentKey(upload.ContentId, sectionPartNumbers).computeEnd(),
		) {
			response.IsTruncated = len(response.Parts) == int(request.Limit)
			if response.IsTruncated {
				break
			}
			part := &protocol.Part{}
			r.decodeRow(key, value, part)
			response.Parts = append(response.Parts, part)
		}
		return response, nil
	})
}
