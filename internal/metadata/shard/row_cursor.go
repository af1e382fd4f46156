package shard

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// rowCursor serves the point reads of ascending keys from one iterator, while each Get would open one on every level.
// It changes no result. See journal/batch-row-cost.md.
//
// Invariant: no row in [start, end) has been written since iterator was opened, and iterator is at or before the first
// of them. The zero value covers no key.
type rowCursor struct {
	iterator   *pebble.Iterator
	start, end rowKey
}

func (c *rowCursor) coversKey(key rowKey) bool {
	return (c.iterator != nil) && (bytes.Compare(key, c.start) >= 0) && (bytes.Compare(key, c.end) < 0)
}

// excludeKey precedes the write of a row, which the iterator will not see.
func (c *rowCursor) excludeKey(key rowKey) {
	if c.coversKey(key) {
		c.start = append(c.start[:0], key...).addByte(0)
	}
}

// openCursor makes getRow read [start, end) through an iterator until closeCursor. No range of it may be deleted.
func (r *reader) openCursor(start, end rowKey) {
	iterator := r.openIterator(start, end)
	if iterator != nil {
		iterator.First()
		r.cursor = rowCursor{iterator: iterator, start: bytes.Clone(start), end: end}
	}
}

func (r *reader) closeCursor() {
	if r.cursor.iterator != nil {
		r.recordError(r.cursor.iterator.Close())
	}
	r.cursor = rowCursor{}
}

// getCursorRow is getRow for a key that the cursor covers.
func (r *reader) getCursorRow(key rowKey, value message) bool {
	r.cursor.start = append(r.cursor.start[:0], key...)
	iterator := r.cursor.iterator
	isBehind := func() bool { return iterator.Valid() && (bytes.Compare(iterator.Key(), key) < 0) }
	// The keys of a run are neighbours. A step moves one level, and a seek all of them.
	if isBehind() {
		iterator.NextPrefix()
	}
	if isBehind() {
		iterator.SeekGE(key)
	}
	if !iterator.Valid() || !bytes.Equal(iterator.Key(), key) {
		r.recordError(iterator.Error())
		return false
	}
	encoded, err := iterator.ValueAndErr()
	r.recordError(err)
	return (err == nil) && r.decodeRow(key, encoded, value)
}
