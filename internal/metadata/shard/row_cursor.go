package shard

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// rowCursor serves the point reads of ascending keys from one iterator, while each Get would open one on every level.
// It changes no result. See journal/batch-row-cost.md.
//
// Invariant: no row in [start, end) has been written since iterator was opened, and iterator is at or before the first
// of them.
type rowCursor struct {
	iterator   *pebble.Iterator
	start, end rowKey
}

func (c *rowCursor) coversKey(key rowKey) bool {
	return (bytes.Compare(key, c.start) >= 0) && (bytes.Compare(key, c.end) < 0)
}

// findCursor returns nil unless an open cursor covers key.
func (r *reader) findCursor(key rowKey) *rowCursor {
	for _, cursor := range r.cursors {
		if cursor.coversKey(key) {
			return cursor
		}
	}
	return nil
}

// excludeFromCursors precedes the write of a row, which no open iterator will see.
func (r *reader) excludeFromCursors(key rowKey) {
	cursor := r.findCursor(key)
	if cursor != nil {
		cursor.start = append(cursor.start[:0], key...).addByte(0)
	}
}

// openCursor makes getRow read [start, end) through an iterator until closeCursors. No range of it may be deleted,
// and it must not overlap that of another cursor.
func (r *reader) openCursor(start, end rowKey) {
	iterator := r.openIterator(start, end)
	if iterator != nil {
		iterator.First()
		r.cursors = append(r.cursors, &rowCursor{iterator: iterator, start: bytes.Clone(start), end: end})
	}
}

// openKeyCursor is openCursor for the rows that makeRowKey gives to keyCount keys from firstKey to lastKey.
// It opens none for so few keys that their point reads cost less.
func (r *reader) openKeyCursor(keyCount int, firstKey, lastKey string, makeRowKey func(key string) rowKey) {
	if keyCount >= minSeekedMemberCount {
		r.openCursor(makeRowKey(firstKey), makeRowKey(lastKey).addByte(0))
	}
}

func (r *reader) closeCursors() {
	for _, cursor := range r.cursors {
		r.recordError(cursor.iterator.Close())
	}
	r.cursors = nil
}

// getCursorRow is getRow for a key that cursor covers.
func (r *reader) getCursorRow(cursor *rowCursor, key rowKey, value message) bool {
	cursor.start = append(cursor.start[:0], key...)
	iterator := cursor.iterator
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
