package shard

import "github.com/curlew-genomics/cpstore/internal/metadata/shard/row"

// A version that is retained or restored also leaves a garbage row for its readers, so several rows reference
// the same span or content. Invariant: the row in tableReferences holds their number minus one, and is absent
// for 0.

// makeReferenceKey returns nil for a version without fragments.
func (p keyspace) makeReferenceKey(version *row.Version) rowKey {
	span := version.ResolveSpan()
	switch {
	case span.GetPackOffset() > 0:
		return p.makeKey(tableReferences).addBytes(span.PackId).addUint32(span.PackOffset)
	case span != nil:
		return p.makeKey(tableReferences).addBytes(span.PackId)
	case version.ContentId != 0:
		return p.makeKey(tableReferences).addUint64(version.ContentId)
	}
	return nil
}

// shareVersion marks version as shared, and returns a copy of it for an additional row.
func (t *transaction) shareVersion(version *row.Version) *row.Version {
	version.IsShared = true
	key := t.makeReferenceKey(version)
	if key != nil {
		count := &row.Number{}
		t.getRow(key, count)
		count.Value++
		t.setRow(key, count)
	}
	return version.CloneVT()
}

// releaseReference accounts for the removal of a row that holds version, and reports whether it was the last one.
func (t *transaction) releaseReference(version *row.Version) (isLast bool) {
	if !version.GetIsShared() {
		return true
	}
	key := t.makeReferenceKey(version)
	count := &row.Number{}
	if (key == nil) || !t.getRow(key, count) {
		return true
	}
	count.Value--
	if count.Value == 0 {
		t.deleteRow(key)
	} else {
		t.setRow(key, count)
	}
	return false
}
