package shard

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/base/invariants"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// indexRowCost is the cost of reading a row, in decoded entries.
	indexRowCost = 16
	// Rows are compacted if they average fewer than minEntriesPerRow live entries, and include
	// a change or more than minCompactedRunCount runs.
	minEntriesPerRow     = 32
	minCompactedRunCount = 8
)

var indexTables = [...]table{tableIndexRuns, tableIndexChanges}

// timeRange holds the issue times in [firstUnixMs, endUnixMs).
type timeRange struct{ firstUnixMs, endUnixMs int64 }

// readIndexRows returns the live entries of a disk's rows that overlap span, in the order of their times. The first
// and the last run may add entries outside span. Once the rows of a table cost budget, it shortens span to a
// whole millisecond, and returns the new end. visitRow, unless nil, receives the key of each row.
//
// The runs of a disk overlap in at most one millisecond, so their keys sort by first and by last time.
func (r *reader) readIndexRows(
	diskID protocol.DiskID, span timeRange, budget int, visitRow func(key []byte),
) (entries []indexEntry, endUnixMs int64) {
	hasChanges := false
	for _, table := range indexTables {
		cost := 0
		end := r.makeKey(table).addDiskID(diskID).computeEnd()
		for key, value := range r.scanRange(r.makeIndexKey(table, diskID, span.firstUnixMs), end) {
			times := r.trimTable(key)[4:]
			firstUnixMs := decodeUnixMilli(times[unixMilliSize:])
			if firstUnixMs >= span.endUnixMs {
				break
			}
			previousCount := len(entries)
			var err error
			entries, err = decodeEntries(entries, firstUnixMs, value)
			r.recordError(err)
			cost += indexRowCost + len(entries) - previousCount
			if cost >= budget {
				span.endUnixMs = min(span.endUnixMs, decodeUnixMilli(times)+1)
			}
			hasChanges = table == tableIndexChanges
			if visitRow != nil {
				visitRow(key)
			}
		}
	}
	if hasChanges {
		entries = r.cancelRemovals(entries)
	}
	return entries, span.endUnixMs
}

// cancelRemovals sorts entries, and drops each removal together with one entry that it cancels.
func (r *reader) cancelRemovals(entries []indexEntry) []indexEntry {
	slices.SortFunc(entries, compareEntries)
	live := entries[:0]
	for _, entry := range entries {
		if !entry.isRemoval {
			live = append(live, entry)
			continue
		}
		entry.isRemoval = false
		isMatched := (len(live) > 0) && (live[len(live)-1] == entry)
		if invariants.Enabled {
			invariants.Assert(isMatched || (r.err != nil), "the index lacks the removed entry %+v", entry)
		}
		if isMatched {
			live = live[:len(live)-1]
		}
	}
	return live
}

// readIndex is readIndexRows without the entries outside the shortened span.
func (r *reader) readIndex(diskID protocol.DiskID, span timeRange, budget int) (entries []indexEntry, endUnixMs int64) {
	entries, endUnixMs = r.readIndexRows(diskID, span, budget, nil)
	return slices.DeleteFunc(entries, func(entry indexEntry) bool {
		return (entry.UnixMs < span.firstUnixMs) || (entry.UnixMs >= endUnixMs)
	}), endUnixMs
}

// visitIndex passes each of a disk's entries in span to visit, in bounded memory.
func (r *reader) visitIndex(diskID protocol.DiskID, span timeRange, visit func(diskEntry)) {
	for span.firstUnixMs < span.endUnixMs {
		var entries []indexEntry
		entries, span.firstUnixMs = r.readIndex(diskID, span, compactionBudget)
		for _, entry := range entries {
			visit(diskEntry{indexEntry: entry, diskID: diskID})
		}
	}
}

// findIndexedDisk returns the lowest disk ID above previousID that has an index row, or 0.
func (r *reader) findIndexedDisk(previousID protocol.DiskID) (diskID protocol.DiskID) {
	for _, table := range indexTables {
		start := r.makeKey(table).addDiskID(previousID).computeEnd()
		for key := range r.scanRange(start, r.makeKey(table).computeEnd()) {
			foundID := protocol.DiskID(binary.BigEndian.Uint32(r.trimTable(key)))
			if (diskID == 0) || (foundID < diskID) {
				diskID = foundID
			}
			break
		}
	}
	return diskID
}

// readState reads the stored state, which is consistent with the other rows of a snapshot.
func (r *reader) readState() *row.State {
	state := &row.State{}
	r.getRow(r.makeKey(tableState), state)
	return state
}

// NeedsIndexing reports whether an IndexAttempts with endUnixMs would raise a watermark.
func (s *Shard) NeedsIndexing(db *pebble.DB, endUnixMs int64) (bool, error) {
	return runQuery(s, db, func(r *reader) (bool, error) {
		state := r.readState()
		return (state.IndexedPartitionCount > 0) || (r.limitWatermark(state.IndexWatermark, endUnixMs) != nil), nil
	})
}

// PlanCompaction reports whether compact would merge enough rows. It also returns the compaction of the
// following rows, which may belong to another disk, or nil after the last row.
func (s *Shard) PlanCompaction(
	db *pebble.DB, compact *protocol.CompactIndex,
) (isDue bool, next *protocol.CompactIndex, err error) {
	next, err = runSnapshotQuery(s, db, func(r *reader) (*protocol.CompactIndex, error) {
		rowCounts := map[table]int{}
		span := timeRange{firstUnixMs: compact.FirstUnixMs, endUnixMs: protocol.MaxIssueUnixMs}
		entries, endUnixMs := r.readIndexRows(compact.DiskId, span, compactionBudget, func(key []byte) {
			rowCounts[r.getTable(key)]++
		})
		isSparse := (rowCounts[tableIndexRuns]+rowCounts[tableIndexChanges])*minEntriesPerRow > len(entries)
		isDue = isSparse && ((rowCounts[tableIndexChanges] > 0) || (rowCounts[tableIndexRuns] > minCompactedRunCount))
		if endUnixMs < span.endUnixMs {
			return &protocol.CompactIndex{DiskId: compact.DiskId, FirstUnixMs: endUnixMs}, nil
		}
		diskID := r.findIndexedDisk(compact.DiskId)
		if diskID == 0 {
			return nil, nil
		}
		return &protocol.CompactIndex{DiskId: diskID}, nil
	})
	return isDue, next, err
}

// CountIndexMismatches returns the number of entries in which the index differs from the attempts. It covers the issue
// times from that of cursor to that of nextCursor, two consecutive cursors of ScanStripes.
func (s *Shard) CountIndexMismatches(db *pebble.DB, cursor, nextCursor []byte) (uint64, error) {
	span := timeRange{firstUnixMs: decodeTimePrefix(cursor), endUnixMs: protocol.MaxIssueUnixMs}
	if nextCursor != nil {
		span.endUnixMs = decodeTimePrefix(nextCursor)
	}
	return runSnapshotQuery(s, db, func(r *reader) (mismatchCount uint64, _ error) {
		differences := map[diskEntry]int{}
		addEntries := func(partitions partitionSet, watermark []byte) {
			start := encodeTimePrefix(span.firstUnixMs)
			end := min(string(encodeTimePrefix(span.endUnixMs)), string(watermark))
			r.deriveEntries(start, []byte(end), partitions, math.MaxInt, func(entry diskEntry) { differences[entry]++ })
		}
		state := r.readState()
		indexedPartitions := partitionSet(1)<<state.IndexedPartitionCount - 1
		addEntries(indexedPartitions, state.IndexBatchEnd)
		addEntries(^indexedPartitions, state.IndexWatermark)
		for diskID := r.findIndexedDisk(0); diskID != 0; diskID = r.findIndexedDisk(diskID) {
			r.visitIndex(diskID, span, func(entry diskEntry) { differences[entry]-- })
		}
		for _, difference := range differences {
			mismatchCount += uint64(max(difference, -difference))
		}
		return mismatchCount, nil
	})
}
