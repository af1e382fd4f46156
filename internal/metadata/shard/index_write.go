package shard

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// maxIndexBatchRows bounds the attempts of one batch.
	maxIndexBatchRows = 2048
	// maxRunEntries bounds a run's row to about 2 KiB.
	maxRunEntries = 256
	// compactionBudget is the budget of readIndexRows for one CompactIndex.
	compactionBudget = 4 << 10
)

// updateIndex records a change of an original attempt's row, and so of its repair attempts. One state may be nil.
func (t *transaction) updateIndex(previous, next *row.Attempt) {
	// A repair attempt with a referenced fragment in previous is still listed by next, through its retired copy.
	owner := cmp.Or(next, previous)
	t.updateAttemptEntries(protocol.AttemptID(owner.Stripe.AttemptId), previous, next)
	for _, repairAttemptID := range listRepairAttempts(owner) {
		t.updateAttemptEntries(repairAttemptID, previous, next)
	}
}

func (t *transaction) updateAttemptEntries(attemptID protocol.AttemptID, previous, next *row.Attempt) {
	if bytes.Compare(attemptID[:], getHighestWatermark(t.state)) >= 0 {
		return
	}
	changes := appendIndexEntries(nil, attemptID, next, allPartitions)
	for _, entry := range appendIndexEntries(nil, attemptID, previous, allPartitions) {
		unchangedIndex := slices.Index(changes, entry)
		if unchangedIndex >= 0 {
			changes = slices.Delete(changes, unchangedIndex, unchangedIndex+1)
		} else {
			entry.isRemoval = true
			changes = append(changes, entry)
		}
	}
	for _, change := range changes {
		if bytes.Compare(attemptID[:], getDiskWatermark(t.state, change.diskID)) < 0 {
			t.writeIndexRows(tableIndexChanges, change.diskID, []indexEntry{change.indexEntry})
		}
	}
}

// makeIndexKey returns the prefix of the rows whose last entry was issued at lastUnixMs.
func (p keyspace) makeIndexKey(table table, diskID protocol.DiskID, lastUnixMs int64) rowKey {
	return p.makeKey(table).addDiskID(diskID).addUnixMilli(lastUnixMs)
}

// writeIndexRows writes entries, which are in the order of their times, under keys that have never been used.
func (t *transaction) writeIndexRows(table table, diskID protocol.DiskID, entries []indexEntry) {
	for run := range slices.Chunk(entries, maxRunEntries) {
		key := t.makeIndexKey(table, diskID, run[len(run)-1].UnixMs).addUnixMilli(run[0].UnixMs)
		t.indexRowBuffer = encodeEntries(t.indexRowBuffer[:0], run)
		t.setBytes(key.addUint64(t.index).addUint32(t.indexRowCount), t.indexRowBuffer)
		t.indexRowCount++
	}
}

// applyIndexAttempts indexes the next partition of the present batch, or the first of a new one.
func (t *transaction) applyIndexAttempts(endUnixMs int64) {
	state := t.state
	rowLimit := math.MaxInt
	if state.IndexedPartitionCount == 0 {
		rowLimit = maxIndexBatchRows
		state.IndexBatchEnd = t.limitWatermark(state.IndexWatermark, endUnixMs)
	}
	if state.IndexBatchEnd == nil {
		return
	}
	entriesByDisk := map[protocol.DiskID][]indexEntry{}
	addEntry := func(entry diskEntry) {
		entriesByDisk[entry.diskID] = append(entriesByDisk[entry.diskID], entry.indexEntry)
	}
	partition := partitionSet(1) << state.IndexedPartitionCount
	nextAttemptID := t.deriveEntries(state.IndexWatermark, state.IndexBatchEnd, partition, rowLimit, addEntry)
	if nextAttemptID != nil {
		state.IndexBatchEnd = nextAttemptID
	}
	for _, diskID := range slices.Sorted(maps.Keys(entriesByDisk)) {
		t.writeIndexRows(tableIndexRuns, diskID, entriesByDisk[diskID])
	}
	state.IndexedPartitionCount = (state.IndexedPartitionCount + 1) % indexPartitionCount
	if state.IndexedPartitionCount == 0 {
		state.IndexWatermark = state.IndexBatchEnd
		state.IndexBatchEnd = nil
	}
	t.saveState()
}

// limitWatermark returns the watermark that covers the attempts issued before endUnixMs, or nil if watermark does.
// It stops just above the newest attempt, so that a wrong clock alone cannot make every commit write change rows.
func (r *reader) limitWatermark(watermark []byte, endUnixMs int64) []byte {
	newestKey := r.findLastKey(r.makeAttemptKey(watermark), r.makeKey(tableAttempts).computeEnd())
	if newestKey == nil {
		return nil
	}
	end := encodeTimePrefix(min(endUnixMs, decodeUnixMilli(r.trimTable(newestKey))+1))
	if bytes.Compare(end, watermark) <= 0 {
		return nil
	}
	return end
}

func (t *transaction) applyCompactIndex(compact *protocol.CompactIndex) {
	// Each scan sees the rows as they were when it began.
	deleteRow := func(key []byte) { t.deleteRow(key) }
	span := timeRange{firstUnixMs: compact.FirstUnixMs, endUnixMs: protocol.MaxIssueUnixMs}
	entries, _ := t.readIndexRows(compact.DiskId, span, compactionBudget, deleteRow)
	t.writeIndexRows(tableIndexRuns, compact.DiskId, entries)
}
