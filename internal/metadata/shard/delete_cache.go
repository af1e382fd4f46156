package shard

// A tick queues about one row per disk, and a Pebble scan costs far more than such a row. A queue therefore keeps its
// rows in memory, unless Options.CachedDeleteBytes was exhausted since it was last empty.
// See journal/ticks-and-deletes.md.

import (
	"iter"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// deleteRowOverheadBytes covers a deleteRow and the spare capacity of its slice.
const deleteRowOverheadBytes = 64

// deleteRow is an immutable row of a delete queue.
type deleteRow struct {
	sequence    uint64
	fragmentIDs []byte
}

func countCachedBytes(rows ...deleteRow) (byteCount int) {
	for _, cached := range rows {
		byteCount += deleteRowOverheadBytes + cap(cached.fragmentIDs)
	}
	return byteCount
}

// deleteCache belongs to the applier, except for published.
type deleteCache struct {
	// rows holds, in order, either all rows of a disk's queue or none.
	rows map[protocol.DiskID][]deleteRow
	// byteCount is the size of rows, and at most limitBytes.
	byteCount, limitBytes int
	// published is a copy of rows at the last Publish. Its slices may share their arrays with longer ones in rows.
	published atomic.Pointer[map[protocol.DiskID][]deleteRow]
}

func (c *deleteCache) clearRows() {
	c.rows = map[protocol.DiskID][]deleteRow{}
	c.byteCount = 0
}

func (c *deleteCache) publishRows() { c.published.Store(new(maps.Clone(c.rows))) }

// addRow takes the newest row of a queue. isFirst means that the queue was empty.
func (c *deleteCache) addRow(diskID protocol.DiskID, added deleteRow, isFirst bool) {
	rows := c.rows[diskID]
	switch {
	case c.byteCount+countCachedBytes(added) > c.limitBytes:
		c.removeRows(diskID, len(rows))
	case isFirst || (len(rows) > 0):
		c.rows[diskID] = append(rows, added)
		c.byteCount += countCachedBytes(added)
	}
}

// removeRows removes the first rowCount rows of a queue, if it is cached.
func (c *deleteCache) removeRows(diskID protocol.DiskID, rowCount int) {
	rows, isCached := c.rows[diskID]
	if !isCached {
		return
	}
	c.byteCount -= countCachedBytes(rows[:rowCount]...)
	if rowCount == len(rows) {
		delete(c.rows, diskID)
	} else {
		c.rows[diskID] = slices.Clone(rows[rowCount:]) // The copy releases the removed rows.
	}
}

// scanDeleteRows yields the sequence number and the fragment IDs of each row of a disk's queue, from firstSequence on.
// It reads the database only if cachedRows is empty.
func (r *reader) scanDeleteRows(
	diskID protocol.DiskID, cachedRows []deleteRow, firstSequence uint64,
) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for _, cached := range cachedRows {
			if (cached.sequence >= firstSequence) && !yield(cached.sequence, cached.fragmentIDs) {
				return
			}
		}
		if len(cachedRows) > 0 {
			return
		}
		for key, value := range r.scanRange(r.makeDeleteBounds(diskID, firstSequence)) {
			if !yield(decodeSequence(key), value) {
				return
			}
		}
	}
}
