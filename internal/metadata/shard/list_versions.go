package shard

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// VersionIterator is an ObjectIterator that stops at each entry of each key's history, newest first.
type VersionIterator struct {
	snapshot *pebble.Snapshot
	current  *ObjectIterator
	retained *listingIterator
	request  *protocol.ListObjectsRequest
	// bucket begins the keys of retained.
	bucket     rowKey
	hasCurrent bool
	// retainedKey is the object key at the position of retained, or nil at its end.
	retainedKey []byte
	// isLatest reports that the entry at the position is the head of its history.
	isLatest bool
}

// NewVersionIterator returns an iterator over the keys that request selects with prefix and is_exact_key.
func (s *Shard) NewVersionIterator(db *pebble.DB, request *protocol.ListObjectsRequest) (*VersionIterator, error) {
	snapshot := db.NewSnapshot()
	current, err := s.NewObjectIterator(snapshot, request.BucketId, request.Prefix)
	if err != nil {
		return nil, cmp.Or(err, snapshot.Close())
	}
	bucket := s.keyPrefix.makeKey(tableRetained).addBucketID(request.BucketId)
	retained, err := s.newListingIterator(snapshot, slices.Clone(bucket).addEscaped(request.Prefix))
	if err != nil {
		return nil, cmp.Or(err, current.Close(), snapshot.Close())
	}
	return &VersionIterator{
		snapshot: snapshot, current: current, retained: retained, request: request, bucket: bucket,
	}, nil
}

// SeekGE moves to the first entry whose key is at or above start, and reports whether there is one.
// For the request's own start, it applies end_sequence.
func (i *VersionIterator) SeekGE(start []byte) bool {
	i.hasCurrent = i.current.SeekGE(start)
	i.updateRetainedKey(i.retained.SeekGE(slices.Clone(i.bucket).addEscaped(string(start))))
	i.isLatest = true
	endSequence := i.request.EndSequence
	if !i.isValid() || (endSequence == 0) || !bytes.Equal(i.Key(), i.request.Start) {
		return i.isValid()
	}
	if i.Entry().Sequence < endSequence {
		return true
	}
	if i.isAtCurrent() {
		i.hasCurrent = i.current.Next()
	}
	i.updateRetainedKey(i.retained.SeekGE(i.current.makeRetainedKey(i.request.BucketId, string(start), endSequence-1)))
	return i.finishMove(start)
}

// Next moves to the next entry, and reports whether there is one.
func (i *VersionIterator) Next() bool {
	previousKey := slices.Clone(i.Key())
	if i.isAtCurrent() {
		i.hasCurrent = i.current.Next()
	} else {
		i.updateRetainedKey(i.retained.NextPrefix())
	}
	return i.finishMove(previousKey)
}

// finishMove follows a move past an entry of previousKey, and reports whether the iterator has a position.
func (i *VersionIterator) finishMove(previousKey []byte) bool {
	i.isLatest = !bytes.Equal(i.Key(), previousKey)
	return i.isValid()
}

func (i *VersionIterator) updateRetainedKey(isValid bool) {
	i.retainedKey = nil
	if isValid {
		i.retainedKey = decodeRetainedKey(i.retained.Key()[len(i.bucket):])
	}
}

func (i *VersionIterator) isValid() bool {
	key := i.Key()
	return (key != nil) && (!i.request.IsExactKey || (string(key) == i.request.Prefix))
}

func (i *VersionIterator) isAtCurrent() bool {
	return i.hasCurrent && ((i.retainedKey == nil) || (bytes.Compare(i.current.Key(), i.retainedKey) <= 0))
}

// Key returns the entry's key, which is valid until the iterator moves.
func (i *VersionIterator) Key() []byte {
	if i.isAtCurrent() {
		return i.current.Key()
	}
	return i.retainedKey
}

// Entry describes the version or delete marker at the position.
func (i *VersionIterator) Entry() *protocol.ListEntry {
	retained := &row.Retained{Version: &row.Version{Object: &protocol.Object{}}}
	if i.isAtCurrent() {
		i.current.decodeValue(i.current.iterator, retained.Version)
	} else {
		i.current.decodeValue(i.retained, retained)
	}
	object := removeMetadata(retained.Version.Object)
	return &protocol.ListEntry{
		Key: string(i.Key()), Object: object, Sequence: getSequence(retained.Version),
		IsLatest: i.isAtCurrent() || (i.isLatest && object.IsDeleteMarker), RetiredUnixMs: retained.RetiredUnixMs,
		MinRemovedId: retained.Version.MinRemovedId, MaxRemovedId: retained.Version.MaxRemovedId,
	}
}

// Close releases the iterator and returns its first error.
func (i *VersionIterator) Close() error {
	return cmp.Or(i.current.Close(), i.retained.Close(), i.snapshot.Close())
}
