package shard

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// BatchedLookup is one key of a LookupBatchRequest, with its empty result.
type BatchedLookup struct {
	Key    string
	Result *protocol.LookupBatchResult
}

// LookupBatch fills the results of the shard's lookups in request, of which there is at least one, from one snapshot.
func (s *Shard) LookupBatch(
	db *pebble.DB, request *protocol.LookupBatchRequest, lookups []BatchedLookup, encoder *protocol.LookupBatchEncoder,
) error {
	keys := make([]string, len(lookups))
	for index, lookup := range lookups {
		keys[index] = lookup.Key
	}
	if !slices.IsSorted(keys) {
		return newInvalidError("the keys of a shard are not in ascending order")
	}
	hasAbsentKey, err := runSnapshotQuery(s, db, func(r *reader) (hasAbsentKey bool, _ error) {
		packs := map[string]*pack{}
		var removalMark *protocol.RemovalMark
		if request.IncludesMetadata || request.IncludesRemovals {
			removalMark = r.readRemovalMark()
		}
		if request.DetectsTombstones {
			makeRowKey := func(key string) rowKey { return r.makeTombstoneKey(request.BucketId, key) }
			r.openKeyCursor(len(keys), keys[0], keys[len(keys)-1], makeRowKey)
			defer r.closeCursors()
		}
		for index, version := range r.readVersions(request.BucketId, keys) {
			result := lookups[index].Result
			if request.IncludesRemovals {
				result.Removal = r.findLatestRemoval(request.BucketId, keys[index], removalMark.Period)
			}
			if version == nil {
				hasAbsentKey = true
				result.RemovalMark = removalMark
				result.HasTombstone = request.DetectsTombstones &&
					r.getRow(r.makeTombstoneKey(request.BucketId, keys[index]), nil)
				continue
			}
			encoder.AddObject(result, version.Object, request.IncludesMetadata)
			if request.LocatesContent {
				encoder.AddContent(result, version.InlineData, r.locateOnlySpan(version, packs))
			}
		}
		return hasAbsentKey, nil
	})
	if (err != nil) || !hasAbsentKey {
		return err
	}
	_, err = s.checkQueriedBucket(request.BucketId)
	return err
}

// locateOnlySpan returns nil unless the row of version names its span. packs caches the results of findPack.
func (r *reader) locateOnlySpan(version *row.Version, packs map[string]*pack) *protocol.LocatedSpan {
	switch {
	case version.Stripe != nil:
		return &protocol.LocatedSpan{Span: version.ResolveSpan(), Stripe: version.Stripe}
	case version.Span == nil:
		return nil
	}
	located, isCached := packs[string(version.Span.PackId)]
	if !isCached {
		located = r.findPack(version.Span.PackId)
		packs[string(version.Span.PackId)] = located
	}
	return located.locateSpan(version.Span)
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
