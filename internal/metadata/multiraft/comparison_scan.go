package multiraft

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"
)

// maxRangeScans bounds the ranges that wait to be read. A host that catches up applies comparison entries faster
// than it can read, and skips the excess.
const maxRangeScans = 128

// startRangeScan computes, in the background, the checksum of g's rows from pending.nextKey on, as batch shows them
// now. It then replaces pending, unless a later comparison or a snapshot already has.
func (h *Host) startRangeScan(batch *pebble.Batch, g *group, pending *comparisonResult, rangeBytes uint64) error {
	result := *pending
	result.isPending = false
	hasSlot := h.rangeScanSlots.TryAcquire(1)
	if !hasSlot {
		h.metrics.skippedComparisons.Inc()
		g.comparison.result.Store(&result)
		return nil
	}
	// The applier goes on writing to batch, so the iterator reads a copy.
	batchCopy := h.db.NewIndexedBatch()
	err := batchCopy.Apply(batch, nil)
	if err != nil {
		return err
	}
	prefix := KeyPrefix(g.GroupID)
	iterator, err := batchCopy.NewIter(&pebble.IterOptions{
		LowerBound: slices.Concat(prefix, pending.nextKey), UpperBound: getGroupSpan(g.GroupID).End,
	})
	if err != nil {
		return err
	}
	h.tasks.Go(func() {
		defer h.rangeScanSlots.Release(1)
		h.rangeScanLock <- struct{}{}
		defer func() { <-h.rangeScanLock }()
		var readBytes uint64
		result.rowChecksum, readBytes = computeRowChecksum(iterator, rangeBytes)
		result.nextKey = nil
		if iterator.Valid() {
			result.nextKey = slices.Clone(iterator.Key()[len(prefix):])
		}
		err := errors.Join(iterator.Close(), batchCopy.Close())
		if err != nil {
			h.fail(fmt.Errorf("read the rows of group %d for a state comparison: %w", g.GroupID, err))
			return
		}
		h.metrics.comparedBytes.Add(float64(readBytes))
		g.comparison.result.CompareAndSwap(pending, &result)
	})
	return nil
}

// computeRowChecksum hashes rows until they reach rangeBytes, and leaves iterator at the next one.
// The iterator's Close reports a failed read.
func computeRowChecksum(iterator *pebble.Iterator, rangeBytes uint64) (checksum, readBytes uint64) {
	checksum = emptyChecksum
	for iterator.First(); iterator.Valid() && readBytes < rangeBytes; iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			break
		}
		checksum = xxh3.HashSeed(iterator.Key(), checksum)
		checksum = xxh3.HashSeed(value, checksum)
		readBytes += uint64(len(iterator.Key()) + len(value))
	}
	return checksum, readBytes
}
