package shard

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// From Revision5, tableManifests indexes the rows of tableVersions whose keys are ManifestKeys, so that a watch of runs
// reads no row of their files. Ticks add the keys that were committed before Revision5.
//
// Invariant: each row has its key's current version. With State.has_manifest_index, each such key has a row.

const (
	// manifestSuffix is part of the disk format.
	manifestSuffix = "manifest.json"
	// maxBackfillRows bounds the keys that one tick examines for the index.
	maxBackfillRows = 4096
)

// SelectKeyClass returns the smallest class that has every key that ends with suffix.
func SelectKeyClass(suffix string) KeyClass {
	if strings.HasSuffix(suffix, manifestSuffix) {
		return ManifestKeys
	}
	return AllKeys
}

func (p keyspace) makeManifestKey(bucketID protocol.BucketID, key string) rowKey {
	return p.makeKey(tableManifests).addBucketID(bucketID).addString(key)
}

// updateManifestIndex records the current version of the command's key, which is nil after a removal.
func (t *transaction) updateManifestIndex(current *protocol.Object) {
	if (t.getRevision() < protocol.Revision5) || (SelectKeyClass(t.command.Key) != ManifestKeys) {
		return
	}
	key := t.makeManifestKey(t.command.BucketId, t.command.Key)
	if current == nil {
		t.deleteRow(key)
	} else {
		t.setRow(key, &row.Number{Value: current.Version})
	}
}

// backfillManifestIndex runs at each tick, which saves the state. It reads only the values of manifests.
func (t *transaction) backfillManifestIndex() {
	if (t.getRevision() < protocol.Revision5) || t.state.HasManifestIndex {
		return
	}
	versions := t.makeKey(tableVersions)
	iterator := t.openIterator(slices.Concat(versions, t.state.ManifestBackfillKey), versions.computeEnd())
	if iterator == nil {
		return
	}
	defer func() { t.recordError(iterator.Close()) }()
	hasRow := iterator.First()
	for rowCount := 0; hasRow && (rowCount < maxBackfillRows); rowCount++ {
		position := t.trimTable(iterator.Key())
		bucketID, key := protocol.BucketID(binary.BigEndian.Uint32(position)), position[4:]
		if bytes.HasSuffix(key, []byte(manifestSuffix)) {
			value, err := iterator.ValueAndErr()
			t.recordError(err)
			version := &row.Version{}
			t.decodeRow(iterator.Key(), value, version)
			t.setRow(t.makeManifestKey(bucketID, string(key)), &row.Number{Value: version.Object.GetVersion()})
		}
		hasRow = iterator.NextPrefix()
	}
	t.state.HasManifestIndex = !hasRow
	t.state.ManifestBackfillKey = nil
	if hasRow {
		t.state.ManifestBackfillKey = slices.Clone(t.trimTable(iterator.Key()))
	}
}

// WatchIterator is an ObjectIterator that may omit the keys outside a KeyClass.
type WatchIterator struct {
	*ObjectIterator
	isIndex bool
}

// NewWatchIterator returns an iterator over at least the keys of class that begin with prefix.
func (s *Shard) NewWatchIterator(
	db pebble.Reader, bucketID protocol.BucketID, class KeyClass, prefix string,
) (*WatchIterator, error) {
	i := &WatchIterator{isIndex: (class == ManifestKeys) && s.GetStats().hasManifestIndex}
	table := tableVersions
	if i.isIndex {
		table = tableManifests
	}
	var err error
	i.ObjectIterator, err = s.newKeyIterator(db, table, bucketID, prefix)
	return i, err
}

// FindObject returns the version of the iterator's key if that is in [firstIndex, endIndex), and otherwise nil.
// It may also return nil if the version has been replaced or deleted since the iterator was created.
func (i *WatchIterator) FindObject(firstIndex, endIndex uint64) *protocol.Object {
	isSelected := func(version uint64) bool { return (version >= firstIndex) && (version < endIndex) }
	var object *protocol.Object
	if i.isIndex {
		indexed := &row.Number{}
		i.decodeValue(i.iterator, indexed)
		if isSelected(indexed.Value) {
			object = i.getVersion(i.bucketID, string(i.Key())).GetObject()
		}
	} else {
		object = i.Object()
	}
	if !isSelected(object.GetVersion()) {
		return nil
	}
	return object
}
