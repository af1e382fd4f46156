package shard

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// StatBatch describes the current versions of the request's keys, of which there is at least one, in one snapshot.
func (s *Shard) StatBatch(db *pebble.DB, request *protocol.StatBatchRequest) (*protocol.StatBatchResponse, error) {
	if !slices.IsSorted(request.Keys) {
		return nil, newInvalidError("the keys of the request are not in ascending order")
	}
	return runSnapshotQuery(s, db, func(r *reader) (*protocol.StatBatchResponse, error) {
		response := &protocol.StatBatchResponse{Results: make([]*protocol.StatResult, len(request.Keys))}
		hasAbsentKey := false
		for index, version := range r.readVersions(request.BucketId, request.Keys) {
			result := &protocol.StatResult{Object: version.GetObject()}
			if version != nil {
				result.Object.Attributes = nil
				result.Object.Tags = nil
			} else if request.DetectsTombstones {
				result.HasTombstone = r.getRow(r.makeTombstoneKey(request.BucketId, request.Keys[index]), nil)
			}
			hasAbsentKey = hasAbsentKey || (version == nil)
			response.Results[index] = result
		}
		if !hasAbsentKey {
			return response, nil
		}
		_, err := s.checkQueriedBucket(request.BucketId)
		return response, err
	})
}

// readVersions is getVersion for ascending keys. Those of a run are neighbours, so one iterator reads them all.
func (r *reader) readVersions(bucketID protocol.BucketID, keys []string) []*row.Version {
	versions := make([]*row.Version, len(keys))
	prefix := r.makeVersionKey(bucketID, "")
	iterator := r.openIterator(r.makeVersionBounds(bucketID, keys[0], keys[len(keys)-1]))
	if iterator == nil {
		return versions
	}
	defer func() { r.recordError(iterator.Close()) }()
	target := prefix
	isValid := iterator.First()
	for index := 0; isValid && (index < len(keys)); index++ {
		target = target[:len(prefix)].addString(keys[index])
		if bytes.Compare(iterator.Key(), target) < 0 {
			isValid = iterator.SeekGE(target)
		}
		if isValid && bytes.Equal(iterator.Key(), target) {
			value, err := iterator.ValueAndErr()
			r.recordError(err)
			versions[index] = &row.Version{Object: &protocol.Object{}}
			r.decodeRow(target, value, versions[index])
		}
	}
	return versions
}
