package shard

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Lookup returns the selected version of a key with the spans that overlap the
// requested range; a range beyond the end has none. It ignores wait_ms and after_version.
func (s *Shard) Lookup(db *pebble.DB, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
	// Most lookups read one row, and need no snapshot.
	response, err := runQuery(s, db, func(r *reader) (*protocol.LookupResponse, error) {
		return s.lookUpKey(r, request, false)
	})
	if response != nil || err != nil {
		return response, err
	}
	return runSnapshotQuery(s, db, func(r *reader) (*protocol.LookupResponse, error) {
		return s.lookUpKey(r, request, true)
	})
}

// LookupCached is Lookup without any access to the database. It returns nil, nil if the cache does not suffice.
func (s *Shard) LookupCached(request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
	r := s.newCacheReader()
	response, err := s.lookUpKey(&r, request, false)
	if r.err != nil {
		return nil, nil //nolint:nilerr // The caller falls back to Lookup, which reports a real error.
	}
	return response, err
}

// lookUpKey returns nil, nil if the response needs several rows and r is not a snapshot.
func (s *Shard) lookUpKey(
	r *reader, request *protocol.LookupRequest, isSnapshot bool,
) (*protocol.LookupResponse, error) {
	if ((request.VersionId != 0) || request.DetectsTombstone) && !isSnapshot {
		return nil, nil
	}
	version := r.findVersion(request.BucketId, request.Key, request.VersionId)
	switch {
	case r.err != nil:
		return nil, r.err
	case (version == nil) && request.IsRenewal:
		return nil, newAbsentKeyError(request.Key)
	case version == nil:
		_, err := s.checkQueriedBucket(request.BucketId)
		if err != nil {
			return nil, err
		}
		if request.VersionId != 0 {
			return nil, protocol.Errorf(protocol.Code_NOT_FOUND,
				"key %q has no version with ID %s", request.Key, protocol.FormatVersionID(request.VersionId))
		}
		if request.DetectsTombstone && r.getRow(r.makeTombstoneKey(request.BucketId, request.Key), &protocol.Object{}) {
			return nil, protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "write-once key %q was deleted", request.Key)
		}
		return nil, newAbsentKeyError(request.Key)
	case !isSnapshot && version.ContentId != 0 && (request.Length > 0 || request.IncludeParts):
		return nil, nil
	}
	if (request.Guard != nil) && mayLackSuccession(version, s.published.Load().ClockUnixMs) {
		if !isSnapshot {
			return nil, nil
		}
		version.Object = r.inferSuccession(request.BucketId, request.Key, version.Object)
	}
	response := r.readRange(version, request.Offset, request.Length)
	// A span never changes, so its pack may be read at a later index. Only a snapshot shows that the pack lacks it.
	if !isSnapshot && (len(response.Spans) > 0) && (response.Spans[0].Stripe == nil) {
		return nil, nil
	}
	if request.IncludeParts {
		response.Parts = r.listCommittedParts(version)
	}
	return response, nil
}

// listCommittedParts returns nil unless version is a multipart object.
func (r *reader) listCommittedParts(version *row.Version) (parts []*protocol.Part) {
	if (version.Object.PartCount == 0) || (version.ContentId == 0) {
		return nil
	}
	for key, value := range r.scanPrefix(r.makeContentKey(version.ContentId, sectionExtents)) {
		part := &protocol.Part{}
		r.decodeRow(key, value, part)
		parts = append(parts, part)
	}
	return parts
}

func newAbsentKeyError(key string) *protocol.Error {
	return protocol.Errorf(protocol.Code_NOT_FOUND, "key %q does not exist", key)
}

func (r *reader) readRange(version *row.Version, offset, length uint64) *protocol.LookupResponse {
	response := &protocol.LookupResponse{Object: version.Object, TagsRevision: version.TagsRevision}
	if length == 0 {
		return response
	}
	response.InlineData = version.InlineData
	response.Stripes, response.Spans = protocol.EncodeLocations(r.locateRange(version, offset, length))
	return response
}
